package hold

import (
	"math"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/tree"
)

// Two debits of one tree are rivals if neither follows the other, since either may take what the other needs. A debit with no
// rival can only be helped by the other branches, so it may as well wait for them. The order of arrival therefore cannot matter
// as long as this holds:
//
//	A debit that has a rival fits after the changes that it follows, even while every branch beside it is at its lowest.
//
// The same goes for credits and the top of the range. If it does not hold however other trees end, the branches must take turns.
//
// What the worst order takes has two bounds, and the lower counts. One adds up the peaks of the stretches beside a debit,
// which suits branches that borrow and repay. For the other, debits claim the credits that they follow, each credit only once.
// No order takes more than the debits that are left unmatched. That suits branches that bring their own money.
//
// Branches that take turns are served in one order however they arrive. They need only fit in the order of their starts as well.
//
// The room that the worst order needs is reserved, so that it is still there at the tree's place in the serial order. What the
// tree has not in fact used of that is spare, and is given back if its root goes missing.
//
// Demanding room for the sum of all the debits is simpler, as in flow.go. But then a tree that pays 100 into an account and pays
// it out in parallel waits for, and reserves, 100 that it could never take.

// Order is how a change comes to be made before or after its rivals.
type Order uint8

// The orders.
const (
	Free      Order = iota // as it arrives
	Hopeful                // in a turn that may have come before that of an earlier branch
	Appointed              // in a turn that stands
)

// stretch is what one step of a segment has done to a balance.
type stretch struct {
	tree.Step
	free            bool
	debits, credits side
}

// side measures a stretch towards one end of the range. For debits, its numbers are what has been taken.
type side struct {
	// moved is set once there has been a change in this direction, and raced if by then any two in this direction had raced.
	moved, raced bool
	// net is the sum of the stretch's changes, and peak the most that it has been.
	net, peak int64
	// need is the most that the whole tree can have taken at any of the stretch's changes in this direction, in any order.
	// due is the same for the order of the starts.
	need, due int64
	// Of the changes in this direction, unmatched is how much has found no earlier change in the other direction to claim, and
	// unclaimed is how much no later one has claimed.
	unmatched, unclaimed int64
}

// claim matches as much of a change in the other direction as it can, and returns the rest.
func (s *side) claim(size int64) int64 {
	matched := min(size, s.unclaimed)
	s.unclaimed -= matched
	return plus(size, -matched)
}

// unbounded stands for any sum that is too large to count.
const unbounded = math.MaxInt64

func plus(a, b int64) int64 {
	if a == unbounded || b == unbounded {
		return unbounded
	}
	return clampedSum(a, b)
}

func (s *stretch) sides(amount int64) (towards, away *side) {
	if amount < 0 {
		return &s.debits, &s.credits
	}
	return &s.credits, &s.debits
}

// weighing is what a change would do to the stretches of a hold.
type weighing struct {
	// own is the change's stretch with the change made, and rise is by how much that raises its peak.
	own  stretch
	rise int64
	// claim is how much of the change its own stretch has not matched.
	claim int64
	// need is the most that the change or any of its rivals needs.
	need int64
	// raced is set if two rivals in the direction of the change have not been served in the order of their starts.
	rivalled, raced bool
}

func weigh(stretches []stretch, at tree.Position, amount int64, order Order) weighing {
	w := weighing{own: stretch{Step: at.Step, free: order == Free}}
	if i := stretchAt(stretches, at.Step); i >= 0 {
		w.own = stretches[i]
	}
	size := sizeOf(amount)
	own, away := w.own.sides(amount)
	own.net, away.net = plus(own.net, size), plus(away.net, -size)
	if own.net > own.peak {
		w.rise, own.peak = plus(own.net, -own.peak), own.net
	}
	w.claim, own.unclaimed = away.claim(size), clampedSum(own.unclaimed, size)
	need, rest, unmatched := own.net, w.claim, int64(0)
	due, rivalsDue, inTurn := own.net, int64(0), order != Free
	for i := range stretches {
		other := &stretches[i]
		theirs, opposite := other.sides(amount)
		unmatched, inTurn = plus(unmatched, theirs.unmatched), inTurn && !other.free
		due, w.raced = plus(due, theirs.takenBefore(other.Step, at)), w.raced || theirs.raced
		switch {
		case other.Step == at.Step:
		case at.Follows(other.Step):
			need, rest = plus(need, theirs.net), plus(rest, -min(rest, opposite.unclaimed))
		case theirs.moved:
			need, w.need, w.rivalled = plus(need, theirs.peak), max(w.need, plus(theirs.need, w.rise)), true
			rivalsDue = max(rivalsDue, theirs.dueAfter(other.Step, at, size, w.rise))
			w.raced = w.raced || order == Free || other.free || order == Hopeful && startedLater(other.Path, at.Path)
		}
	}
	if !own.moved || due > own.due {
		own.due = due
	}
	if !own.moved || need > own.need {
		own.moved, own.need = true, need
	}
	own.unmatched, own.raced = plus(own.unmatched, rest), w.raced
	w.need = min(max(w.need, need), plus(unmatched, rest))
	if inTurn {
		w.need = min(w.need, max(due, rivalsDue, 0))
	}
	return w
}

// takenBefore returns the most that a step has taken by the time of a change elsewhere, in the order of the starts.
func (s *side) takenBefore(step tree.Step, at tree.Position) int64 {
	switch {
	case step == at.Step || startedLater(step.Path, at.Path):
		return 0
	case at.Follows(step) || startedLater(at.Path, step.Path):
		return s.net
	}
	return s.peak // One is beneath the other, and either may go first.
}

// dueAfter returns what is due at a step once a branch beside it has taken more, which has raised that branch's peak.
func (s *side) dueAfter(step tree.Step, at tree.Position, taken, rise int64) int64 {
	switch {
	case startedLater(at.Path, step.Path):
		return s.due
	case startedLater(step.Path, at.Path):
		return plus(s.due, taken)
	}
	return plus(s.due, rise)
}

func sizeOf(amount int64) int64 { return int64(min(magnitude(amount), unbounded)) }

func stretchAt(stretches []stretch, step tree.Step) int {
	return slices.IndexFunc(stretches, func(s stretch) bool { return s.Step == step })
}

// startedLater reports whether a path is in a later branch than another.
func startedLater(path, other string) bool { return path > other && !strings.HasPrefix(path, other) }

// record follows the grant of a change that has been weighed. It claims from the latest stretches first, which the fewest follow.
func (h *Hold) record(w weighing, at tree.Position, amount int64) {
	for i := len(h.stretches) - 1; i >= 0; i-- {
		other := &h.stretches[i]
		switch theirs, opposite := other.sides(amount); {
		case other.Step == at.Step:
		case at.Follows(other.Step):
			w.claim = opposite.claim(w.claim)
		default: // A side that has not moved takes new values when it does.
			theirs.need = plus(theirs.need, w.rise)
			theirs.due = theirs.dueAfter(other.Step, at, sizeOf(amount), w.rise)
			opposite.due = opposite.dueAfter(other.Step, at, -sizeOf(amount), 0)
		}
	}
	if i := stretchAt(h.stretches, at.Step); i >= 0 {
		h.stretches[i] = w.own
	} else {
		h.stretches = append(h.stretches, w.own)
	}
}

// AddBesideRivals is Add, but answers Competing if the tree might not have come as far in the order of its starts.
func (t *Table) AddBesideRivals(owner *Owner, at tree.Position, key string, amount int64, order Order) Verdict {
	e, own := t.find(owner, Target{Key: key})
	if amount == 0 || !e.base(own).IsBalance() {
		return t.add(owner, at, e, own, amount)
	}
	var stretches []stretch
	if own != nil {
		stretches = own.stretches
	}
	t.count(len(stretches) / stretchesPerWork)
	w, room, possible := weigh(stretches, at, amount, order), amount, true
	contested := w.rivalled && w.raced
	if contested {
		room, possible = own.roomFor(amount, uint64(w.need))
	}
	if contested && (!possible || w.need == unbounded) {
		return Competing
	}
	h, verdict := t.acquire(owner, at, e, own, Reserved, room)
	switch {
	case verdict == Granted:
		h.record(w, at, amount)
		h.moveWithSpare(amount, room)
	case contested && (verdict == Insufficient || verdict == Overflow || verdict == Uncertain):
		return Competing
	}
	return verdict
}

// Crosses reports whether a balance has had a change that may belong after a position, in the order of the starts. A parent and a
// call that it has not awaited may go in either order.
func (o *Owner) Crosses(at tree.Position, key string) bool {
	own := o.find(Target{Key: key})
	return own != nil && slices.ContainsFunc(own.stretches, func(other stretch) bool {
		return !at.Follows(other.Step) && !startedLater(at.Path, other.Path)
	})
}

// stretchesPerWork is how many stretches can be weighed for one step.
const stretchesPerWork = 2

// moveWithSpare is move, and notes how much of the room has not been used. A dry run keeps none, since it is in nobody's way.
func (h *Hold) moveWithSpare(amount, room int64) {
	if h.owner.Private {
		room = amount
	}
	lowest, highest := min(h.low-h.spareLow, h.net+amount), max(h.high-h.spareHigh, h.net+amount)
	h.move(amount, room)
	h.spareLow, h.spareHigh = h.low-lowest, h.high-highest
}

// ReturnSpare leaves a tree only the room that it has used, and reports whether it had more.
func (t *Table) ReturnSpare(owner *Owner) (returned bool) {
	for _, h := range owner.holds {
		if h.spareLow != 0 || h.spareHigh != 0 {
			h.reserve(h.net, h.low-h.spareLow, h.high-h.spareHigh)
			h.spareLow, h.spareHigh, returned = 0, 0, true
			t.changed(h.entry)
		}
	}
	return returned
}

func (s *stretch) saved() *ledgerpb.Stretch {
	save := func(s side) *ledgerpb.Side {
		return &ledgerpb.Side{
			Moved: s.moved, Net: s.net, Peak: s.peak, Need: s.need, Due: s.due, Unmatched: s.unmatched, Unclaimed: s.unclaimed,
			Raced: s.raced,
		}
	}
	return &ledgerpb.Stretch{
		Path: []byte(s.Path), Started: uint32(s.Started), Free: s.free, Debits: save(s.debits), Credits: save(s.credits),
	}
}

func restoreStretch(saved *ledgerpb.Stretch) stretch {
	restore := func(s *ledgerpb.Side) side {
		return side{s.GetMoved(), s.GetRaced(), s.GetNet(), s.GetPeak(), s.GetNeed(), s.GetDue(), s.GetUnmatched(), s.GetUnclaimed()}
	}
	step := tree.Step{Path: string(saved.Path), Started: int(saved.Started)}
	return stretch{step, saved.Free, restore(saved.Debits), restore(saved.Credits)}
}
