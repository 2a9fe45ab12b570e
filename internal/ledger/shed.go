package ledger

import (
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A lane runs its oldest tree first. Under lasting overload each tree would therefore begin just before its deadline and miss
// it, and the ledger would work flat out and commit nothing. So a tree that has done nothing here yet is refused when its turn
// comes, if it has waited twice as long as it has left. Those that do begin have time to finish.
//
// That much patience suits a burst. But once a lane has refused a tree, a long queue only keeps more clients waiting, and they
// cost the validators work too. So until it has emptied, trees that have no more time than that one wait for an eighth of it.

// takeTurn runs a segment that has waited in its lane, or refuses it.
func (l *strand) takeTurn(ln *lane, s *segment) {
	if l.has(rule.LateSegmentsShed) && l.tooLateToBegin(ln, s) {
		l.inTurn()
		ln.OutlastedMs = max(ln.OutlastedMs, allowedMs(s.presence.Tree))
		defer l.charge(ln, l.spent())
		l.failSegment(s, l.overloaded(reason.QueueFull, s.presence.Tree.Signers[0]))
		return
	}
	l.runSegment(ln, s)
}

func allowedMs(t *ledgerpb.Tree) int64 { return t.LeaseEnd - limits.LeaseGraceMs - t.StartedMs }

// tooLateToBegin always asks for a wait of an eighth of the tree's time, because the deadline is by the root's clock.
func (l *scheduler) tooLateToBegin(ln *lane, s *segment) bool {
	p := s.presence
	allowed, waited := allowedMs(p.Tree), l.clock.ActiveMs-p.JoinedMs
	return p.SegmentsRun == 1 && len(s.Log) == 0 && !s.Returned && waited > allowed/8 &&
		(waited > 2*(p.Tree.StartedMs+allowed-l.clock.TimeMs) || allowed <= ln.OutlastedMs)
}
