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
var ErrTwoHistories = errors.New(
	"the ledger has two histories, as when machines are put back, or no block shows that it has one")

// History is one line of blocks, which the operators may keep.
type History struct {
	// Name is empty for the holders that lie on no history which can be rebuilt.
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
		i := slices.IndexFunc(r.Sources, func(s *recovery.Source) bool { return s.HistoryName() == r.Keep })
		if i < 0 {
			return fmt.Errorf("none of these sources ends the history %.80q: run this without --keep to see their histories", r.Keep)
		}
		return r.rebuildHistoryOf(ctx, r.Sources[i])
	}
	return r.rebuildAndCompare(ctx)
}

func (r *recoverer) rebuildHistoryOf(ctx context.Context, source *recovery.Source) error {
	if err := r.keepHistoryOf(ctx, source); err != nil {
		return err
	}
	return r.rebuildAndCompare(ctx) // The sources that are left may part after that one's last block.
}

func (r *recoverer) rebuildAndCompare(ctx context.Context) error {
	if err := r.rebuildFrom(ctx, r.config, r.Sources); err != nil {
		return err
	}
	holders, again := r.compare(ctx), false
	switch {
	case !slices.ContainsFunc(holders, holder.isApart):
	case r.config.Settled == nil:
		if only := r.onlySpeaker(ctx, holders); only != nil {
			return r.rebuildHistoryOf(ctx, only)
		}
		return cmp.Or(r.listHistories(ctx, holders), ErrTwoHistories)
	case r.rebuilt.MatchCut(r.Draft.Header) != nil:
		return r.keepHistoryOfCut(ctx)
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

// rebuildAlone rebuilds all the blocks that one source has, and compares everything else with those. A source with no state
// borrows that of another.
func (r *recoverer) rebuildAlone(ctx context.Context, source *recovery.Source) ([]holder, error) {
	if source.HasState() {
		return r.rebuildOnly(ctx, source)
	}
	isShared := func(h holder) bool { return h.source == source && h.standing == recovery.Shared }
	for _, lender := range slices.Backward(furthestFirst(r.Sources)) {
		if !lender.HasState() {
			continue
		}
		if holders, err := r.rebuildOnly(ctx, source, lender); err == nil && slices.ContainsFunc(holders, isShared) &&
			r.rebuilt.Reached().Height > r.rebuilt.Began {
			return holders, nil
		}
	}
	return nil, cmp.Or(context.Cause(ctx), fmt.Errorf("no source has a state that leads to the blocks of %s", source.Name))
}

func (r *recoverer) rebuildOnly(ctx context.Context, sources ...*recovery.Source) ([]holder, error) {
	config := r.config
	config.Evidence, config.Chosen, config.Cold, config.ArchiveBytes = nil, nil, nil, 1
	config.Uncertified, config.Anticipated, config.AnticipatedUpTo = true, false, 0
	if err := r.rebuildFrom(ctx, config, sources); err != nil {
		return nil, fmt.Errorf("%s: %w", sources[0].Name, err)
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

// onlySpeaker returns the source of the one history that has told anybody anything since it parted from the others, or nil.
func (r *recoverer) onlySpeaker(ctx context.Context, holders []holder) (only *recovery.Source) {
	mayBeQuiet := func(h holder) bool { return h.standing == recovery.Forked && h.source != nil }
	if r.leftOut != nil || slices.ContainsFunc(holders, func(h holder) bool { return h.isApart() && !mayBeQuiet(h) }) {
		return nil
	}
	spoken := map[*recovery.Source]recovery.Spoken{}
	for _, source := range furthestFirst(r.Sources) {
		if _, err := r.rebuildAlone(ctx, source); err != nil {
			continue
		}
		spoken[source] = r.rebuilt.LastSpoken()
		if only == nil || spoken[source].Height() > spoken[only].Height() {
			only = source
		}
	}
	if only == nil {
		return nil
	}
	holders, err := r.rebuildAlone(ctx, only)
	if err != nil {
		return nil
	}
	comparison := r.rebuilt.Compare(r.shownHandovers(), r.superseded())
	for _, h := range holders {
		if last, isKnown := spoken[h.source]; h.isApart() && (!isKnown || !mayBeQuiet(h) || !comparison.Has(ctx, last)) {
			return nil
		}
	}
	return only
}

// keepHistoryOfCut looks for the history that the signers of a cut have chosen. If it finds none, the cut will not match.
func (r *recoverer) keepHistoryOfCut(ctx context.Context) error {
	all := *r
	for _, source := range furthestFirst(all.Sources) {
		isKept := r.keepHistoryOf(ctx, source) == nil && r.rebuildFrom(ctx, r.config, r.Sources) == nil
		if isKept && r.rebuilt.MatchCut(r.Draft.Header) == nil {
			return nil
		}
		all.rebuilt = r.rebuilt
		*r = all
	}
	return r.rebuildFrom(ctx, r.config, r.Sources)
}

func furthestFirst(sources []*recovery.Source) []*recovery.Source {
	return slices.SortedStableFunc(slices.Values(sources), func(a, b *recovery.Source) int { return b.Shown.Compare(a.Shown) })
}

// keepHistoryOf leaves out all that is not proved to lie on a source's history. It changes no list in place.
func (r *recoverer) keepHistoryOf(ctx context.Context, named *recovery.Source) error {
	holders, err := r.rebuildAlone(ctx, named)
	if err != nil {
		return err
	}
	r.leftOut = map[*recovery.Source]bool{}
	// A cut that is left out no longer gives up the blocks after it, so those are compared again.
	for ; slices.ContainsFunc(holders, holder.isApart); holders = r.compare(ctx) {
		r.noteParting(ctx, holders)
		r.leaveOut(ctx, holders)
	}
	return context.Cause(ctx)
}

func (r *recoverer) leaveOut(ctx context.Context, holders []holder) {
	apart, names := map[*wire.Certificate]bool{}, map[string]bool{}
	for _, h := range holders {
		if !h.isApart() {
			continue
		}
		if h.source != nil {
			r.leftOut[h.source] = true
		}
		names[h.name] = true
		if !slices.Contains(r.LeftOut, h.name) {
			r.LeftOut = append(r.LeftOut, h.name)
		}
		if h.standing.NeedsCut() && !slices.Contains(r.forks, h.name) {
			r.forks = append(r.forks, h.name)
		}
	}
	comparison := r.rebuilt.Compare(r.shownHandovers(), r.superseded())
	for _, h := range holders {
		if h.source == nil && names[h.name] && h.standing != recovery.Shared { // What is ahead may follow what is apart.
			apart[h.certificate], r.handovers = true, append(r.handovers, h.certificate)
		}
	}
	// The next cut still follows another history's handovers, since members may have, but no cut that has kept other blocks.
	r.handovers = slices.DeleteFunc(slices.Clone(r.handovers), func(handover *wire.Certificate) bool {
		return cut.Of(&wire.Succession{Handovers: []*wire.Certificate{handover}}) != nil &&
			comparison.Certificate(ctx, handover).IsApart()
	})
	isApart := func(shown Evidence) bool { return apart[shown.Certificate] }
	r.Sources = slices.DeleteFunc(slices.Clone(r.Sources), func(s *recovery.Source) bool { return r.leftOut[s] })
	r.Evidence, r.noted = slices.DeleteFunc(slices.Clone(r.Evidence), isApart), slices.DeleteFunc(slices.Clone(r.noted), isApart)
	r.config.Evidence = slices.DeleteFunc(slices.Clone(r.config.Evidence), func(shown *wire.Certificate) bool {
		return apart[shown] || comparison.Certificate(ctx, shown).IsApart()
	})
}

// listHistories rebuilds one source after another, until each that can be rebuilt lies on some history in the list. What has been
// rebuilt from all of them together may be a mixture, so its faults say nothing.
func (r *recoverer) listHistories(ctx context.Context, holders []holder) error {
	defer func() { r.Faults, r.States = r.unread, nil }()
	listed := map[string]bool{}
	for _, source := range furthestFirst(r.Sources) {
		if listed[source.Name] {
			continue
		}
		found, err := r.rebuildAlone(ctx, source)
		if err != nil { // No sound checkpoint leads to its blocks.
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

// namesOn leaves out a file of receipts unless all of them lie on the history.
func namesOn(holders []holder) (names []string) {
	passed := map[string]bool{}
	for _, h := range holders {
		passed[h.name] = passed[h.name] || h.standing != recovery.Shared
	}
	for _, h := range holders {
		if !passed[h.name] {
			names, passed[h.name] = append(names, h.name), true
		}
	}
	return names
}
