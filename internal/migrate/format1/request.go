package format1

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// parser reads the requests for one ledger. Each of its methods returns nil for what format 1 passed over.
type parser struct {
	consortium []byte
	ledger     string
	verifier   interface{ Signatures([]identity.Claim) []bool }
}

func (p parser) open(encoded []byte, body request.Addressed, lastField protowire.Number) bool {
	if (untrusted.Options{SmallParts: maxQueryItems}).Unmarshal(encoded, body) != nil {
		return false
	}
	for len(encoded) > 0 {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 || number > lastField {
			return false
		}
		encoded = encoded[size:]
	}
	return body.GetVersion() == version && bytes.Equal(body.GetConsortium(), p.consortium) &&
		len(body.ProtoReflect().GetUnknown()) == 0
}

func (p parser) signed(claims ...identity.Claim) bool {
	malformed := func(c identity.Claim) bool {
		return len(c.Signature.GetPublicKey()) == 0 || len(c.Signature.GetSignature()) != identity.SignatureBytes
	}
	return len(claims) > 0 && !slices.ContainsFunc(claims, malformed) && !slices.Contains(p.verifier.Signatures(claims), false)
}

func (p parser) reading(r *wire.Reading) *wire.Reading {
	numbers := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.Height), uint64(r.TimeMs))
	digest := identity.Hash("calltree/v1/reading", p.consortium, []byte(p.ledger), numbers)
	if !p.signed(identity.Claim{Digest: digest, Signature: r.Signature}) {
		return nil
	}
	return r
}

func (p parser) call(raw []byte) *request.Call {
	signed, c := &wire.SignedCall{}, &request.Call{Call: &wire.Call{}}
	if len(raw) > maxRequestBytes || proto.Unmarshal(raw, signed) != nil || !p.open(signed.Call, c.Call, 9) {
		return nil
	}
	root, _, _, named := request.SplitMethod(c.Method)
	if !named || root != p.ledger || len(c.Args) > maxArgsBytes || len(c.Signers) > maxSigners || c.ExpiresMs <= 0 ||
		c.DeadlineMs > maxDeadlineMs || !request.ValidName(c.Id) || signed.Attempt == 0 || len(signed.Signatures) != len(c.Signers) {
		return nil
	}
	for i, signer := range c.Signers {
		if !request.ValidName(signer) || slices.Contains(c.Signers[:i], signer) {
			return nil
		}
		digest := request.SignerDigest(request.CallDigest(signed.Call), i, signed.Attempt)
		c.Claims = append(c.Claims, identity.Claim{Digest: digest, Signature: signed.Signatures[i]})
	}
	if !p.signed(c.Claims...) {
		return nil
	}
	dryRun := []byte{byte(protowire.EncodeBool(c.DryRun))}
	c.Attempt = signed.Attempt
	c.Intent = identity.Hash("calltree/v1/intent", []byte(c.Method), c.Args, []byte(strings.Join(c.Signers, ",")), dryRun)
	return c
}

func (p parser) query(raw []byte) *request.Query {
	signed, q := &wire.SignedQuery{}, &request.Query{Query: &wire.Query{}}
	if len(raw) > maxRequestBytes || proto.Unmarshal(raw, signed) != nil || !p.open(signed.Query, q.Query, 8) {
		return nil
	}
	q.Claim = identity.Claim{Digest: request.QueryDigest(signed.Query), Signature: signed.Signature}
	badKey := func(key string) bool { return request.CheckKey(key) != nil }
	badCall := func(c *wire.CallRef) bool { return !request.ValidName(c.Submitter) || !request.ValidName(c.Id) }
	if q.Ledger != p.ledger || len(q.Keys)+len(q.Calls) > maxQueryItems || q.ExpiresMs <= 0 ||
		slices.ContainsFunc(q.Keys, badKey) || slices.ContainsFunc(q.Calls, badCall) || !p.signed(q.Claim) {
		return nil
	}
	return q
}

func (p parser) decree(raw []byte) *request.Decree {
	signed, d := &wire.Decree{}, &request.Decree{Proposal: &wire.Proposal{}}
	if len(raw) > maxSourceBytes+16<<10 || proto.Unmarshal(raw, signed) != nil || !p.open(signed.Proposal, d.Proposal, 9) {
		return nil
	}
	d.Digest = request.ProposalDigest(signed.Proposal)
	approvers := map[string]bool{}
	for _, approval := range signed.Approvals {
		approvers[string(approval.GetPublicKey())] = true
		d.Claims = append(d.Claims, identity.Claim{Digest: d.Digest, Signature: approval})
	}
	if d.Ledger != p.ledger || d.Change == nil || len(d.GetActivation().GetSource()) > maxSourceBytes ||
		len(d.Claims) > limits.FixedSeats || len(approvers) < len(d.Claims) || !p.signed(d.Claims...) {
		return nil
	}
	return d
}

func parseAll[From, To any](from []From, parse func(From) *To) (to []*To) {
	for _, each := range from {
		if parsed := parse(each); parsed != nil {
			to = append(to, parsed)
		}
	}
	return to
}

func checkName(what, name string) error {
	if !request.ValidName(name) {
		return fmt.Errorf("%s %.80q must be 1 to 64 letters, digits, - or _", what, name)
	}
	return nil
}
