package hold

import "slices"

// Waiter is one segment's wait for a hold.
type Waiter struct {
	Owner  *Owner
	Path   string
	Mode   Mode
	Amount int64
	// ForFunds is set if no tree is in the way, but the amount depends on how others end.
	ForFunds bool
	SinceMs  int64
	// Forecast is what a writer is expected to leave in the record, or nil.
	Forecast Value

	// guess is what a reader has gone on with, when it had started so many calls.
	guess   Value
	started int

	target Target
	entry  *entry // nil once the wait is over
	// outdated is set if the key has become a balance, so that the same operation would ask for another mode.
	outdated bool
}

// Key is the key or prefix that is wanted.
func (w *Waiter) Key() string { return w.target.Key }

// Kind is the kind of hold that is wanted.
func (w *Waiter) Kind() Kind { return w.entry.kind(w.Mode) }

func (t *Table) enqueue(e *entry, w *Waiter) {
	w.target, w.entry = e.Target, e
	w.Owner.waiters = append(w.Owner.waiters, w)
	t.waiting.ReplaceOrInsert(w.Owner)
	if w.Owner.Private {
		return
	}
	if e.unused() {
		t.insert(e)
	}
	t.join(e, w)
	t.index(e)
}

func (t *Table) dequeue(w *Waiter) {
	w.Owner.waiters = slices.DeleteFunc(w.Owner.waiters, func(other *Waiter) bool { return other == w })
	if len(w.Owner.waiters) == 0 {
		t.waiting.Delete(w.Owner)
	}
	if w.Owner.Private {
		return
	}
	e := w.entry
	e.leave(w)
	w.entry = nil
	t.changed(e)
}

// Waiting returns the trees that wait for a hold, oldest first.
func (t *Table) Waiting() (owners []*Owner) {
	t.waiting.Ascend(func(owner *Owner) bool {
		owners = append(owners, owner)
		return true
	})
	t.count(len(owners) / 2)
	return owners
}

// Cancel ends a tree's waits.
func (t *Table) Cancel(owner *Owner) {
	for len(owner.waiters) > 0 {
		t.dequeue(owner.waiters[0])
	}
}

// EndWait ends one of a tree's waits.
func (t *Table) EndWait(w *Waiter) { t.dequeue(w) }

// Keep gives a waiter its lock ahead of its request, so that it keeps its turn though its segment cannot run yet.
func (t *Table) Keep(w *Waiter) {
	e, own := t.find(w.Owner, w.target)
	if w.ForFunds || w.outdated || w.Mode == Exclusive && e.committed.IsBalance() || t.capped(w.Owner, e, own, w.Mode) {
		return
	}
	t.give(w.Owner, e, own, w.Mode)
}

// InTheWayOf returns the first hold by which a blocker keeps a waiter back.
func (t *Table) InTheWayOf(blocker *Owner, w *Waiter) *Hold {
	return blocker.holds[slices.IndexFunc(blocker.holds, func(h *Hold) bool {
		return h.entry.overlaps(w.entry.Target) && t.keepsBack(h, w)
	})]
}

// keepsBack is for another tree's hold on the waiter's target, or on one that overlaps that.
func (t *Table) keepsBack(h *Hold, w *Waiter) bool {
	return h.modes&w.Mode.conflicts() != 0 || h.owner.Root != w.Owner.Root && t.WaitsForTurn(w)
}

// blockerWork is what sorting and judging one blocker counts for.
const blockerWork = 8

// Blockers returns the trees whose holds keep a waiter back, oldest first.
func (t *Table) Blockers(w *Waiter) []*Owner {
	var blockers []*Owner
	for _, e := range append(slices.Collect(t.neighbours(w.entry)), w.entry) {
		if e.othersModes(w.Owner.find(e.Target))&w.Mode.conflicts() == 0 && (e != w.entry || !t.WaitsForTurn(w)) {
			continue
		}
		t.Work += blockerWork * len(e.holders)
		for _, h := range e.holders {
			if h.owner != w.Owner && t.keepsBack(h, w) {
				blockers = append(blockers, h.owner)
			}
		}
	}
	slices.SortFunc(blockers, func(a, b *Owner) int { return a.Compare(b.Age) })
	return slices.Compact(blockers)
}
