package hold

import "harbourline.example/calltree/internal/protocol/rule"

// effort counts and bounds a table's work in one block, by the rules of the ledger's format.
type effort struct {
	// Work counts the holds that have been walked over, for the ledger's meter. It is the same on every validator.
	Work int
	// Allowance is how much of the block's work may still go on searching for waiters that can go on.
	Allowance int
	// Format is the ledger's.
	Format uint32
}

// paying reports whether the rules of format 3 apply, under which all the table's work is counted or bounded.
func (e *effort) paying() bool { return rule.WorkIsMetered.In(e.Format) }

// count adds work that format 2 did not count.
func (e *effort) count(work int) {
	if e.paying() {
		e.Work += work
	}
}

func (e *effort) maySearch() bool { return e.Allowance > 0 || !e.paying() }

// spend takes from the allowance the work that has been done since the count was at a number.
func (e *effort) spend(since int) { e.Allowance -= e.Work - since }
