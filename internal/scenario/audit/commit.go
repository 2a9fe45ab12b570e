package audit

import "slices"

// commit is a call that committed.
type commit struct {
	*call
	times
	id      string
	result  string // canonical JSON
	claimed claims
	repaid  title // what a repayment found

	later    []*commit // those that must follow it in the serial order
	blockers int       // scratch for narrow

	movements []movement
	stage     stage

	replayed, misplaced, folded bool
}

// claims are the fields of a result that depend on when the call ran. A missing one is -1.
type claims struct {
	Version int64 `json:"version"`
	Edition int64 `json:"edition"`
	Tick    int64 `json:"tick"`
	Funds   int64 `json:"funds"`
}

// times bound when a commit can be seen. Nothing may see it before the earliest. Trees must see it once it is saved, and
// committed reads once it is applied.
type times struct{ sentMs, earliestMs, savedMs, appliedMs float64 }

// clock picks one of a commit's times.
type clock int

const (
	byEarliest clock = iota
	bySaved
	byApplied
	clocks
)

func (t *times) by(c clock) float64 { return [clocks]float64{t.earliestMs, t.savedMs, t.appliedMs}[c] }

// span is the time in which something looked at a key, and the clock by which a commit must be visible to it.
type span struct {
	startMs, endMs float64
	clock          clock
}

func (c *commit) during() span { return span{c.sentMs, c.savedMs, bySaved} }

func (c *commit) precedes(other *commit) { c.later = append(c.later, other) }

// fold reports whether the commit was over by this moment, and if so takes it out of the serial order.
func (c *commit) fold(ms float64) bool {
	c.folded = c.stage == spent && max(c.savedMs, c.appliedMs) < ms
	if c.folded {
		c.later, c.movements = nil, nil
	}
	return c.folded
}

// narrow tightens the commits' times until they agree with the order that the commits must be in. It returns those
// that no serial order can place, leaving out any that it has returned before.
func narrow(commits []*commit) []*commit {
	order := sorted(commits)
	for _, c := range order {
		for _, next := range c.later {
			next.earliestMs = max(next.earliestMs, c.earliestMs)
		}
	}
	var misplaced []*commit
	for _, c := range commits {
		if !c.misplaced && (c.blockers > 0 || c.earliestMs > c.savedMs) {
			c.misplaced, misplaced = true, append(misplaced, c)
		}
	}
	for _, c := range slices.Backward(order) {
		for _, next := range c.later {
			c.savedMs = min(c.savedMs, next.savedMs)
		}
		c.savedMs = max(c.savedMs, c.earliestMs)
	}
	return misplaced
}

// sorted orders the commits topologically. Those on or behind a cycle are left out, with their blockers above zero.
func sorted(commits []*commit) []*commit {
	for _, c := range commits {
		c.blockers = 0
	}
	for _, c := range commits {
		for _, next := range c.later {
			next.blockers++
		}
	}
	order := make([]*commit, 0, len(commits))
	for _, c := range commits {
		if c.blockers == 0 {
			order = append(order, c)
		}
	}
	for i := 0; i < len(order); i++ {
		for _, next := range order[i].later {
			if next.blockers--; next.blockers == 0 && !next.folded {
				order = append(order, next)
			}
		}
	}
	return order
}
