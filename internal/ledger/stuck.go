package ledger

import (
	"bytes"
	"math/bits"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A tree's credits and debits add up across its branches, and the network decides which branch reaches a balance first. So a
// debit that is not covered may be rejected only once no other branch can cover it. The same holds for a credit that overflows.
//
// A call says whether another branch may run beside it. If none may, the rejection is immediate. Otherwise the segment is short,
// and waits until its own tree changes that balance. A segment is stuck if it is short or waits for a call, and all its calls
// are stuck. It reports that to its caller. The reports end at the top of the parallel work, which has nothing beside it. If that
// segment is stuck too, nothing in the tree can run again.
//
// A short segment holds nothing, so another tree may cover it for a while, and its siblings may see that tree's writes. The top
// therefore asks whether every short segment has been short all along. One that has not refuses the tree as a conflict. Otherwise
// they were all short at the moment when the tree got stuck, with all its locks. The top then sends word down to give up, and
// one of them fails with its own fault.
//
// A report goes stale when a segment is revived. The reviver and the revived therefore both take one random number, which each
// passes up in all its later reports and its result. The top has heard from both ends of every revival exactly when the numbers
// cancel. Each word from a call replaces the last, since word that comes by way of a forward can overtake an earlier report.
//
// Waiting for a fixed time is simpler, but a slow enough branch would still be too late, and every true rejection would wait too.

// awaitOtherBranches does not return if another branch might yet make a change to a balance fit.
func (h *host) awaitOtherBranches(verdict hold.Verdict, key string, amount int64) {
	s := h.segment
	if !s.presence.Tree.Provable || s.isAlone() { // Only a tree of format 4 is provable.
		return
	}
	switch {
	case verdict == hold.Insufficient || verdict == hold.Overflow:
		s.ShortOf = h.owner().RoomNeeded(h.fullKey(key), amount)
	case !h.givesWay(verdict):
		return
	}
	if amount < 0 {
		s.Short = h.ledger.fault(contract.Insufficient, reason.TooLow, key)
	} else {
		s.Short = h.ledger.fault(contract.Invalid, reason.TooHigh, key)
	}
	s.Passed = s.InRound
	h.ledger.shortfalls.add(s)
	h.unwind()
}

// revive wakes the segments that are short on a balance which another of their tree has just changed. Those that wait for other
// trees' funds ask again too, since they may now be covered, or have a rival.
func (h *host) revive(key string, amount int64) {
	l, by := h.ledger, h.segment
	for _, s := range by.presence.segments {
		if s.Short == nil || s.contract != by.contract || s.Short.Details[0] != key {
			continue
		}
		helped := (s.Short.Code == contract.Insufficient) == (amount > 0)
		if helped || !s.Call.InTurn || !by.Call.InTurn || !l.has(rule.RoundsGoOn) { // A rival that took no turn must be noticed.
			l.noteRevival(by, s)
			l.shortfalls.remove(s)
			s.Short, s.ShortOf = nil, 0
			l.wake(s)
		}
	}
	for _, waiter := range slices.Clone(h.owner().Waiters()) {
		if h.Follows(rule.RivalsWeighed) && waiter.ForFunds && waiter.Key() == h.fullKey(key) {
			l.askAgainFor(waiter)
		}
	}
}

// noteRevival has no effect on a segment that revives itself.
func (l *strand) noteRevival(by, revived *segment) {
	revival := l.random.Uint64()
	by.Revivals ^= revival
	revived.Revivals ^= revival
}

// runsAlone reports whether a segment that has just run can do nothing until its one call has answered.
func (s *segment) runsAlone() bool {
	return bits.OnesCount64(s.Outstanding) == 1 && (s.Returned || s.Needed != 0)
}

// stuck is false while the segment waits for its calls to check.
func (s *segment) stuck() bool {
	for calls := s.Outstanding; calls != 0; calls &= calls - 1 {
		if child := s.Children[bits.TrailingZeros64(calls)]; child.StuckAt == "" || s.Checked && !child.StuckChecked {
			return false
		}
	}
	return s.Short != nil || s.Needed != 0 || s.Turn == ledgerpb.Turn_TURN_WANTED
}

// reportIfStuck follows each run of a segment that goes on waiting, and each word from one of its calls.
func (l *strand) reportIfStuck(s *segment) {
	if !s.stuck() {
		return
	}
	l.inTurn()
	switch {
	case s.Call.Beside:
		report := s.result()
		report.Stuck, report.Checked, report.WantsTurn, report.Value = true, s.Checked, s.wantsTurn(), nil
		report.Overtaken = s.Overtaken
		l.sendReport(s, s.Call.ReplyTo, report)
	case s.Revivals != 0:
	case s.wantsTurn():
		l.giveTurn(s)
	case s.Crossed:
		l.failSegment(s, l.fault(contract.Conflict, reason.BranchesCompete, "a balance"))
	case s.Checked && s.Overtaken:
		l.failSegment(s, l.fault(contract.Conflict, reason.OrderDepends))
	case s.Checked:
		l.giveUp(s)
	default:
		l.check(s)
	}
}

func (l *strand) takeReport(from string, s *segment, child *ledgerpb.Child, report *ledgerpb.Result) {
	l.inTurn()
	hops := uint32(len(report.Hops))
	if hops < child.StuckHops {
		return
	}
	s.Revivals ^= child.StuckRevivals ^ report.Revivals
	child.StuckAt, child.StuckToken, child.StuckHops, child.StuckRevivals = from, slices.Clone(report.Token), hops, report.Revivals
	child.StuckChecked, child.WantsTurn = report.Checked, report.WantsTurn && s.Call.InTurn
	s.Overtaken = s.Overtaken || report.Overtaken && s.mayBeOvertaken()
	l.reportIfStuck(s)
}

func (l *strand) check(s *segment) {
	p := s.presence
	if s.Short != nil && s.ShortOf == 0 {
		l.failSegment(s, l.fault(contract.Conflict, reason.FundsDepend, s.shortKey()))
		return
	}
	s.Checked = true
	if s.Outstanding == 0 {
		l.reportIfStuck(s)
		return
	}
	for calls := s.Outstanding; calls != 0 && !p.Failed; calls &= calls - 1 {
		l.tellStuck(s, bits.TrailingZeros64(calls), &ledgerpb.Result{Check: true})
	}
}

func (l *strand) giveUp(s *segment) {
	if s.Short != nil {
		l.failSegment(s, s.Short)
		return
	}
	l.tellStuck(s, bits.TrailingZeros64(s.Outstanding), &ledgerpb.Result{GiveUp: true})
}

func (l *strand) tellStuck(s *segment, call int, word *ledgerpb.Result) {
	child, t := s.Children[call], s.presence.Tree
	word.Root, word.Serial, word.Token = t.Root, t.Serial, child.StuckToken
	at := child.StuckAt
	if word.Turn {
		child.StuckAt = "" // It will report again, or answer.
	}
	l.sendReport(s, at, word)
}

// onCallersWord needs the token, which only the segment's caller and those who forwarded to it know.
func (l *strand) onCallersWord(from string, p *presence, word *ledgerpb.Result) {
	l.inTurn()
	named := func(s *segment) bool {
		return s.Call.Beside && s.Call.ReplyTo == from && bytes.Equal(s.Call.Token, word.Token)
	}
	switch i := slices.IndexFunc(p.segments, named); {
	case i < 0 || !p.segments[i].stuck():
	case p.segments[i].wantsTurn():
		l.giveTurn(p.segments[i])
	case word.Turn:
	case word.GiveUp:
		l.giveUp(p.segments[i])
	case !p.segments[i].Checked:
		l.check(p.segments[i])
	}
}

// sendReport leaves a quarter of a stream's window for calls, since a faulty ledger can cause any number of reports. It goes past
// the half that heavy members fill, or they would fail the others' trees. A report that finds no room is never just dropped: its
// tree is refused.
func (l *strand) sendReport(from *segment, destination string, report *ledgerpb.Result) {
	if destination == l.name {
		l.onResult(l.name, report)
		return
	}
	switch to := l.reach(from, destination); {
	case to == nil:
	case to.Backlog() > to.Window-to.Window/4:
		l.failSegment(from, l.overloaded(reason.StreamFull, destination))
	default:
		from.presence.need(to)
		report.Guessed = from.presence.restsOnGuess()
		l.send(to, &ledgerpb.Batch{Results: []*ledgerpb.Result{report}}, len(report.Hops))
	}
}
