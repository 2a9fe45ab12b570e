package recovery

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/wire"
)

// DraftCut returns the unsigned file of a cut after the last block. The terms' handovers are any that somebody has shown, in any
// order. It fills in the rest from what has been rebuilt.
// Parted is as in wire.Header.PartedAt, or zero.
func (r *Rebuilt) DraftCut(
	terms ledger.CutTerms, seats map[int]*wire.Validator, parted uint64,
) (file *wire.Succession, err error) {
	var ending *wire.ValidatorSet
	terms.Handovers, ending = r.lineage.longest(terms.Handovers)
	terms.Next = slices.Clone(ending.Validators)
	for seat, newcomer := range seats {
		if seat < 0 || seat >= ending.Seats() {
			return nil, fmt.Errorf("%s has the seats 0 to %d, and not %d", r.name(), ending.Seats()-1, seat)
		}
		terms.Next[seat] = newcomer
	}
	terms.Uncertified = r.listed()
	rand.Read(terms.Nonce[:])
	if parted > 0 {
		wire.NoteParting(&terms.Nonce, parted)
	}
	if terms.StateHash, err = r.hashPresent(); err != nil {
		return nil, err
	}
	return r.Machine.DraftCut(terms)
}

// Revives returns the last block that an earlier cut has kept, if the rebuilt ledger has later ones that the cut has given up.
// Peers and members have been told that those are lost for good. A whole cut, of format 5 or 6, has told nobody so.
func (r *Rebuilt) Revives(shown []*wire.Certificate) (kept uint64, revives bool) {
	chain, _ := r.lineage.longest(shown)
	kept = r.Reached().Height
	for _, handover := range chain[len(r.lineage.handovers):] {
		if end, _ := anchor.Decode(handover.Header); end.GetCut() != nil && !end.Cut.Whole { // It has been followed.
			kept = min(kept, end.Height-1)
		}
	}
	return kept, kept < r.Reached().Height
}

// Chain returns the rebuilt ledger's handovers, and those that lead on from them. Of two that end an epoch, it takes the first.
func (r *Rebuilt) Chain(shown []*wire.Certificate) []*wire.Certificate {
	chain, _ := r.lineage.longest(shown)
	return chain
}

// longest returns the chain of handovers that leads furthest, with those that it can follow of some others.
func (l *lineage) longest(shown []*wire.Certificate) (chain []*wire.Certificate, last *wire.ValidatorSet) {
	chain, last = slices.Clone(l.handovers), l.sets[len(l.sets)-1]
	known := slices.Clone(l.known)
	for grown := true; grown; {
		grown = slices.ContainsFunc(shown, func(handover *wire.Certificate) bool {
			end, err := anchor.Decode(handover.GetHeader())
			if err != nil || end.Next == nil || end.Epoch != last.GetEpoch() || !known.leadsOn(end) {
				return false
			}
			next, err := certify.FollowCuts(l.verifier, l.consortium, last, []*wire.Certificate{handover})
			if err != nil || next.GetEpoch() == last.GetEpoch() {
				return false
			}
			chain, known, last = append(chain, handover), append(known, end), next
			return true
		})
	}
	return chain, last
}

func (r *Rebuilt) hashPresent() ([]byte, error) {
	if r.Checkpoint != r.Reached().Height {
		if err := r.Commit(); err != nil {
			return nil, err
		}
	}
	return r.StateHash()
}

// MatchCut fails unless a cut keeps exactly what has been rebuilt.
func (r *Rebuilt) MatchCut(header *wire.Header) error {
	switch reached := r.Reached().Height; {
	case reached+1 < header.GetHeight():
		return fmt.Errorf("the cut keeps the blocks up to %d, and these sources end at block %d: add those of whoever drafted it",
			header.GetHeight()-1, reached)
	case reached >= header.GetHeight():
		return fmt.Errorf("the cut keeps the blocks only up to %d, and these sources go on to block %d: draft another, in a new file",
			header.GetHeight()-1, reached)
	case r.Reached().Epoch > header.GetCut().GetKeptEpoch():
		return fmt.Errorf("the cut keeps no handover at block %d, and these sources have its certificate: draft another, in a new file",
			reached)
	case slices.ContainsFunc(r.listed(), func(bare []byte) bool { return !certify.Covers(header, bare) }):
		return errors.New("these sources lack certificates that the cut relies on: add those of whoever drafted it")
	}
	hash, err := r.hashPresent()
	if err == nil && !bytes.Equal(hash, header.GetCut().GetStateHash()) {
		err = fmt.Errorf("the cut was drafted from another state than %s gives, so one of the two is forged", r.Base)
	}
	return err
}

// CheckDraft fails if a cut that matches says anything else that the sources do not bear out.
func (r *Rebuilt) CheckDraft(header *wire.Header) error {
	listed := header.GetCut().GetUncertified()
	for i, digest := range listed {
		height := header.GetHeight() - uint64(len(listed)-i)
		held, _ := r.Archived.Header(height) // None has another digest too.
		if own := certify.HeaderDigest(held); !bytes.Equal(own[:], digest) {
			return fmt.Errorf("the cut vouches for a block %d that these sources lack: add those of whoever drafted it", height)
		}
	}
	return r.Machine.CheckDraft(header)
}

// EnterCut executes and commits a cut that matches, and that has all its signatures.
func (r *Rebuilt) EnterCut(file *wire.Succession) error {
	result, err := r.Machine.EnterCut(file)
	if err == nil {
		err = r.Archived.AppendExecuted(result, cut.Certificate(file))
	}
	if err != nil {
		return err
	}
	return r.Commit()
}

// Outlived returns an error if some handovers prove that the epoch of the last block has ended.
func (r *Rebuilt) Outlived(handovers []*wire.Certificate) error {
	if _, last := r.lineage.longest(handovers); last.GetEpoch() > r.Reached().Epoch {
		return fmt.Errorf("the ledger went on to epoch %d, and the sources end in epoch %d", last.GetEpoch(), r.Reached().Epoch)
	}
	return nil
}
