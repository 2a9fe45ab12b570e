package hold

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/google/btree"
)

// lines has the waiters for one entry. There is a line for each mode, and one for funds. Each is ordered by age, so that
// joining one, leaving it and asking who is first all take logarithmic time however long it is.
type lines struct {
	byMode  [3]*line
	funds   *line
	waiters int
}

type line = btree.BTreeG[*Waiter]

func (w *Waiter) compare(other *Waiter) int {
	return cmp.Or(w.Owner.Compare(other.Owner.Age), cmp.Compare(w.Path, other.Path), len(other.guess)-len(w.guess))
}

func (w *Waiter) line() *line { return *w.entry.lines.lineOf(w) }

func (ls *lines) lineOf(w *Waiter) **line {
	if w.ForFunds {
		return &ls.funds
	}
	return &ls.byMode[bits.TrailingZeros8(uint8(w.Mode))]
}

func (t *Table) join(e *entry, w *Waiter) {
	if e.lines == nil {
		e.lines = new(lines)
	}
	place := e.lines.lineOf(w)
	if *place == nil {
		*place = btree.NewWithFreeListG(degree, func(a, b *Waiter) bool { return a.compare(b) < 0 }, t.spareNodes)
	}
	(*place).ReplaceOrInsert(w)
	e.lines.waiters++
}

func (e *entry) leave(w *Waiter) {
	place := e.lines.lineOf(w)
	(*place).Delete(w)
	if (*place).Len() == 0 {
		(*place).Clear(true)
		*place = nil
	}
	e.lines.waiters--
	if e.lines.waiters == 0 {
		e.lines = nil
	}
}

// hasOlder reports whether a tree that is older than the owner waits in one of these modes.
func (ls *lines) hasOlder(owner *Owner, modes Mode) bool {
	for i, each := range ls.byMode {
		if each != nil && modes&(1<<i) != 0 {
			if first, _ := each.Min(); first.Owner.Compare(owner.Age) < 0 {
				return true
			}
		}
	}
	return false
}

// all returns the waiters for funds, and then the others. Each part is in order of age.
func (ls *lines) all() []*Waiter {
	all := make([]*Waiter, 0, ls.waiters)
	take := func(each *line) {
		if each != nil {
			each.Ascend(func(w *Waiter) bool { all = append(all, w); return true })
		}
	}
	take(ls.funds)
	forFunds := len(all)
	for _, each := range ls.byMode {
		take(each)
	}
	slices.SortFunc(all[forFunds:], (*Waiter).compare)
	return all
}

// foremost returns, in order of age, the first of each mode's line, and the first in it that belongs to the entry's only
// holder, if it has just one.
func (e *entry) foremost() (foremost []*Waiter) {
	for _, each := range e.lines.byMode {
		if each == nil {
			continue
		}
		first, _ := each.Min()
		foremost = append(foremost, first)
		if len(e.holders) == 1 && e.holders[0].owner != first.Owner {
			holder := e.holders[0].owner
			each.AscendGreaterOrEqual(&Waiter{Owner: holder}, func(w *Waiter) bool {
				if w.Owner == holder {
					foremost = append(foremost, w)
				}
				return false
			})
		}
	}
	slices.SortFunc(foremost, (*Waiter).compare)
	return foremost
}

// LastBehind returns the last of each line for a waiter's key, if that is younger and could not share the lock.
func (w *Waiter) LastBehind() (behind []*Waiter) {
	for i, each := range w.entry.lines.byMode {
		if each != nil && w.Mode.conflicts()&(1<<i) != 0 {
			if last, _ := each.Max(); last.Owner.Compare(w.Owner.Age) > 0 {
				behind = append(behind, last)
			}
		}
	}
	return behind
}

// youngestLookedAt bounds the search for those who wait for other keys beneath one prefix, and so stand in no one line.
const youngestLookedAt = 64

// LastKeptBack returns the youngest waiters that a hold keeps back besides w, whatever they ask for.
func (t *Table) LastKeptBack(h *Hold, w *Waiter) (behind []*Waiter) {
	take := func(other *Waiter) {
		inTheWay := other.Owner != h.owner && h.entry.overlaps(other.target) && h.modes&other.Mode.conflicts() != 0
		if inTheWay && !other.Owner.Private && other.Owner.Compare(w.Owner.Age) > 0 {
			behind = append(behind, other)
		}
	}
	last, _ := w.line().Max()
	take(last)
	seen := 0
	t.waiting.Descend(func(owner *Owner) bool {
		for _, other := range owner.waiters {
			take(other)
		}
		seen += len(owner.waiters)
		return seen < youngestLookedAt
	})
	t.count(seen / touchesPerWork)
	return behind
}
