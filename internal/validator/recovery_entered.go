package validator

import (
	"bytes"
	"fmt"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/validator/recovery"
	"harbourline.example/calltree/wire"
)

// draftAnother says where the handovers that the sources lack can be had.
const draftAnother = "If the ledger runs, start this validator with an empty folder. " +
	"Otherwise draft another cut, in a new file, with --receipts of the ledger's last epoch"

// refuseEntered fails if the epoch after the cut has begun already. To begin it again would give it a second history,
// and no cut would say so. A new draft must end the latest epoch too, or it would be a rival.
func (r *recoverer) refuseEntered() error {
	var givenUp []string
	for _, p := range r.patients {
		var lost []string
		if r.Draft.Missing() == 0 || slices.Contains(r.LeftOut, p.noteName()) {
			lost = r.givesUp(p.notedHandovers())
		}
		if err := p.refuseEntered(r.Draft, len(lost) > 0); err != nil {
			return err
		}
		givenUp = append(givenUp, lost...)
	}
	if r.Draft.Missing() == 0 { // Nothing has been left out yet.
		for _, source := range r.Sources {
			givenUp = append(givenUp, r.givesUp(source.Handovers)...)
		}
	}
	isPast := func(epoch, height uint64, latest *wire.Certificate) bool {
		return epoch > r.Draft.Epoch && (r.Draft.Missing() > 0 || height > r.Draft.Height) &&
			!slices.Contains(givenUp, cutBehind(latest)) &&
			!recovery.IsSuperseded(r.Draft.File.Handovers[:r.Draft.Epoch], latest)
	}
	for _, source := range r.Sources {
		if isPast(source.Shown.Epoch, source.Shown.Height, source.Latest) {
			return fmt.Errorf("%s goes past the epoch that the cut ends. %s", source.Name, draftAnother)
		}
	}
	for _, evidence := range r.Evidence {
		header, err := certify.ParseHeader(r.Draft.Consortium, r.Draft.Ledger, evidence.Certificate.GetHeader())
		if err == nil && isPast(header.GetEpoch(), header.GetHeight(), evidence.Certificate) {
			return fmt.Errorf("%s goes past the epoch that the cut ends. %s", evidence.Holder, draftAnother)
		}
	}
	return nil
}

// givesUp returns the cuts among some handovers that are of another history than the draft, if the operators have chosen one.
func (r *recoverer) givesUp(handovers []*wire.Certificate) []string {
	if r.Keep == "" {
		return nil
	}
	return cutLineOf(handovers).lostTo(cutLineOf(r.Draft.File.Handovers))
}

func (p *patient) noteName() string { return "the note beside the key of " + p.Name }

// refuseEntered goes by the notes beside the keys. One that cannot be read stops the validator itself. The noted epoch does not
// count if it is of a history that the operators are giving up.
func (p *patient) refuseEntered(draft *cut.Draft, noteIsGivenUp bool) error {
	own := cutAmong(p.handovers, draft)
	if own != nil && own.Signers != cut.Certificate(draft.File).Signers && draft.Missing() == 0 {
		return fmt.Errorf("%s has entered this cut with other signatures, since two copies of its file were completed. Validators "+
			"run together only if they have entered the same copy. Agree on the one that most have. If that is this one, move the "+
			"validator's data aside, and start it with an empty folder", p.Name)
	}
	if p.hasEntered(draft) || p.EpochFile == "" {
		return nil
	}
	forsaken, err := p.forsaken()
	if err != nil {
		return err
	}
	if slices.Contains(forsaken, cutBehind(cut.Certificate(draft.File))) {
		return fmt.Errorf("%s has entered this cut before, and has given it up since, as %s says. %s",
			p.Name, p.forsakenFile(), draftAnother)
	}
	if noted, _ := p.notedEpoch(); noted > draft.Epoch && !noteIsGivenUp {
		return fmt.Errorf("%s has been in a later epoch than the cut ends, as %s says. %s", p.Name, p.EpochFile, draftAnother)
	}
	ended, signed, _ := p.signedCut()
	if slices.Contains(draft.Signed, p.seatIn(draft.Ending)) && (!signed || ended < draft.Epoch) {
		return fmt.Errorf("%s has signed this cut, and has no note of that. "+
			"So its key is from a copy, and may have been in a later epoch. %s", p.Name, draftAnother)
	}
	return nil
}

// hasEntered reports whether its folder is as it left it, and has the cut. The epoch is the last thing that a recovery writes.
func (p *patient) hasEntered(draft *cut.Draft) bool {
	noted, _ := p.notedEpoch()
	isHalfway := p.isFilledWith(draft) && len(cutLineOf(p.notedHandovers()).lostTo(cutLineOf(draft.File.Handovers))) > 0
	return noted > draft.Epoch && !p.mark.Stale() && hasCut(p.handovers, draft) && !isHalfway
}

// isFilledWith reports whether a recovery has given its folder the cut, and was interrupted before it had noted that.
func (p *patient) isFilledWith(draft *cut.Draft) bool {
	return hasCut(p.handovers, draft) && p.folder.refuseSwap(filledNote) != nil
}

func hasCut(handovers []*wire.Certificate, draft *cut.Draft) bool {
	return cutAmong(handovers, draft) != nil
}

func cutAmong(handovers []*wire.Certificate, draft *cut.Draft) *wire.Certificate {
	for _, handover := range handovers {
		if bytes.Equal(handover.GetHeader(), cut.Certificate(draft.File).GetHeader()) {
			return handover
		}
	}
	return nil
}

func (p *patient) seatIn(set *wire.ValidatorSet) int { return set.Seat(p.key()) }

func (p *patient) key() []byte {
	key, _ := identity.PublicKey(p.Keys.Node) // It was checked when it was read.
	return key
}
