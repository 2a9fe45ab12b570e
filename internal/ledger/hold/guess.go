package hold

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/internal/ledger/tree"
)

// A waiting writer may have a forecast of what it will leave in the record. A reader behind it may take that as its guess, and go
// on. The reader's wait stays in line like any other, though no segment waits for it. Only format 7 does that.

// Outlook returns the record that a new waiter will find, if every writer before it does as is forecast. It is nil if that is not
// known.
func (t *Table) Outlook(w *Waiter) Value {
	e := w.entry
	if w.Owner.Private || !e.committed.IsRecord() || e.shared == 0 || e.exclusive+e.reserved > 0 {
		return nil
	}
	var before *Waiter
	if writers := *e.lines.lineOf(&Waiter{Mode: Exclusive}); writers != nil {
		writers.DescendLessOrEqual(w, func(other *Waiter) bool {
			if other.Owner != w.Owner {
				before = other
			}
			return before == nil
		})
	}
	switch {
	case before != nil:
		return before.Forecast
	case w.Mode == Exclusive:
		t.count(scannedWork)
		return t.store.Get(e.Key)
	}
	return nil
}

// Guess turns a new wait for a shared lock into a guess, and returns that. It is nil if the wait must stay as it is.
func (t *Table) Guess(w *Waiter, at tree.Position) Value {
	guess := t.Outlook(w)
	if guess != nil {
		w.line().Delete(w)
		w.guess, w.started = guess, at.Started
		w.line().ReplaceOrInsert(w)
	}
	return guess
}

// IsGuess reports whether the waiter's segment has gone on without the lock.
func (w *Waiter) IsGuess() bool { return w.guess != nil }

// Guesses reports whether the tree has a guess that has not been confirmed.
func (o *Owner) Guesses() bool { return slices.ContainsFunc(o.waiters, (*Waiter).IsGuess) }

// Guessed returns the tree's unconfirmed guess of a record, or nil.
func (o *Owner) Guessed(key string) Value {
	for _, w := range o.waiters {
		if w.IsGuess() && w.Key() == key {
			return w.guess
		}
	}
	return nil
}

// Confirm gives a guess that Next has returned its lock, and reports whether it was right.
func (t *Table) Confirm(w *Waiter) bool {
	if w.Owner.Has(w.target) && w.Owner.find(w.target).modes != Shared {
		return false // Another branch has got in first, and the order of the two has not been checked.
	}
	found, _ := t.Read(w.Owner, tree.Position{Step: tree.Step{Path: w.Path, Started: w.started}}, w.Key(), Shared)
	return bytes.Equal(found, w.guess)
}
