package ledger

import (
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A round of turns costs a round trip, so it lasts for as long as its ledger can go on alone. A segment that asks for a turn
// joins the round, at its place in the order, if it has come that far with no word from another ledger since the round began.
//
// That depends on what the segment has awaited, and not on what happens to have arrived. And a turn is passed on only once all
// who may yet join have stopped. So timing has no part in who joins, or in their order.

// openRound is for a tree that is stuck everywhere, so that all which its segments have heard so far is settled.
func (l *strand) openRound(p *presence) {
	for _, s := range p.segments {
		if s.Call.InTurn && !s.Call.OneByOne && l.has(rule.RoundsGoOn) {
			s.InRound, s.RoundCalls, s.Passed = true, s.started()&^s.Outstanding, false
		}
	}
}

// started has one bit for each of a segment's calls.
func (s *segment) started() uint64 { return 1<<len(s.Children) - 1 }

// staysInRound reports whether a segment is in the round after it has awaited some calls. One that has been overtaken must
// report that first.
func (s *segment) staysInRound(awaited uint64) bool {
	return s.InRound && awaited&^s.RoundCalls == 0 && !s.Overtaken
}

// mayYetJoin reports whether a segment of the round has more to run before it stops.
func (s *segment) mayYetJoin() bool {
	return s.InRound && s.Turn == ledgerpb.Turn_TURN_UNSPECIFIED && s.Needed == 0 && s.Short == nil
}

// answerInRound precedes a result for a caller on the same ledger.
func (s *segment) answerInRound(path []byte) {
	if last := len(path) - 1; last >= 0 && s.staysInRound(s.started()) {
		if caller := s.presence.segmentAt(path[:last]); caller != nil {
			caller.RoundCalls |= 1 << path[last]
		}
	}
}
