package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A lock serves the oldest first. If it is offered more than it can serve, its line would grow until each tree got it just before
// its deadline, and none would commit. So a tree that has waited for longer than it has left gives way, if the last in the line
// has waited under half as long. A burst that arrived together is thus served to the end of its time.
//
// The retry keeps its age, so it goes to the front with all its time, and no call starves. A tree that has borrowed an
// age keeps its place, since others wait for its funds.

// yieldsToLater is for a waiter for a lock.
func (l *timers) yieldsToLater(waiter *hold.Waiter) bool {
	p, waited := l.presenceOf(waiter.Owner.Root, waiter.Owner.Serial), l.clock.ActiveMs-waiter.SinceMs
	isFresh := func(last *hold.Waiter) bool { return 2*(l.clock.ActiveMs-last.SinceMs) < waited }
	return l.has(rule.LateWaitersYield) && waited > l.leftMs(p) && p.LentPriority == 0 &&
		(slices.ContainsFunc(waiter.LastBehind(), isFresh) || slices.ContainsFunc(l.lastToBeServed(waiter, waited), isFresh))
}

// lastToBeServed is for waiters that could go on together by what they ask for, but each take more once they are let in, as when
// they read a record and then write it. That shows when the lock changes hands and the waiter is still kept back.
func (l *timers) lastToBeServed(waiter *hold.Waiter, waited int64) []*hold.Waiter {
	for _, blocker := range l.holds.Blockers(waiter) {
		if h := l.holds.InTheWayOf(blocker, waiter); l.holdAge(l.presenceOf(blocker.Root, blocker.Serial), h.SinceMs) < waited {
			return l.holds.LastKeptBack(h, waiter)
		}
	}
	return nil
}
