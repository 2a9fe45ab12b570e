package recovery

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/wire"
)

// trace tells a block from any other at its height. Its digest covers all the blocks up to it. Its mark covers only its payload,
// which is all that a log has, and may be unknown.
type trace struct{ digest, mark []byte }

func traceOf(header *wire.Header) (t trace) {
	hashes := header.GetStateDigest()
	t.digest = hashes[:min(len(hashes), sha256.Size)]
	if header.GetCut() == nil && len(hashes)-len(header.AfterCut()) >= 2*sha256.Size {
		t.mark = hashes[sha256.Size:][:sha256.Size]
	}
	return t
}

// place is where a block or a checkpoint lies among a ledger's histories.
type place struct {
	height uint64
	digest []byte
	// cuts and cut are the number and the digest of the latest cut. No block from before format 6 has the second.
	cuts uint32
	cut  []byte
}

func placeOf(header anchor.Header) place {
	at := place{header.Height, traceOf(header.Header).digest, header.Cuts, header.AfterCut()}
	if header.Cut != nil {
		digest := certify.CutDigest(header.Encoded)
		at.cuts, at.cut = header.Cut.Number, digest[:]
	}
	return at
}

func placeOfState(view *ledger.View, digest []byte) place {
	return place{view.Height, digest, view.Cuts, view.CutDigest}
}

func (p place) sharesCut(other place) bool {
	return p.cuts == other.cuts && bytes.Equal(p.cut, other.cut)
}

// cutTree is a rebuilt ledger's handovers among all that have been shown.
type cutTree struct {
	*lineage
	// chain has its own, and then those that lead on from them.
	chain      ends
	superseded [][]byte
	// anySets are the sets of every history, and followed the headers of the handovers that lead to them.
	anySets  []*wire.ValidatorSet
	followed map[string]bool
}

func (l *lineage) tree(shown []*wire.Certificate, superseded [][]byte) *cutTree {
	t := &cutTree{lineage: l, superseded: slices.Clone(superseded), anySets: slices.Clone(l.sets), followed: map[string]bool{}}
	chain, _ := l.longest(shown)
	for _, handover := range chain {
		end, _ := anchor.Decode(handover.Header) // It has been followed.
		t.chain, t.superseded = append(t.chain, end), append(t.superseded, end.Cut.GetEarlier()...)
	}
	for i := 0; i < len(t.anySets); i++ {
		for _, handover := range shown {
			if t.followed[string(handover.GetHeader())] || pointOf(handover).Epoch != t.anySets[i].Epoch {
				continue
			}
			next, err := certify.FollowCuts(l.verifier, l.consortium, t.anySets[i], []*wire.Certificate{handover})
			if err != nil {
				continue
			}
			t.followed[string(handover.Header)] = true
			if !slices.ContainsFunc(t.anySets, func(known *wire.ValidatorSet) bool { return proto.Equal(known, next) }) {
				t.anySets = append(t.anySets, next)
			}
		}
	}
	return t
}

// find returns the epoch that began with a place's latest cut, unless that cut is not in the chain.
func (t *cutTree) find(at place) (began int, found bool) {
	began = 1 + slices.IndexFunc(t.chain, func(end anchor.Header) bool {
		return end.Cut != nil && end.Cut.Number == at.cuts && (at.cut == nil || bytes.Equal(at.cut, placeOf(end).cut))
	})
	return began, began > 0 || at.cuts == 0
}

func (t *cutTree) supersedes(at place) bool { return hasKey(t.superseded, at.cut) }

// rivals reports whether the rebuilt ledger has entered a cut of which a place's own latest cut knew nothing.
func (t *cutTree) rivals(at place) bool {
	epoch := t.cutEpoch()
	if epoch == 0 {
		return false
	}
	own := placeOf(t.known[epoch-1])
	for encoded := range t.followed {
		if end, _ := anchor.Decode([]byte(encoded)); end.Cut != nil && placeOf(end).sharesCut(at) {
			return !hasKey(end.Cut.Earlier, own.cut)
		}
	}
	return at.cuts <= own.cuts // A cut has a higher number than all that it knows of.
}

// isGenuine reports whether the validators of any history have signed a certificate.
func (t *cutTree) isGenuine(certificate *wire.Certificate, header anchor.Header) bool {
	return t.followed[string(header.Encoded)] || slices.ContainsFunc(t.anySets, func(set *wire.ValidatorSet) bool {
		_, err := certify.Open(t.verifier, t.consortium, set, certificate)
		return err == nil
	})
}

// IsSuperseded reports whether a certificate's block is from before the latest cut among some trusted handovers, or follows a cut
// that this one has superseded. Its epoch and its height then say nothing of how far the ledger has gone since.
func IsSuperseded(handovers []*wire.Certificate, certificate *wire.Certificate) bool {
	file, _ := cut.Latest(handovers)
	header, err := anchor.Decode(certificate.GetHeader())
	if file == nil || certificate == nil || err != nil {
		return false
	}
	at, latest := placeOf(header), cut.Of(file).Cut
	return at.cuts < latest.Number && (at.cut == nil || hasKey(latest.Earlier, at.cut))
}

// leadsOn reports whether a handover follows the cuts in a chain, and no rival of them. Rivals have the same validators.
func (e ends) leadsOn(next anchor.Header) bool {
	if next.Cut == nil {
		return !e.passBy(next)
	}
	isOwn := next.AfterCut() == nil
	for _, end := range e {
		if end.Cut == nil {
			continue
		}
		digest := placeOf(end).cut
		isOwn = isOwn || bytes.Equal(digest, next.AfterCut())
		if !hasKey(next.Cut.Earlier, digest) {
			return false
		}
	}
	return isOwn
}
