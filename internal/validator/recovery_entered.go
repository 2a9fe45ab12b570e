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
	for _, p := range r.patients {
		if err := p.refuseEntered(r.Draft); err != nil {
			return err
		}
	}
	isPast := func(epoch, height uint64, latest *wire.Certificate) bool {
		return epoch > r.Draft.Epoch && (r.Draft.Missing() > 0 || height > r.Draft.Height) &&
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

// refuseEntered goes by the notes beside the keys. One that cannot be read stops the validator itself.
func (p *patient) refuseEntered(draft *cut.Draft) error {
	if p.hasEntered(draft) || p.EpochFile == "" {
		return nil
	}
	if noted, _ := p.notedEpoch(); noted > draft.Epoch {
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
	return noted > draft.Epoch && !p.mark.Stale() && hasCut(p.handovers, draft)
}

// isFilledWith reports whether a recovery has given its folder the cut, and was interrupted before it had noted that.
func (p *patient) isFilledWith(draft *cut.Draft) bool {
	return hasCut(p.handovers, draft) && p.folder.refuseSwap(filledNote) != nil
}

func hasCut(handovers []*wire.Certificate, draft *cut.Draft) bool {
	return slices.ContainsFunc(handovers, func(handover *wire.Certificate) bool {
		return bytes.Equal(handover.GetHeader(), cut.Certificate(draft.File).GetHeader())
	})
}

func (p *patient) seatIn(set *wire.ValidatorSet) int { return set.Seat(p.key()) }

func (p *patient) key() []byte {
	key, _ := identity.PublicKey(p.Keys.Node) // It was checked when it was read.
	return key
}
