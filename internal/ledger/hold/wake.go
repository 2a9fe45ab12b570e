package hold

// When a holder or a waiter leaves, the table looks for waiters that can now go on. That happens outside any job, so nobody
// pays for it, and it must not grow with the number of waiters.
//
// For a plain lock on a key it need not. Whatever keeps back the first of a mode's line keeps back the rest of that line
// too, except for the tree that is itself the key's only holder. So a glance at those few waiters is enough.
//
// Waiters for funds, and waiters that meet a prefix, have no such order, and are searched one by one. A block has an
// allowance for these searches. Once it is spent the table only glances, and any waiter that it overlooks is found by
// Recheck at the ledger's next sweep. A flood of waiters can therefore delay such waiters by one sweep, and can do nothing
// to plain locks. Searching all of a key's waiters at every change is simpler, and costs their square.

// judgingWork is what it counts for to list one waiter, or to judge it.
const judgingWork = 2

// wakeState is what the table has yet to look at. It is empty between blocks.
type wakeState struct {
	// stirred has the entries whose waiters may be able to go on.
	stirred []*entry
	// candidates are those of one entry, and searching says that they are more than a glance takes in.
	candidates []*Waiter
	searching  bool
	// due are waiters that are known to be able to go on, unless something has come between.
	due []*Waiter
}

// changed notes that a holder or a waiter has left an entry.
func (t *Table) changed(e *entry) {
	if e.unused() {
		t.remove(e)
	}
	t.index(e)
	t.stir(e)
	if t.paying() && (t.waiting.Len() == 0 || !t.maySearch()) {
		return
	}
	since := t.Work
	for other := range t.neighbours(e) {
		t.stir(other)
	}
	t.spend(since)
}

func (t *Table) stir(e *entry) {
	if !e.stirred && e.lines != nil {
		e.stirred = true
		t.stirred = append(t.stirred, e)
	}
}

// opened wakes every waiter for a key that has just become a balance. They asked to lock a key that did not exist, and may
// now need only a reservation or nothing. A balance is never deleted, so this happens once.
func (t *Table) opened(e *entry) {
	if e.lines != nil && t.paying() {
		for _, w := range e.lines.all() {
			w.outdated = true
			t.due = append(t.due, w)
		}
	}
}

// Recheck reports whether a waiter can go on though it has not been woken. If so, Next will return it.
func (t *Table) Recheck(w *Waiter) bool {
	free := t.paying() && t.free(w)
	if free {
		t.due = append(t.due, w)
	}
	return free
}

// free reports whether a waiter's request would now get another verdict.
func (t *Table) free(w *Waiter) bool {
	if w.entry == nil || w.outdated {
		return w.entry != nil
	}
	t.count(judgingWork)
	verdict := t.judge(w.Owner, w.entry, w.Owner.find(w.entry.Target), w.Mode, w.Amount)
	return w.ForFunds && verdict != Uncertain || !w.ForFunds && verdict != Queued
}

// IsQuiet reports whether Next has nothing to look at.
func (t *Table) IsQuiet() bool { return len(t.due)+len(t.candidates)+len(t.stirred) == 0 }

// Next ends and returns a wait whose request would now get another verdict, or nil if there is none. Before the
// caller does anything else with the table, it must repeat that request or call Keep.
func (t *Table) Next() *Waiter {
	for !t.IsQuiet() {
		var w *Waiter
		switch {
		case len(t.due) > 0:
			w, t.due = t.due[0], t.due[1:]
			if !t.free(w) {
				continue
			}
		case len(t.candidates) > 0:
			w = t.nextCandidate()
			if w == nil {
				continue
			}
		default:
			t.nextEntry()
			continue
		}
		t.dequeue(w)
		return w
	}
	return nil
}

func (t *Table) nextEntry() {
	e, since := t.stirred[0], t.Work
	t.stirred, e.stirred = t.stirred[1:], false
	if e.lines == nil {
		return
	}
	t.searching = t.maySearch() && (!t.paying() || e.Prefix || e.lines.funds != nil || t.underPrefix(e))
	if t.searching {
		t.candidates = e.lines.all()
		t.count(judgingWork * len(t.candidates))
	} else if !e.Prefix {
		t.candidates = e.foremost()
	}
	t.spend(since)
}

// nextCandidate returns the next candidate if it can go on.
func (t *Table) nextCandidate() *Waiter {
	w := t.candidates[0]
	t.candidates = t.candidates[1:]
	if w.entry == nil {
		return nil
	}
	if t.searching {
		if !t.maySearch() {
			t.candidates = nil
			t.stir(w.entry) // It still gets a glance.
			return nil
		}
		defer t.spend(t.Work)
	}
	if !t.free(w) {
		return nil
	}
	return w
}
