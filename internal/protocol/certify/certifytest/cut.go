package certifytest

import (
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Cut returns another chain, which keeps the blocks up to a height and then has a cut, and the cut's file. The cut ends the epoch
// before next's. The chain keeps the handovers up to that epoch, even those that are in lost blocks.
func (c *Chain) Cut(kept uint64, terms *wire.Cut, next *Committee) (*Chain, *wire.Succession) {
	epoch := next.Set.Epoch - 1
	after := &Chain{
		Version: c.Version, consortium: c.consortium, cuts: max(c.cuts+1, terms.Number),
		Committees: append(slices.Clip(c.Committees[:epoch+1]), next),
	}
	var peaks anchor.Peaks
	var blocks uint64
	var last anchor.Header
	for _, certificate := range c.Certificates[:kept] {
		last = must(anchor.Decode(certificate.Header))
		if last.Next != nil {
			peaks, blocks, terms.KeptEpoch = nil, 0, last.Next.Epoch
		} else {
			peaks, blocks = peaks.Add(certificate.Header), blocks+1
		}
	}
	terms.Number = after.cuts
	header := &wire.Header{
		Version: c.Version, Consortium: c.consortium, Ledger: next.Set.Ledger, Epoch: epoch, Height: kept + 1, TimeMs: last.GetTimeMs(),
		Next: next.Set, Earlier: peaks.Commitment(blocks), Cut: terms,
	}
	after.NamesCuts = c.NamesCuts
	if c.NamesCuts {
		header.StateDigest = append(make([]byte, 2*sha256.Size), byte(rule.CutsNamed))
	}
	signed := c.Committees[epoch].SignCut(must(proto.Marshal(header)), certify.Majority(c.Committees[epoch].Set))
	digest := certify.CutDigest(signed.Header)
	if c.NamesCuts {
		after.afterCut = slices.Concat(digest[:], []byte{byte(rule.CutsNamed)})
	}
	after.Certificates = append(slices.Clip(c.Certificates[:kept]), signed)
	after.Handovers = append(slices.Clip(c.Handovers[:epoch]), signed)
	return after, &wire.Succession{Version: limits.Version, Handovers: after.Handovers}
}

// SignCut has the first seats sign the encoded header of a cut.
func (c *Committee) SignCut(header []byte, seats int) *wire.Certificate {
	signed := &wire.Certificate{Header: header, Signers: 1<<seats - 1}
	for _, keys := range c.Keys[:seats] {
		signed.Signature = append(signed.Signature, must(identity.Sign(keys.Node, certify.CutDigest(header))).Signature...)
	}
	return signed
}
