package hold

import "slices"

// Awaited returns the younger trees on whose end a waiter for funds depends. Only the oldest of a balance's waiters is told,
// since its age will do for them all.
func (t *Table) Awaited(w *Waiter) (younger []*Owner) {
	if oldest, _ := w.entry.lines.funds.Min(); oldest != w {
		return nil
	}
	t.count(len(w.entry.holders))
	for _, h := range w.entry.holders {
		if h.high != h.low && h.owner.Compare(w.Owner.Age) > 0 {
			younger = append(younger, h.owner)
		}
	}
	t.count(blockerWork * len(younger))
	slices.SortFunc(younger, func(a, b *Owner) int { return a.Compare(b.Age) })
	return younger
}

// SetPriority changes a tree's age, and its place in every queue.
func (t *Table) SetPriority(owner *Owner, priority int64) {
	t.waiting.Delete(owner)
	for _, w := range owner.waiters {
		w.entry.leave(w)
	}
	owner.Priority = priority
	for _, w := range owner.waiters {
		t.count(blockerWork)
		t.waiting.ReplaceOrInsert(owner)
		t.join(w.entry, w)
		t.changed(w.entry)
	}
}
