package serial

import (
	"cmp"
	"slices"
)

// Each commit has one place in the serial order, between its earliest time and the time at which it was saved, and its debits
// must all be covered there. A sweep through time gives each the first place that it could have had. It counts the credits of
// the commits that it has placed, and the debits of those that have been saved, so it never finds less in a balance than was
// truly there.
//
// Bounding each balance by itself is simpler, but then a ring of empty accounts can pay each other, each with the money of
// the last.

// solvency is that sweep.
type solvency struct {
	// waiting has the commits that may have begun and are not covered, each under one balance that it lacks.
	waiting map[*Balance][]*Commit
}

// movement is a commit's change to a balance.
type movement struct {
	balance *Balance
	delta   Amount
}

// stage is how far the sweep has got with a commit.
type stage int8

const (
	unswept stage = iota
	begun
	placed
	spent
)

func (s *solvency) sweep(commits []*Commit, untilMs float64, overdrawn func(c *Commit, key string)) {
	var beginning, saved []*Commit
	for _, c := range commits {
		if c.Known && c.stage == unswept && c.EarliestMs < untilMs {
			beginning = append(beginning, c)
		}
		if c.Known && c.stage != spent && max(c.EarliestMs, c.SavedMs) < untilMs {
			saved = append(saved, c)
		}
	}
	slices.SortFunc(beginning, func(x, y *Commit) int { return cmp.Compare(x.EarliestMs, y.EarliestMs) })
	slices.SortFunc(saved, func(x, y *Commit) int { return cmp.Compare(x.SavedMs, y.SavedMs) })
	for _, c := range saved {
		for ; len(beginning) > 0 && beginning[0].EarliestMs <= max(c.EarliestMs, c.SavedMs); beginning = beginning[1:] {
			s.begin(beginning[0])
		}
		if lacked := c.lacks(); lacked != nil { // A commit that has found no place still lacks something.
			overdrawn(c, lacked.balance.key)
		}
		s.spend(c)
	}
	for _, c := range beginning {
		s.begin(c)
	}
}

// lacks returns a debit that is not covered now.
func (c *Commit) lacks() *movement {
	for i, m := range c.movements {
		if m.delta.Negative() && m.balance.most.Plus(m.delta).Negative() {
			return &c.movements[i]
		}
	}
	return nil
}

func (s *solvency) begin(c *Commit) {
	c.stage = begun
	s.place([]*Commit{c})
}

// place places the commits that are covered, and then those that their credits cover.
func (s *solvency) place(commits []*Commit) {
	for ; len(commits) > 0; commits = commits[1:] {
		c := commits[0]
		if c.stage != begun {
			continue
		}
		if lacked := c.lacks(); lacked != nil {
			s.waiting[lacked.balance] = append(s.waiting[lacked.balance], c)
		} else {
			commits = append(commits, s.credit(c)...)
		}
	}
}

// credit counts a commit's credits, and returns the commits that waited for those balances.
func (s *solvency) credit(c *Commit) (woken []*Commit) {
	c.stage = placed
	for _, m := range c.movements {
		if !m.delta.Negative() {
			m.balance.most = m.balance.most.Plus(m.delta)
			woken = append(woken, s.waiting[m.balance]...)
			delete(s.waiting, m.balance)
		}
	}
	return woken
}

// spend counts a commit's debits. If it has found no place, it gets one now, so that the fault is not blamed on those after it.
func (s *solvency) spend(c *Commit) {
	if c.stage == begun {
		s.place(s.credit(c))
	}
	c.stage = spent
	for _, m := range c.movements {
		if m.delta.Negative() {
			m.balance.most = m.balance.most.Plus(m.delta)
		}
	}
}
