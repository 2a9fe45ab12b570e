// Package serial judges whether commits fit one serial order that follows real time and overdraws nothing, and says what a read
// could have seen of them. It knows no contract, and uses nothing of calltree.
//
// Its user adds commits to an Order, and tells each Record and Balance what they did. Narrow and Sweep then find what is wrong,
// and after them reads can be judged. That may be done once for a whole run, or in rounds that each end with Fold, so that memory
// follows only what is in flight.
package serial

import "slices"

// Order is the commits that have not been folded. The zero Order is empty.
type Order struct {
	commits  []*Commit
	solvency solvency
}

// Add takes one more commit.
func (o *Order) Add(c *Commit) { o.commits = append(o.commits, c) }

// Len counts the commits that are held.
func (o *Order) Len() int { return len(o.commits) }

// HorizonBehind is a moment such that every commit sent before it was saved before the given one.
func (o *Order) HorizonBehind(ms float64) float64 {
	horizon := ms
	for _, c := range o.commits {
		if c.SavedMs >= ms {
			horizon = min(horizon, c.SentMs)
		}
	}
	return horizon
}

// Narrow tightens the commits' times until they agree with the order that the commits must be in. It returns those
// that no serial order can place, leaving out any that it has returned before.
func (o *Order) Narrow() (misplaced []*Commit) {
	order := o.sorted()
	for _, c := range order {
		for _, next := range c.later {
			if next.EarliestMs < c.EarliestMs {
				next.EarliestMs, next.heldBy = c.EarliestMs, c
			}
		}
	}
	for _, c := range o.commits {
		if c.blockers > 0 {
			for _, next := range c.later {
				next.heldBy = c
			}
		}
		if !c.misplaced && (c.blockers > 0 || c.EarliestMs > c.SavedMs) {
			c.misplaced, misplaced = true, append(misplaced, c)
		}
	}
	for _, c := range slices.Backward(order) {
		for _, next := range c.later {
			c.SavedMs = min(c.SavedMs, next.SavedMs)
		}
		c.SavedMs = max(c.SavedMs, c.EarliestMs)
	}
	return misplaced
}

// sorted orders the commits topologically. Those on or behind a cycle are left out, with their blockers above zero.
func (o *Order) sorted() []*Commit {
	for _, c := range o.commits {
		c.blockers = 0
	}
	for _, c := range o.commits {
		for _, next := range c.later {
			next.blockers++
		}
	}
	order := make([]*Commit, 0, len(o.commits))
	for _, c := range o.commits {
		if c.blockers == 0 {
			order = append(order, c)
		}
	}
	for i := 0; i < len(order); i++ {
		for _, next := range order[i].later {
			next.blockers--
			if next.blockers == 0 && !next.folded {
				order = append(order, next)
			}
		}
	}
	return order
}

// Sweep goes on up to a moment before which all times are final, and reports the commits that spent what cannot have been there.
func (o *Order) Sweep(untilMs float64, overdrawn func(c *Commit, key string)) {
	if o.solvency.waiting == nil {
		o.solvency.waiting = map[*Balance][]*Commit{}
	}
	o.solvency.sweep(o.commits, untilMs, overdrawn)
}

// Fold takes out the commits that have been swept, and were over by this moment. Records and balances are folded after it.
func (o *Order) Fold(ms float64) {
	o.commits = slices.DeleteFunc(o.commits, func(c *Commit) bool {
		c.folded = c.stage == spent && max(c.SavedMs, c.AppliedMs) < ms
		if c.folded {
			c.later, c.heldBy, c.movements = nil, nil, nil
		}
		return c.folded
	})
}
