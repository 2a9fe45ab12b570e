package hold

import (
	"cmp"
	"slices"
)

// Waiter is one segment's wait for a hold.
type Waiter struct {
	Owner  *Owner
	Path   string
	Mode   Mode
	Amount int64
	// ForFunds is set if no tree is in the way, but the amount depends on how others end.
	ForFunds bool
	SinceMs  int64

	target Target
	entry  *entry // nil once the wait is over
}

// Key is the key or prefix that is wanted.
func (w *Waiter) Key() string { return w.target.Key }

// Kind is the kind of hold that is wanted.
func (w *Waiter) Kind() Kind { return w.entry.kind(w.Mode) }

func (w *Waiter) line() *[]*Waiter {
	if w.ForFunds {
		return &w.entry.uncertain
	}
	return &w.entry.queue
}

func (w *Waiter) place() int {
	place, _ := slices.BinarySearchFunc(*w.line(), w, func(a, b *Waiter) int {
		return cmp.Or(a.Owner.Compare(b.Owner.Age), cmp.Compare(a.Path, b.Path))
	})
	return place
}

func (t *Table) enqueue(e *entry, w *Waiter) {
	w.target, w.entry = e.Target, e
	w.Owner.waiters = append(w.Owner.waiters, w)
	if t.waiting.ReplaceOrInsert(w.Owner); w.Owner.Private {
		return
	}
	if e.unused() {
		t.entries(e.Target)[e.Key] = e
	}
	*w.line() = slices.Insert(*w.line(), w.place(), w)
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
	e, line := w.entry, w.line()
	if place := w.place(); place == 0 {
		(*line)[0] = nil
		*line = (*line)[1:]
	} else {
		*line = slices.Delete(*line, place, place+1)
	}
	w.entry = nil
	t.changed(e)
}

// Waiting returns the trees that wait for a hold, oldest first.
func (t *Table) Waiting() (owners []*Owner) {
	t.waiting.Ascend(func(owner *Owner) bool {
		owners = append(owners, owner)
		return true
	})
	return owners
}

// Cancel ends a tree's waits.
func (t *Table) Cancel(owner *Owner) {
	for len(owner.waiters) > 0 {
		t.dequeue(owner.waiters[0])
	}
}

// changed notes that a holder or a waiter has left an entry.
func (t *Table) changed(e *entry) {
	if e.unused() {
		delete(t.entries(e.Target), e.Key)
		t.spareEntries.Retire(e)
	}
	t.index(e)
	t.stir(e)
	for other := range t.neighbours(e) {
		t.stir(other)
	}
}

func (t *Table) stir(e *entry) {
	if !e.stirred && len(e.queue)+len(e.uncertain) > 0 {
		e.stirred = true
		t.stirred = append(t.stirred, e)
	}
}

// Next ends and returns a wait whose request would now get another verdict, or nil if there is none. Before the
// caller does anything else with the table, it must repeat that request or call Keep.
func (t *Table) Next() *Waiter {
	for len(t.candidates)+len(t.stirred) > 0 {
		if len(t.candidates) == 0 {
			e := t.stirred[0]
			t.stirred, e.stirred = t.stirred[1:], false
			t.candidates = slices.Concat(e.uncertain, e.queue)
			continue
		}
		w := t.candidates[0]
		t.candidates = t.candidates[1:]
		if w.entry == nil {
			continue
		}
		verdict := t.judge(w.Owner, w.entry, w.Owner.find(w.entry.Target), w.Mode, w.Amount)
		if w.ForFunds && verdict != Uncertain || !w.ForFunds && verdict != Queued {
			t.dequeue(w)
			return w
		}
	}
	return nil
}

// Keep gives a waiter its lock ahead of its request, so that it keeps its turn though its segment cannot run yet.
func (t *Table) Keep(w *Waiter) {
	e, own := t.find(w.Owner, w.target)
	if w.ForFunds || w.Mode == Exclusive && e.committed.IsBalance() || t.capped(w.Owner, e, own, w.Mode) {
		return
	}
	if own == nil {
		own = t.attach(w.Owner, e, t.TimeMs)
	}
	t.setModes(own, own.modes|w.Mode)
}

// InTheWayOf returns the first hold by which a blocker keeps a waiter back.
func (o *Owner) InTheWayOf(w *Waiter) *Hold {
	return o.holds[slices.IndexFunc(o.holds, func(h *Hold) bool {
		return h.entry.overlaps(w.entry.Target) && h.modes&w.Mode.conflicts() != 0
	})]
}

// blockerWork is what sorting and judging one blocker counts for.
const blockerWork = 8

// Blockers returns the trees whose holds keep a waiter back, oldest first.
func (t *Table) Blockers(w *Waiter) []*Owner {
	var blockers []*Owner
	for _, e := range append(slices.Collect(t.neighbours(w.entry)), w.entry) {
		if e.othersModes(w.Owner.find(e.Target))&w.Mode.conflicts() == 0 {
			continue
		}
		t.Work += blockerWork * len(e.holders)
		for _, h := range e.holders {
			if h.owner != w.Owner && h.modes&w.Mode.conflicts() != 0 {
				blockers = append(blockers, h.owner)
			}
		}
	}
	slices.SortFunc(blockers, func(a, b *Owner) int { return a.Compare(b.Age) })
	return slices.Compact(blockers)
}
