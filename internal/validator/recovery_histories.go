package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/validator/recovery"
	"harbourline.example/calltree/wire"
)

// ErrTwoHistories means that the sources are not proved to lie on one history. Each may have calls that were confirmed, so only
// the operators can say which to keep.
var ErrTwoHistories = errors.New("the ledger has two histories, or no block shows that these sources are of one")

// History is one line of blocks, which the operators may keep.
type History struct {
	// Name is empty if no source has a state of it, so that it cannot be rebuilt.
	Name string
	// Height and TimeMs are those of its last block.
	Height uint64
	TimeMs int64
	// Cut names its latest cut, if it has had one.
	Cut string
	// Holders are the sources and the receipts that lie on it. One that ends before the histories part lies on each.
	Holders []string
}

// holder is a source, or a certificate from elsewhere, with its standing to what has been rebuilt.
type holder struct {
	name        string
	source      *recovery.Source
	certificate *wire.Certificate
	standing    recovery.Standing
}

func (h holder) isApart() bool { return h.standing.IsApart() }

// rebuildOneHistory is the first rebuilding of a run. It leaves only sources of one history for any later one.
func (r *recoverer) rebuildOneHistory(ctx context.Context) error {
	if r.Keep != "" && r.config.Settled == nil {
		if err := r.keepNamed(ctx); err != nil {
			return err
		}
	}
	if err := r.rebuildFrom(ctx, r.config, r.Sources); err != nil {
		return err
	}
	holders, again := r.compare(ctx), false
	if r.config.Settled == nil && slices.ContainsFunc(holders, holder.isApart) { // Otherwise a cut's signers have chosen.
		return cmp.Or(r.listHistories(ctx, holders), ErrTwoHistories)
	}
	for _, h := range holders {
		if h.source != nil && h.standing >= recovery.Spent && h.standing != recovery.Unproved {
			h.source.DropHistory()
			again = true
		}
	}
	if again {
		return r.rebuildFrom(ctx, r.config, r.Sources)
	}
	return context.Cause(ctx)
}

func (r *recoverer) compare(ctx context.Context) (holders []holder) {
	comparison := r.rebuilt.Compare(r.shownHandovers(), r.superseded())
	standings := comparison.Sources(ctx, r.Sources)
	for _, source := range r.Sources {
		holders = append(holders, holder{name: source.Name, source: source, standing: standings[source]})
	}
	known := map[string]recovery.Standing{} // Receipts repeat their handovers.
	for _, shown := range slices.Concat(r.Evidence, r.noted) {
		key := string(shown.Certificate.GetHeader()) + string(shown.Certificate.GetSignature())
		if _, isKnown := known[key]; !isKnown {
			known[key] = comparison.Certificate(ctx, shown.Certificate)
		}
		holders = append(holders, holder{name: shown.Holder, certificate: shown.Certificate, standing: known[key]})
	}
	return holders
}

// shownHandovers are unchecked, and in no order.
func (r *recoverer) shownHandovers() []*wire.Certificate {
	shown := slices.Clone(r.handovers)
	for _, evidence := range r.Evidence {
		shown = append(shown, evidence.Certificate)
	}
	if r.Draft != nil {
		shown = append(shown, r.Draft.File.Handovers[:r.Draft.Epoch]...)
	}
	return shown
}

// superseded returns the digests of the cuts whose histories the one in hand gives up.
func (r *recoverer) superseded() (digests [][]byte) {
	if r.Draft != nil {
		return r.Draft.Cut.GetEarlier()
	}
	if r.Cut != nil {
		for _, rival := range r.Cut.Supersedes {
			digest := certify.CutDigest(rival.GetHeader())
			digests = append(digests, digest[:])
		}
	}
	return digests
}

// rebuildAlone rebuilds all the blocks that one source has, and compares everything else with those.
func (r *recoverer) rebuildAlone(ctx context.Context, source *recovery.Source) ([]holder, error) {
	config := r.config
	config.Evidence, config.Chosen, config.Cold, config.ArchiveBytes = nil, nil, nil, 1
	config.Uncertified, config.Anticipated, config.AnticipatedAt = true, false, 0
	if err := r.rebuildFrom(ctx, config, []*recovery.Source{source}); err != nil {
		return nil, fmt.Errorf("%s: %w", source.Name, err)
	}
	r.rebuilt.Consider(r.Sources)
	holders := r.compare(ctx)
	for i, h := range holders {
		if h.standing == recovery.Ahead && h.source != nil && h.source.HasState() { // Its state would take the place of this one.
			holders[i].standing = recovery.Unproved
		}
	}
	return holders, context.Cause(ctx)
}

// keepNamed leaves out all that is not proved to lie on the history that the operator has named.
func (r *recoverer) keepNamed(ctx context.Context) error {
	i := slices.IndexFunc(r.Sources, func(s *recovery.Source) bool { return s.HasState() && s.HistoryName() == r.Keep })
	if i < 0 {
		return fmt.Errorf("none of these sources ends the history %.80q: run this without --keep to see their histories", r.Keep)
	}
	holders, err := r.rebuildAlone(ctx, r.Sources[i])
	if err != nil {
		return err
	}
	apart := map[*wire.Certificate]bool{}
	for _, h := range holders {
		if !h.isApart() {
			continue
		}
		r.Sources = slices.DeleteFunc(r.Sources, func(s *recovery.Source) bool { return s == h.source })
		if apart[h.certificate], r.leftOut[h.source] = true, h.source != nil; !slices.Contains(r.LeftOut, h.name) {
			r.LeftOut = append(r.LeftOut, h.name)
		}
		if h.standing == recovery.Forked && !slices.Contains(r.forks, h.name) {
			r.forks = append(r.forks, h.name)
		}
	}
	isApart := func(shown Evidence) bool { return apart[shown.Certificate] }
	for _, shown := range r.Evidence { // The next cut still follows their handovers, since members may have.
		if isApart(shown) {
			r.handovers = append(r.handovers, shown.Certificate)
		}
	}
	r.Evidence, r.noted = slices.DeleteFunc(slices.Clone(r.Evidence), isApart), slices.DeleteFunc(r.noted, isApart)
	comparison := r.rebuilt.Compare(r.shownHandovers(), r.superseded())
	r.config.Evidence = slices.DeleteFunc(r.config.Evidence, func(shown *wire.Certificate) bool {
		return apart[shown] || slices.Contains(r.handovers, shown) && comparison.Certificate(ctx, shown).IsApart()
	})
	return nil
}

// listHistories rebuilds one source after another, until each that has a state lies on some history in the list. What has been
// rebuilt from all of them together may be a mixture, so its faults say nothing.
func (r *recoverer) listHistories(ctx context.Context, holders []holder) error {
	defer func() { r.Faults, r.States = r.unread, nil }()
	listed := map[string]bool{}
	furthest := func(a, b *recovery.Source) int { return b.Shown.Compare(a.Shown) }
	for _, source := range slices.SortedStableFunc(slices.Values(r.Sources), furthest) {
		if listed[source.Name] || !source.HasState() {
			continue
		}
		found, err := r.rebuildAlone(ctx, source)
		if err != nil { // It has no sound checkpoint.
			continue
		}
		view := r.rebuilt.Machine.View()
		history := History{Name: source.HistoryName(), Height: view.Height, TimeMs: view.TimeMs, Holders: namesOn(found)}
		if view.Cut != nil {
			history.Cut = cut.Name(view.Cut.Header)
		}
		for _, name := range history.Holders {
			listed[name] = true
		}
		r.Histories = append(r.Histories, history)
	}
	var rest History
	for _, h := range holders {
		if !listed[h.name] {
			rest.Holders, listed[h.name] = append(rest.Holders, h.name), true
		}
	}
	if len(rest.Holders) > 0 {
		r.Histories = append(r.Histories, rest)
	}
	return context.Cause(ctx)
}

// namesOn leaves out a file of receipts if any of them is apart.
func namesOn(holders []holder) (names []string) {
	passed := map[string]bool{}
	for _, h := range holders {
		passed[h.name] = passed[h.name] || h.isApart()
	}
	for _, h := range holders {
		if !passed[h.name] {
			names, passed[h.name] = append(names, h.name), true
		}
	}
	return names
}
