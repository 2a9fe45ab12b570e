package ledger

import (
	"math/bits"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A tree ends as it would if its branches took turns at changing balances, in the order in which they were started.
//
// Nearly every tree would end the same in any order, so its first attempt takes no turns. The holds notice when the order might
// matter (hold/rivals.go), and the tree is then refused as a conflict. Its root notes that with the id, and every retry is in
// turn.
//
// In such a tree, a segment that has another beside it asks for a turn before it changes a balance, and is stuck until it has
// one. Once the whole of the parallel work is stuck, as stuck.go finds, its top sends word down to the first segment that has
// asked. That segment's ledger promises a turn to all that have asked there, and they run one at a time, in the order of
// their paths. A turn lasts until its segment starts a call, awaits one, or is short. Nothing else in the tree changes a
// balance meanwhile, so no race between messages has any part in the order.
//
// A round (rounds.go) lets a later branch go before an earlier one that is on its way by another ledger.
// The holds notice when that might matter too. The root then runs the tree again (again.go), with a round for every turn.
// Any two changes of a balance that cross may change who gets the money. That is let pass, unless the tree would be rejected.
//
// Judging a tree by its net changes would need no second attempt, but parallel debits could then each spend the same money.

// add changes a balance in the way that the segment's tree must.
func (h *host) add(key string, amount int64) hold.Verdict {
	call, full := h.segment.Call, h.fullKey(key)
	if call.InTurn {
		h.awaitTurn()
	}
	switch {
	case h.mayNotJudge(full):
		return h.assume(full, amount)
	case h.Follows(rule.RivalsWeighed) && h.segment.rootMayGiveTurns():
		return h.addBesideRivals(key, amount)
	case call.InTurn || !rule.BranchesTakeTurns.In(call.Format):
		return h.table().Add(h.owner(), h.at, full, amount)
	}
	return h.ledger.taker.AddInAnyOrder(h.owner(), h.at, full, amount)
}

// rootMayGiveTurns is also true of a root that has only just been registered, and whose format is not known yet.
func (s *segment) rootMayGiveTurns() bool {
	return s.rootHas(rule.BranchesTakeTurns) || s.presence.forest.root.Format == 0
}

// rootHas reports whether a segment's root is known to follow a rule.
func (s *segment) rootHas(r rule.Rule) bool {
	p := s.presence
	return r.In(s.Call.Format) || p.isRoot() || p.forest.root.has(r)
}

// isHopeful reports whether a call takes turns in rounds, and its root would run it again with a round for every turn.
func isHopeful(call *ledgerpb.Call) bool {
	return call.InTurn && !call.OneByOne && rule.RootsRunAgain.In(call.Format)
}

// addBesideRivals also weighs the changes of a call that has come by a ledger of format 4, and so can never be given a turn.
func (h *host) addBesideRivals(key string, amount int64) hold.Verdict {
	call, order := h.segment.Call, hold.Appointed
	lastRun := call.InTurn && !isHopeful(call)
	switch {
	case !call.InTurn:
		order = hold.Free
	case !lastRun && !h.segment.Passed:
		order = hold.Hopeful
	}
	verdict := h.ledger.taker.AddBesideRivals(h.owner(), h.at, h.fullKey(key), amount, order)
	if verdict == hold.Competing && (lastRun || !rule.BranchesTakeTurns.In(call.Format)) {
		h.reject(contract.Conflict, reason.CannotTakeTurns, key)
	}
	s := h.segment
	s.Crossed = s.Crossed || isHopeful(call) && h.owner().Crosses(h.at, h.fullKey(key))
	if s.Crossed && s.isAlone() && (verdict == hold.Insufficient || verdict == hold.Overflow) {
		h.reject(contract.Conflict, reason.BranchesCompete, key)
	}
	return verdict
}

// isAlone reports whether nothing else in a running segment's tree can run.
func (s *segment) isAlone() bool { return !s.Call.Beside && s.Outstanding == 0 }

// awaitTurn returns only if the segment runs alone, or has its turn.
func (h *host) awaitTurn() {
	s, started := h.segment, uint32(h.at.Started)
	if s.isAlone() || s.Turn == ledgerpb.Turn_TURN_HELD && s.TurnStarted == started && s.TurnAwaited == h.at.Awaited {
		return
	}
	s.Turn, s.TurnStarted, s.TurnAwaited = ledgerpb.Turn_TURN_WANTED, started, h.at.Awaited
	if s.staysInRound(h.at.Awaited) {
		s.Turn = ledgerpb.Turn_TURN_PROMISED
	}
	h.unwind()
}

// firstToWantTurn returns the first of a stuck segment's calls that has asked for a turn, or -1.
func (s *segment) firstToWantTurn() int {
	for calls := s.Outstanding; calls != 0; calls &= calls - 1 {
		if call := bits.TrailingZeros64(calls); s.Children[call].WantsTurn {
			return call
		}
	}
	return -1
}

// wantsTurn reports whether a stuck segment, or any beneath it, has asked for a turn.
func (s *segment) wantsTurn() bool {
	return s.Call.InTurn && (s.Turn == ledgerpb.Turn_TURN_WANTED || s.firstToWantTurn() >= 0)
}

// giveTurn is for a stuck segment that wants one.
func (l *strand) giveTurn(s *segment) {
	if s.Turn != ledgerpb.Turn_TURN_WANTED {
		l.tellStuck(s, s.firstToWantTurn(), &ledgerpb.Result{Turn: true})
		return
	}
	l.openRound(s.presence)
	for _, other := range s.presence.segments {
		if other.Turn == ledgerpb.Turn_TURN_WANTED && (other == s || !s.Call.OneByOne && !other.Call.OneByOne) {
			other.Turn = ledgerpb.Turn_TURN_PROMISED
			l.noteRevival(s, other)
		}
	}
	l.passTurn(s.presence)
}

// endTurn follows each run of a segment. One that waits for another tree, or for room in a block, keeps its turn.
func (l *strand) endTurn(s *segment) {
	if s.Turn == ledgerpb.Turn_TURN_HELD && (s.ended || s.Needed != 0 || s.Short != nil) {
		s.Turn = ledgerpb.Turn_TURN_UNSPECIFIED
	}
	l.passTurn(s.presence)
}

// passTurn wakes the first segment that has been promised a turn, unless one has it or may yet ask for it.
func (l *strand) passTurn(p *presence) {
	l.meter.spent += len(p.segments)
	var next *segment
	for _, s := range p.segments {
		switch {
		case s.Turn == ledgerpb.Turn_TURN_HELD || s.mayYetJoin():
			return
		case s.Turn == ledgerpb.Turn_TURN_PROMISED && (next == nil || s.path < next.path):
			next = s
		}
	}
	if next != nil {
		next.Turn = ledgerpb.Turn_TURN_HELD
		l.wake(next)
	}
}
