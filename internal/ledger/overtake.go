package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A segment keeps its turn while its funds depend on other trees. A later branch of its own may be able to cover it, though. So
// when that wait is over, it counts as short and lets the others go first. After that, the tree's segments on this ledger do so
// at once, since it has no time for many such waits.
//
// The tree may then commit, as any order that fits is a real one. It is never rejected for its funds, which might have sufficed
// in the proper order. The segment must report before it gets another turn, and that tells the top of the parallel work.

func (s *segment) mayBeOvertaken() bool {
	return s.Call.InTurn && s.presence.Tree.Provable && rule.UncertainTurnsEnd.In(s.Call.Format) && !s.isAlone()
}

// overtake reports whether a segment whose wait for funds is over goes on to wait for its own tree.
func (l *strand) overtake(waiter *hold.Waiter) bool {
	s := l.segmentOf(waiter)
	if !s.mayBeOvertaken() {
		return false
	}
	s.Overtaken = true
	l.askAgainFor(waiter)
	return true
}

// askAgainFor has a waiter's segment repeat its request.
func (l *strand) askAgainFor(waiter *hold.Waiter) {
	l.holds.EndWait(waiter)
	l.wake(l.segmentOf(waiter))
}

// givesWay reports whether a change with this verdict counts as short. If so, it no longer waits for other trees.
func (h *host) givesWay(verdict hold.Verdict) bool {
	s, overtaken := h.segment, func(s *segment) bool { return s.Overtaken }
	waited := verdict == hold.Undecided || verdict == hold.Uncertain && slices.ContainsFunc(s.presence.segments, overtaken)
	if !waited || !s.mayBeOvertaken() {
		return false
	}
	if waiters := h.owner().Waiters(); verdict == hold.Uncertain {
		h.ledger.holds.EndWait(waiters[len(waiters)-1])
	}
	s.Overtaken = true
	return true
}

// dependsOnOthers reports whether a tree was refused after it had waited for other trees' funds.
func (l *shared) dependsOnOthers(fault *wire.Fault) bool {
	cause := reason.Cause(fault.GetCause())
	return cause == reason.FundsDepend || cause == reason.OrderDepends && l.has(rule.UncertainTurnsEnd)
}
