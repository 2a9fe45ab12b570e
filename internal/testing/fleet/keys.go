package fleet

import (
	"bytes"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/wire"
)

// Keys is how a fleet certifies headers. Votes, readings and requests are always signed with the testbed's stand-ins.
type Keys interface {
	ledger.Verifier
	Scheme() wire.Scheme
	// Member returns the validator that a name always gives.
	Member(name string) (*wire.Validator, certify.Keys)
	Gather(set *wire.ValidatorSet, header []byte) blockpath.Gathering
}

// Cheap returns stand-ins that fail for a wrong key, digest or quorum, and cost almost nothing.
func Cheap() Keys { return cheap{} }

type cheap struct{ testbed.Verifier }

func (cheap) Scheme() wire.Scheme { return wire.Scheme_SCHEME_ED25519 }

func (cheap) Member(name string) (*wire.Validator, certify.Keys) {
	return testbed.Validator(name), certify.Keys{Node: testbed.KeyOf(name)}
}

func (cheap) Gather(set *wire.ValidatorSet, header []byte) blockpath.Gathering {
	return &cheapGathering{set: set, header: header, digest: certify.HeaderDigest(header)}
}

type cheapGathering struct {
	set         *wire.ValidatorSet
	header      []byte
	digest      identity.Digest
	heard, good uint32
}

func (g *cheapGathering) Add(seat int, share []byte) *wire.Certificate {
	genuine := must(testbed.Key(g.set.Validators[seat].NodeKey).Sign(nil, g.digest[:], nil))
	if g.heard&(1<<seat) == 0 && bytes.Equal(share, genuine) {
		g.good |= 1 << seat
	}
	g.heard |= 1 << seat
	if !g.set.IsQuorum(g.good) {
		return nil
	}
	return testbed.Certify(g.set, g.good, g.header)
}

func (g *cheapGathering) Sum(bySeat [][]byte) *wire.Certificate {
	return testbed.Sum(g.set, g.header, bySeat)
}

// BLS returns real threshold signatures. The validators share one verifier, so each certificate is checked once.
func BLS() Keys { return threshold{certify.NewVerifier()} }

type threshold struct{ *certify.Verifier }

func (threshold) Scheme() wire.Scheme { return wire.Scheme_SCHEME_BLS }

func (threshold) Member(name string) (*wire.Validator, certify.Keys) {
	member, keys := certifytest.Validator(name)
	keys.Node = testbed.KeyOf(name)
	return member, keys
}

func (t threshold) Gather(set *wire.ValidatorSet, header []byte) blockpath.Gathering {
	return t.Verifier.Gather(set, header)
}

func (threshold) Signatures(claims []identity.Claim) []bool {
	return testbed.Verifier{}.Signatures(claims)
}

// costly is keys whose checks take a thread's time.
type costly struct {
	Keys
	threads *scheduler
}

func (c costly) Signatures(claims []identity.Claim) []bool {
	if len(claims) > 0 {
		c.threads.work(max(checkUnits, len(claims)))
	}
	return c.Keys.Signatures(claims)
}

func (c costly) Certificates(claims []certify.Claim) []bool {
	if len(claims) > 0 {
		c.threads.count("checks of certificates")
		c.threads.work(checkUnits)
	}
	return c.Keys.Certificates(claims)
}

func (c costly) Gather(set *wire.ValidatorSet, header []byte) blockpath.Gathering {
	c.threads.count("joins")
	c.threads.work(checkUnits)
	return c.Keys.Gather(set, header)
}
