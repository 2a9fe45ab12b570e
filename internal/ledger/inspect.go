package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Inspect sums up what the ledger has in flight.
func (l *Ledger) Inspect() *wire.Inspection {
	l.sealAll()
	c := l.charter
	inspection := &wire.Inspection{
		Ledger: l.name, Height: l.chain.Height, TimeMs: l.clock.TimeMs, StateDigest: l.chain.StateDigest,
		Validators: c.Validators, Rotation: c.Rotation, NextProposal: c.Enacted, Limits: c.Limits, Contracts: c.Contracts,
		Undecided: uint32(l.undecided()), Unacknowledged: uint32(l.unapplied.Len()), Queued: uint32(l.meter.queued), Members: c.Members,
		Observers: c.Observers, Sites: c.Sites, HeldTimers: c.HeldTimers, Era: l.era().name(),
	}
	inspection.Cut, inspection.Ports = l.inspectCut(), porting{l.state}.statuses()
	highest := l.highestVersions()
	inspection.SkippedVersions = c.SkippedVersions
	for _, name := range slices.Sorted(maps.Keys(highest)) {
		inspection.HighestVersions = append(inspection.HighestVersions, &wire.ContractVersion{Name: name, Version: highest[name]})
		if l.isUnlocated(name) {
			inspection.UnlocatedRawIds = append(inspection.UnlocatedRawIds, name)
		}
	}
	for _, p := range l.peers {
		doubted, unheard := l.inspectDoubts(p)
		state := &wire.PeerState{
			Ledger: p.Peer(), Epoch: p.Validators.Epoch, Suspected: p.Suspected && !l.excused(p), RoundTripMs: p.RoundTripMs,
			Sent: p.Sent, Acknowledged: p.Acknowledged(), Received: p.Received, BacklogBytes: uint64(p.Backlog()),
			Expelled: p.Expelled, WaitsUntilMs: l.waitsUntil(p), LastRoundTripMs: p.LastRoundTripMs, Format: p.Format,
			Cuts: p.Cuts, Cut: p.Cut, Levelling: p.Restart != nil && !p.isStranger(), Doubted: doubted, Unheard: unheard,
			MayBeStranger: l.mayBeStranger(p), HeardBefore: l.has(rule.StrangersExcused) && p.heardBefore(),
			Unvouched: !p.Expelled && l.unvouched(p), Untold: l.lossesWith(p).isUntold(), Claims: p.Telling.GetClaims(),
		}
		if l.levellingWith(p).isHeldBack() || p.Unreadable != 0 { // Neither its clocks nor its links are to blame.
			state.WaitsUntilMs, state.Suspected = 0, false
		}
		inspection.Peers = append(inspection.Peers, state)
	}
	if l.has(rule.EnactedFormats) { // Validators of both releases must give the same charter.
		inspection.Format = l.version
	}
	roots := map[string]*wire.RootHolds{}
	l.eachPresence(func(p *presence) {
		if !holding(p) {
			return
		}
		root := roots[p.Tree.Root]
		if root == nil {
			root = &wire.RootHolds{Root: p.Tree.Root, All: &wire.HoldCounts{}, Old: &wire.HoldCounts{}}
			roots[root.Root] = root
		}
		add := func(kind hold.Kind, age int64) {
			root.OldestMs = max(root.OldestMs, age)
			count(root.All, kind)
			if age > limits.OldHoldMs {
				count(root.Old, kind)
			}
		}
		for _, h := range p.owner.Holds() {
			add(h.Kind(), l.holdAge(p, h.SinceMs))
		}
		for _, outside := range (porting{l.state}).holdsOutside(p) {
			if !outside.Queued {
				add(hold.Reservation, outside.AgeMs)
			}
		}
	})
	for _, name := range slices.Sorted(maps.Keys(roots)) {
		inspection.Roots = append(inspection.Roots, roots[name])
	}
	return inspection
}

// holdAge gives a hold its tree's age here if the time has been set back since that came, which spoils the hold's own date.
func (l *shared) holdAge(p *presence, sinceMs int64) int64 {
	age, present := l.clock.TimeMs-sinceMs, l.clock.ActiveMs-p.JoinedMs
	if age < 0 || present > l.clock.TimeMs-l.clock.SetBackMs {
		return max(age, present)
	}
	return age
}

func holding(p *presence) bool {
	return !p.Tree.DryRun && len(p.owner.Holds())+len(p.owner.Waiters())+len(p.Asks) > 0
}

func count(counts *wire.HoldCounts, kind hold.Kind) {
	switch kind {
	case hold.Insert:
		counts.Inserts++
	case hold.Reservation:
		counts.Reservations++
	default:
		counts.Locks++
	}
}

// Grants lists all that the ledger allows, in the words that its operators would confirm after a cut.
func (l *cuts) Grants() []string {
	names := l.namedGrants()
	for _, g := range l.grants() {
		names = append(names, g.name)
	}
	return names
}

// Holds lists the holds on a key, and the waits for it, of the trees of a root. An empty key or root stands for any. A tree
// that can be settled is listed even if it holds nothing, with no key.
func (l *Ledger) Holds(key, root string) []*wire.HoldDetail {
	return l.holdsOf(func(p *presence) bool {
		return (holding(p) || l.maySettle(p)) && (root == "" || p.Tree.Root == root)
	}, func(detail *wire.HoldDetail) bool { return key == "" || detail.Key == key })
}

// Follow lists what the unfinished calls with an id hold and wait for here, and then the other trees' holds on the keys that they
// wait for. A call that holds nothing is listed with no key, and so is a commit that a participant has not acknowledged.
func (l *Ledger) Follow(id string) []*wire.HoldDetail {
	details := l.holdsOf(func(p *presence) bool { return p.Tree.Id == id }, func(*wire.HoldDetail) bool { return true })
	details = slices.Concat(details, l.unacknowledged(id), porting{l.state}.endingsOf(id))
	wanted := map[string]bool{}
	for _, detail := range details {
		if detail.Queued {
			wanted[detail.Key] = true
		}
	}
	if len(wanted) == 0 {
		return details
	}
	return append(details, l.holdsOf(func(p *presence) bool { return holding(p) && p.Tree.Id != id },
		func(detail *wire.HoldDetail) bool { return wanted[detail.Key] && !detail.Queued })...)
}

// unacknowledged lists the commits with an id that some participant is not yet known to have applied. The root no longer has
// their co-signers or their age at hand.
func (l *Ledger) unacknowledged(id string) (details []*wire.HoldDetail) {
	for c := range l.unapplied.Values() {
		if c.Id != id {
			continue
		}
		var awaited []string
		for i, holder := range c.Holders {
			if c.Sequences[i] != 0 {
				awaited = append(awaited, holder)
			}
		}
		details = append(details, &wire.HoldDetail{
			Root: l.name, Serial: c.Serial, Signers: []string{c.Submitter}, Id: id, Mode: "none",
			WaitingFor: strings.Join(awaited, " and ") + " to acknowledge its commit",
		})
	}
	slices.SortFunc(details, func(a, b *wire.HoldDetail) int { return cmp.Compare(a.Signers[0], b.Signers[0]) })
	return details
}

// holdsOf lists the chosen holds and waits of the chosen trees, the oldest tree first.
func (l *Ledger) holdsOf(chosen func(*presence) bool, shown func(*wire.HoldDetail) bool) []*wire.HoldDetail {
	var details []*wire.HoldDetail
	var listed []*presence
	l.eachPresence(func(p *presence) {
		if chosen(p) {
			listed = append(listed, p)
		}
	})
	slices.SortStableFunc(listed, func(a, b *presence) int {
		return cmp.Or(cmp.Compare(a.JoinedMs, b.JoinedMs), cmp.Compare(a.Tree.Priority, b.Tree.Priority))
	})
	for _, p := range listed {
		outside := porting{l.state}.holdsOutside(p)
		signers, awaited := slices.Clone(p.Tree.Signers), waitingFor(p, outside) // All the tree's details share these.
		add := func(detail *wire.HoldDetail) {
			if shown(detail) {
				detail.Root, detail.Signers, detail.Id = p.Tree.Root, signers, p.Tree.Id
				detail.Serial, detail.WaitingFor = p.Tree.Serial, awaited
				details = append(details, detail)
			}
		}
		if p.Tree.DryRun || len(p.owner.Holds())+len(p.owner.Waiters())+len(outside) == 0 {
			add(&wire.HoldDetail{Mode: "none", AgeMs: l.clock.ActiveMs - p.JoinedMs})
			continue
		}
		for _, h := range p.owner.Holds() {
			add(&wire.HoldDetail{Key: h.Key(), Mode: h.Kind().String(), Amount: h.Net(), AgeMs: l.holdAge(p, h.SinceMs)})
		}
		for _, w := range p.owner.Waiters() {
			waited := l.clock.ActiveMs - w.SinceMs
			add(&wire.HoldDetail{Key: w.Key(), Mode: w.Kind().String(), Amount: w.Amount, AgeMs: waited, Queued: true})
		}
		for _, detail := range outside {
			add(detail)
		}
	}
	return details
}

func waitingFor(p *presence, outside []*wire.HoldDetail) string {
	var awaited []string
	for _, detail := range outside {
		if detail.Queued {
			awaited = append(awaited, "the outside system to answer the try "+detail.Key)
		}
	}
	for _, w := range p.owner.Waiters() {
		awaited = append(awaited, "a hold on "+w.Key())
	}
	for _, s := range p.segments {
		if s.Queued {
			awaited = append(awaited, "a block with room to run "+s.Call.Method)
		}
		for i, child := range s.Children {
			if s.Outstanding>>i&1 == 1 {
				awaited = append(awaited, "the result of "+child.Method)
			}
		}
	}
	switch {
	case len(awaited) > 0:
		return listAwaited(awaited)
	case p.Attempt.GetReturned():
		return "the votes of its participants"
	case p.isRoot():
		return "the result of its last call"
	case p.Fenced:
		return "a settlement, since it is fenced"
	}
	return "the decision of " + p.Tree.Root
}
