package validator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/recovery"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/wire"
)

// CutRequest is the operators' word that the ledger is to go on from what is left, in a new epoch.
type CutRequest struct {
	// File is drafted if it does not exist, is signed while it lacks signatures, and is entered once it has them all.
	File string
	// The rest is only for a draft. Seats are the newcomers that take the places of lost validators.
	Seats map[int]*wire.Validator
	// Sites are theirs.
	Sites []*wire.Placement
	// Barred are as in wire.Cut.
	Barred [][]byte
	// Supersedes are as in ledger.CutTerms.
	Supersedes []*wire.Certificate
}

// recoverByCut takes a cut as far as these validators' keys allow.
func (r *recoverer) recoverByCut(ctx context.Context, show func(*Findings)) error {
	file, err := cut.Read(r.Cut.File)
	if errors.Is(err, fs.ErrNotExist) {
		err = r.draftCut(ctx)
	} else if err == nil {
		err = r.takeUpCut(ctx, file)
	}
	switch {
	case err != nil:
		show(&r.Findings)
	case r.DryRun || r.Draft.Missing() == 0:
		err = r.signCut()
		show(&r.Findings)
	default:
		err = durable.WhileLocked(ctx, r.Cut.File, func() error { return r.signInTurn(show) })
	}
	if err != nil || r.DryRun {
		return err
	}
	if !slices.ContainsFunc(r.Verdicts, func(v Verdict) bool { return v.Fate == Entering }) || r.rebuilt == nil {
		return r.concludeAll()
	}
	if err := r.rebuilt.EnterCut(r.Draft.File); err != nil {
		return err
	}
	return r.installAll(Entering, func(*patient) string { return noVotes })
}

// rebuildWhatIsKept decides which blocks outlive a disaster, for a cut and for an export alike. Those are all that the sources
// prove. It returns the handovers that a cut must follow.
func (r *recoverer) rebuildWhatIsKept(ctx context.Context) (shown []*wire.Certificate, _ error) {
	set := cmp.Or(r.newest, r.Validators[0].Ledger.GetValidators())
	r.config.Uncertified, r.config.Anticipated = true, len(r.voters) > set.Seats()-set.Quorum()
	if err := r.rebuildToTheEnd(ctx); err != nil {
		return nil, err
	}
	shown = r.rebuilt.Chain(r.shownHandovers())
	err := r.keepWithinCuts(ctx, shown)
	if err == nil && r.rebuilt.Presumed && !r.mayPresume() {
		r.config.Anticipated = false
		err = r.rebuild(ctx)
	}
	return shown, err
}

// draftCut never claims that there was no later block than it keeps. Only a quorum could.
func (r *recoverer) draftCut(ctx context.Context) error {
	shown, err := r.rebuildWhatIsKept(ctx)
	if err != nil {
		return err
	}
	terms := ledger.CutTerms{Handovers: shown, Supersedes: r.Cut.Supersedes, Sites: r.Cut.Sites, Barred: r.Cut.Barred}
	file, err := r.rebuilt.DraftCut(terms, r.Cut.Seats, r.parting())
	if err != nil {
		return err
	}
	r.unwritten = true
	if err := r.openCut(file); err != nil {
		return err
	}
	return r.refuseEntered()
}

// rebuildToTheEnd is rebuild, with a last block that is a handover whose certificate is lost.
func (r *recoverer) rebuildToTheEnd(ctx context.Context) error {
	if err := r.rebuild(ctx); err != nil || r.config.Settled != nil {
		return err
	}
	at, found := r.rebuilt.BareHandover()
	if !found {
		return nil
	}
	r.config.UpTo, r.config.Last = at.Height, at
	return r.rebuild(ctx)
}

// keepWithinCuts leaves out the blocks that a cut among some handovers has given up, unless the signers have decided already.
func (r *recoverer) keepWithinCuts(ctx context.Context, shown []*wire.Certificate) error {
	kept, revives := r.rebuilt.Revives(shown)
	if !revives || r.config.Settled != nil {
		return nil
	}
	all := r.config.UpTo
	r.config.UpTo = kept
	err := r.rebuild(ctx)
	if err == nil {
		return nil
	}
	if r.Export != nil && r.AcceptDamage { // No peer or member of a new consortium has been told of that cut.
		r.config.UpTo = all
		err = r.rebuild(ctx)
		r.Missing = append(r.Missing, fmt.Sprintf("no source has the state that an earlier cut has kept, so the export has the calls "+
			"after block %d, which that cut has undone, and none that were made since", kept))
		return err
	}
	return fmt.Errorf("an earlier cut has given up the blocks after %d for good, so add a source with a checkpoint from before "+
		"them, or from after that cut. If there is none, the consortium must be founded again, from --export with "+
		"--accept-damage: %w", kept, err)
}

// mayPresume reports whether a cut may keep last blocks that were signed before they were final, and may have been confirmed.
// Had another block been certified at such a height, it would be in one of any logs that are too many for a quorum to avoid.
func (r *recoverer) mayPresume() bool {
	set := r.rebuilt.Machine.View().Validators
	return len(r.Missing) == 0 && r.logsWithin() > set.Seats()-set.Quorum()
}

func (r *recoverer) logsWithin() (count int) {
	for _, source := range r.voters {
		if r.logs[source] == recovery.LogWithin {
			count++
		}
	}
	return count
}

func (r *recoverer) openCut(file *wire.Succession) (err error) {
	first := r.Validators[0]
	if r.Draft, err = cut.Open(certify.NewVerifier(), first.Genesis.ID, first.Ledger.GetValidators(), file); err != nil {
		return fmt.Errorf("%s: %w", r.Cut.File, err)
	}
	if err := r.Draft.CheckSuccessors(); err != nil && r.Draft.Missing() > 0 {
		return err
	}
	if r.Draft.Missing() > 0 && (r.Draft.Format() != limits.Format || r.Draft.Cut.GetWhole()) {
		return fmt.Errorf("%s was drafted by another release, and lacks signatures: draft another, in a new file", r.Cut.File)
	}
	return nil
}

func (r *recoverer) takeUpCut(ctx context.Context, file *wire.Succession) error {
	if len(r.Cut.Seats)+len(r.Cut.Barred)+len(r.Cut.Supersedes) > 0 {
		return fmt.Errorf("%s is drafted already, so its terms cannot change: leave them out, or name a new file", r.Cut.File)
	}
	if err := r.openCut(file); err != nil {
		return err
	}
	if r.Keep == "" || r.Draft.Missing() == 0 { // Otherwise some sources are yet to be left out.
		if err := r.refuseEntered(); err != nil {
			return err
		}
	}
	// A cut of format 5 kept blocks without certificates only if it said that it was whole.
	r.config.AnticipatedUpTo = r.Draft.Height - 1
	r.config.Uncertified = r.Draft.Cut.GetWhole() || rule.FinalBlocksKept.In(r.Draft.Format())
	if r.Draft.Missing() == 0 { // The others have decided, so whatever these sources have beyond it is given up.
		r.config.UpTo, r.config.Settled = r.Draft.Height-1, r.Draft.Cut.GetStateHash()
		r.config.Last = shipment.Point{Epoch: r.Draft.Cut.GetKeptEpoch(), Height: r.config.UpTo}
		if !slices.ContainsFunc(r.patients, func(p *patient) bool { return !p.hasEntered(r.Draft) && !p.isFilledWith(r.Draft) }) {
			return nil
		}
		r.addSetAside()
	}
	if err := r.rebuildToTheEnd(ctx); err != nil {
		return err
	}
	if err := r.keepWithinCuts(ctx, r.Draft.File.Handovers); err != nil {
		return err
	}
	if err := r.rebuilt.MatchCut(r.Draft.Header); err != nil || r.Draft.Missing() == 0 {
		return err
	}
	if r.rebuilt.Presumed && !r.mayPresume() {
		return fmt.Errorf("the cut keeps block %d, and these sources do not show that no other was certified there: add those of "+
			"whoever drafted it, or draft another, in a new file", r.Height)
	}
	return cmp.Or(r.refuseEntered(), r.rebuilt.CheckDraft(r.Draft.Header), r.refuseUnparted())
}

// signInTurn signs the file as it is by now, since other operators may have signed it while the sources were checked. The
// signatures become part of the ledger's state, so all must enter the cut with the same ones.
func (r *recoverer) signInTurn(show func(*Findings)) error {
	file, err := cut.Read(r.Cut.File)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case err != nil:
	case !bytes.Equal(cut.Certificate(file).Header, cut.Certificate(r.Draft.File).Header):
		err = fmt.Errorf("somebody has drafted another cut in %s meanwhile: run this again, to check that one", r.Cut.File)
	default:
		err = r.openCut(file)
	}
	if err == nil {
		err = r.signCut()
	}
	show(&r.Findings)
	if err != nil || !r.unwritten {
		return err
	}
	return cut.Write(r.Cut.File, r.Draft.File)
}

// signCut signs with each key that has a seat and may, until there are enough.
func (r *recoverer) signCut() error {
	for _, p := range r.patients {
		verdict := Verdict{Validator: p.Name, Fate: Awaiting}
		seat := p.seatIn(r.Draft.Ending)
		if r.Draft.Missing() > 0 && seat >= 0 && !slices.Contains(r.Draft.Signed, seat) {
			if !r.DryRun {
				if err := p.noteSignedCut(r.Draft.Epoch); err != nil {
					return err
				}
			}
			if err := r.Draft.Sign(p.Keys.Node); err != nil {
				return err
			}
			verdict.Signs, r.unwritten = true, true
		}
		r.Verdicts = append(r.Verdicts, verdict)
	}
	for i, p := range r.patients {
		if p.hasEntered(r.Draft) {
			r.Verdicts[i].Fate = Intact
		} else if r.Draft.Missing() == 0 {
			r.Verdicts[i].Fate, r.Verdicts[i].Aside = Entering, p.aside()
		}
	}
	return nil
}

// noteEntered makes a folder count as sound, since its validator has cast no vote in the new epoch.
func (r *recoverer) noteEntered(p *patient) error {
	for _, outdated := range []string{rolledBackFile, restoredFile, shippersFile, unwitnessedFile, vouchedFile} {
		if err := os.RemoveAll(p.folder.path(outdated)); err != nil {
			return err
		}
	}
	if err := p.mark.Renew(); err != nil {
		return err
	}
	return p.writeEpoch(r.Draft.File.Handovers)
}
