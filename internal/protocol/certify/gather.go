package certify

import (
	"math/bits"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify/bls"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Gathering collects the shares of one header until they make a certificate. It is not safe for concurrent use.
//
// A quorum's shares are joined and checked as one. Only if that fails are the bad ones sought, and a seat caught that way
// has its later shares checked alone first, and only when they are needed, so that a liar costs one check a block at most.
type Gathering struct {
	verifier *Verifier
	roster   *roster
	header   []byte
	digest   identity.Digest

	shares           [limits.MostSeats][]byte
	heard, good, bad uint32 // bitmaps of seats
	certificate      *wire.Certificate
}

// Gather begins to collect a set's shares of an encoded header.
func (v *Verifier) Gather(set *wire.ValidatorSet, header []byte) *Gathering {
	return &Gathering{verifier: v, roster: v.roster(set), header: header, digest: HeaderDigest(header)}
}

// Add takes the share that a seat sent, and keeps the slice. Only a seat's first share counts. It returns the verified
// certificate once there is one, and until then nil.
func (g *Gathering) Add(seat int, share []byte) *wire.Certificate {
	if g.certificate != nil || seat < 0 || seat >= g.roster.seats || g.heard&(1<<seat) != 0 {
		return g.certificate
	}
	g.shares[seat] = share
	g.heard |= 1 << seat
	for g.certificate == nil && bits.OnesCount32(g.heard&^g.bad) >= g.roster.quorum {
		usable := g.heard &^ g.bad
		if cheats := usable & g.roster.cheats.Load() &^ g.good; cheats != 0 {
			g.checkAlone(cheats)
		} else if !g.join(usable) {
			if usable == g.good {
				break
			}
			g.checkAlone(usable &^ g.good)
		}
	}
	return g.certificate
}

// Sum joins the first quorum of some shares, which are listed by seat. It checks nothing, so the certificate may be false.
// It returns nil if they cannot be joined.
func (g *Gathering) Sum(bySeat [][]byte) *wire.Certificate {
	sum := &wire.Certificate{Header: g.header}
	var shares [][]byte
	for seat, share := range bySeat[:g.roster.seats] {
		if share != nil && len(shares) < g.roster.quorum {
			shares, sum.Signers = append(shares, share), sum.Signers|1<<seat
		}
	}
	sum.Signature = Join(g.roster.scheme, shares)
	if sum.Signature == nil || len(shares) < g.roster.quorum {
		return nil
	}
	return sum
}

func (g *Gathering) join(signers uint32) bool {
	var shares [][]byte
	for _, seat := range Seats(signers) {
		shares = append(shares, g.shares[seat])
	}
	joined := attestation{g.roster, g.digest, signers, Join(g.roster.scheme, shares)}
	if !g.verifier.attestations.verdicts([]attestation{joined})[0] {
		return false
	}
	g.certificate = &wire.Certificate{Header: g.header, Signers: signers, Signature: joined.signature}
	return true
}

func (g *Gathering) checkAlone(signers uint32) {
	var shares []attestation
	for _, seat := range Seats(signers) {
		shares = append(shares, attestation{g.roster, g.digest, 1 << seat, g.shares[seat]})
	}
	for i, good := range g.verifier.attestations.verdicts(shares) {
		if share := shares[i]; good {
			g.good |= share.signers
		} else {
			g.bad |= share.signers
			g.roster.cheats.Or(share.signers)
		}
	}
}

// Join makes a certificate's signature from shares in seat order, without checking them.
func Join(scheme wire.Scheme, shares [][]byte) []byte {
	if scheme == wire.Scheme_SCHEME_BLS {
		return bls.Add(shares)
	}
	return slices.Concat(shares...)
}
