package fleet

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
)

// movedForPlace excuses the end of a term if its leader has just handed over to a better placed seat at another site. It may do
// so once, and again only after other changes have brought the lead back to it.
func (r *replica) movedForPlace(former *machine) bool {
	if former.replica != r {
		// The leader may still be syncing, in the step in which it has told the others.
		told := func(m *machine) bool {
			return m.honest() && m.replica != nil && m.replica.driver.Leader() != r.leader &&
				m.replica.driver.Lead().Cause == order.BetterPlaced
		}
		return slices.ContainsFunc(r.seated(), told) ||
			former.replica != nil && former.replica.moves > 0 && r.Now() < former.replica.movedAt+r.Usual()
	}
	if r.driver.Lead().Cause != order.BetterPlaced || r.site == r.holder(r.driver.Leader()).site {
		return false
	}
	r.Tally["moves to a better placed leader"]++
	r.moves, r.movedAt = r.moves+1, r.Now()
	return r.moves == 1 || r.lies() || r.rotates()
}

// exileEnds goes by the removals of the first seat that f + 1 honest seats have seen, so that they can keep it waiting. A
// newcomer has seen none of those before its time, and a few may have followed the seat as an heir whose term never began.
func (r *replica) exileEnds() time.Duration {
	var counts []int
	var times []time.Duration
	for _, m := range r.seated() {
		if m.honest() && m.replica != nil {
			counts, times = append(counts, m.replica.exiles), append(times, m.replica.exiledAt)
		}
	}
	slices.Sort(counts)
	slices.Sort(times)
	seen := max(len(counts)-r.present().Witnesses(), 0)
	return min(r.exiledAt, times[seen]) + time.Second<<max(min(r.exiles, counts[seen]), 1)
}

// StepDown has the operator of a ledger's leader keep it from leading.
func (f *Fleet) StepDown(name string) {
	r := f.named(name).followed().replica
	f.tell("%s is told to step down", r.member.Name)
	for _, m := range r.seated() {
		m.steppingDown = r.machine
	}
	r.runtime.Go(func() { r.driver.StandAside(true) })
}

// sawStepDown excuses the one term that an operator has ended.
func (r *replica) sawStepDown(leader *machine) bool {
	told := r.steppingDown == leader
	r.steppingDown = nil
	return told
}
