package serial

import "slices"

// Commit is a call that committed.
type Commit struct {
	Name string
	Times
	// Known says that the records and balances have been told all that it read and wrote.
	Known bool

	later    []*Commit // those that must follow it in the serial order
	heldBy   *Commit   // the one before it that keeps it from an earlier place
	blockers int       // scratch for Narrow

	movements []movement
	stage     stage

	misplaced, folded bool
}

// Times bound when a commit can be seen. Nothing may see it before the earliest. Trees must see it once it is saved, and
// committed reads once it is applied.
type Times struct{ SentMs, EarliestMs, SavedMs, AppliedMs float64 }

// Clock picks one of a commit's times.
type Clock int

// A tree looks BySaved, and a committed read ByApplied.
const (
	byEarliest Clock = iota
	BySaved
	ByApplied
	clocks
)

func (t *Times) by(c Clock) float64 { return [clocks]float64{t.EarliestMs, t.SavedMs, t.AppliedMs}[c] }

// Span is the time in which something looked at a key, and the clock by which a commit must be visible to it.
type Span struct {
	StartMs, EndMs float64
	Clock          Clock
}

// Between is a span by this clock.
func (c Clock) Between(startMs, endMs float64) Span { return Span{startMs, endMs, c} }

// During is the span in which the commit ran.
func (c *Commit) During() Span { return BySaved.Between(c.SentMs, c.SavedMs) }

func (c *Commit) precedes(other *Commit) {
	if c != other {
		c.later = append(c.later, other)
	}
}

// Chain explains a misplaced commit. It names some commits that must each come before the next, and ends with this one.
func (c *Commit) Chain() (names []string) {
	const longest = 20
	for ; c != nil && len(names) < longest; c = c.heldBy {
		names = append(names, c.Name)
		if slices.Index(names, c.Name) < len(names)-1 {
			break
		}
	}
	slices.Reverse(names)
	return names
}
