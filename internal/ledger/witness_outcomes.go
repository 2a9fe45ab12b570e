package ledger

import (
	"bytes"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A ledger that has been put back learns so only from a certificate that has left it. A call that stays on one ledger sends its
// peers nothing, so two of them are sent a batch all the same. That happens at once after a quiet second, and otherwise when the
// second is over. Such a batch is no outcome for its receiver, so a consortium with nothing to do sends none.

const (
	// witnessCount is two, so that one may be down. More would add a leaf each to every block.
	witnessCount = 2
	showEveryMs  = 1000
)

// witnesses yields the peers that follow this ledger by name and would take a batch. The first name follows the last.
func (l *peering) witnesses() iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		first, found := max(slices.IndexFunc(l.peers, func(p *peer) bool { return p.Peer() > l.name }), 0), 0
		for n := 0; n < len(l.peers) && found < witnessCount; n++ {
			if p := l.peers[(first+n)%len(l.peers)]; l.mayWitness(p) {
				found++
				if !yield(p) {
					return
				}
			}
		}
	}
}

// noteOutcome is for a block that decides something on which a member or an operator will rely.
func (l *shared) noteOutcome() {
	if l.has(rule.OutcomesWitnessed) && len(l.peers) > 0 {
		l.chain.Unwitnessed = true
	}
}

// showOutcomes comes just before the block's batches are sealed.
func (l *peering) showOutcomes() {
	if slices.ContainsFunc(l.leaves, func(leaf Leaf) bool { return leaf.GetOutcome() != nil }) {
		l.noteOutcome()
	}
	if due := l.nextShowingMs(); due == 0 || due > l.clock.TimeMs {
		return
	}
	l.chain.Unwitnessed, l.chain.WitnessedMs = false, l.clock.TimeMs
	for p := range l.witnesses() {
		p.Show(l.clock.ActiveMs)
	}
}

// nextShowingMs is zero if there is nothing to show.
func (l *peering) nextShowingMs() int64 {
	switch {
	case !l.chain.Unwitnessed:
		return 0
	case l.chain.WitnessedMs > l.clock.TimeMs: // The time has been set back.
		return l.clock.TimeMs
	}
	return l.chain.WitnessedMs + showEveryMs
}

// SharesCut reports whether a header follows the ledger's latest cut, and not an earlier one or a rival that its operators have
// given up. Before format 6 a block does not name the cut that it follows, so it may follow a rival.
func (v *View) SharesCut(header *wire.Header) bool {
	return header.Cuts == v.Cuts && bytes.Equal(header.AfterCut(), v.CutDigest)
}

// Certifiers returns the validators against which to check a certificate that may show a lost block, or nil if it shows nothing
// however well it is signed. Retired keys may have been kept, so one of an earlier epoch needs more signers that still have
// seats than may lie.
func (v *View) Certifiers(header *wire.Header, signers uint32) *wire.ValidatorSet {
	switch present := v.Validators.GetEpoch(); {
	case header.Cut != nil || !v.SharesCut(header) || header.Epoch > present || header.Epoch < v.CutEpoch:
		return nil
	case header.Epoch == present:
		return v.Validators
	}
	return v.PastCertifiers(header.Epoch, signers)
}

// PastCertifiers returns the validators of an earlier epoch, or nil unless enough of some signers still have seats.
func (v *View) PastCertifiers(epoch uint64, signers uint32) *wire.ValidatorSet {
	then := v.founders
	if epoch > 0 {
		var handover wire.Header
		_ = proto.Unmarshal(v.Handovers[epoch-1].GetHeader(), &handover) // The ledger has checked it.
		then = handover.Next
	}
	seated := slices.DeleteFunc(certify.Seats(signers), func(seat int) bool {
		return seat >= then.Seats() || v.Validators.Seat(then.Validators[seat].NodeKey) < 0
	})
	if len(seated) < v.Validators.Witnesses() {
		return nil
	}
	return then
}

// HandoverOf returns the handover that ended an epoch since the latest cut, or nil.
func (v *View) HandoverOf(epoch uint64) *wire.Certificate {
	if epoch < v.CutEpoch || epoch >= uint64(len(v.Handovers)) {
		return nil
	}
	return v.Handovers[epoch]
}

// EndedOtherwise reports whether a header is a handover of an epoch that another has ended. That needs no archive to show that
// one of the two has been lost.
func (v *View) EndedOtherwise(header *wire.Header, encoded []byte) bool {
	own := v.HandoverOf(header.Epoch)
	return header.Next != nil && own != nil && !bytes.Equal(own.Header, encoded)
}
