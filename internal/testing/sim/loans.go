package sim

import (
	"cmp"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A tree may borrow an age only in a block in which the lender waits for funds that it has reserved, and only once it has been on
// that ledger for half a second, or for half of its time. It gets just the age of the oldest such waiter.

// lender is a tree that may have waited for funds during a block.
type lender struct {
	*attempt
	key string
	// age is the lowest priority that it may have had.
	age int64
}

// checkLoans notes what each tree may have borrowed in a block, and demands that it has borrowed no more. A faulty ledger may
// lend any age.
func (n *node) checkLoans() {
	w := n.world
	if w.faulty || !w.quiet() || !rule.AgesLent.In(n.View().Format) {
		return
	}
	saved := n.saved()
	seen := slices.Concat(n.presences, saved.Presences)
	for _, l := range n.lenders(seen) {
		reserves := func(done answered) bool {
			return done.operation == add && done.node == n && contractName+"/"+done.key == l.key
		}
		for _, p := range seen {
			if a := w.attemptIn(p); a != nil && a != l.attempt && isSlow(p, saved.Clock) && slices.ContainsFunc(a.history, reserves) {
				a.mayBorrow = oldest(a.mayBorrow, oldest(l.mayBorrow, l.age)-1)
			}
		}
	}
	for _, p := range saved.Presences {
		lent := oldest(p.LentPriority, cmp.Or(p.AskedPriority, p.LentPriority))
		if a := w.attemptIn(p); lent != 0 && (a == nil || a.mayBorrow == 0 || lent < a.mayBorrow) {
			w.violate(Seniority, "%v has an age on %s that no waiter could lend it", a, n.Name)
		}
	}
	n.earlier, n.presences = n.presences, saved.Presences
}

func (n *node) saved() *ledgerpb.Saved {
	saved := new(ledgerpb.Saved)
	must(saved.UnmarshalVT(n.Save()))
	return saved
}

// oldest returns the lower of two priorities. The first may be missing.
func oldest(lent, other int64) int64 { return min(cmp.Or(lent, other), other) }

// attemptIn returns nil for a tree whose first method has yet to run.
func (w *world) attemptIn(p *ledgerpb.Presence) *attempt {
	if c := w.byID[p.Tree.Id]; c != nil {
		return c.attemptAt(p.Tree.StartedMs)
	}
	return nil
}

// lenders returns, oldest first, the trees that waited for funds before or after a block, or that balked within it.
func (n *node) lenders(seen []*ledgerpb.Presence) []lender {
	found := slices.Clone(n.balked)
	for _, p := range seen {
		for _, wait := range p.Waits {
			if wait.ForFunds && !p.Tree.DryRun {
				found = append(found, lender{n.world.attemptIn(p), wait.Key, oldest(p.LentPriority, p.Tree.Priority)})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b lender) int { return cmp.Compare(a.age, b.age) })
	return found
}

func isSlow(p *ledgerpb.Presence, clock *ledgerpb.Clock) bool {
	here := clock.ActiveMs - p.JoinedMs
	used := int64(p.ElapsedMs) + here
	if p.Attempt != nil {
		used = clock.TimeMs - p.Tree.StartedMs
	}
	return here >= limits.LendAfterMs || here > p.Tree.LeaseEnd-limits.LeaseGraceMs-p.Tree.StartedMs-used
}

// hasBorrowed reports whether a call's tree may be using an age from some time or earlier. One that has ended still waits, on the
// ledgers that have not heard.
func (w *world) hasBorrowed(c *call, sinceMs int64) bool {
	return slices.ContainsFunc(c.attempts, func(a *attempt) bool {
		return a.mayBorrow != 0 && a.mayBorrow/priorityUnit <= sinceMs && (!a.decided || w.nowMs-a.endedMs < 2*w.worstDelayMs())
	})
}

// priorityUnit is how many priorities a millisecond has.
const priorityUnit = 1000
