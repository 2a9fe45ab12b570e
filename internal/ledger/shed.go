package ledger

import (
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
)

// A lane runs its oldest tree first. Under lasting overload each tree would therefore begin just before its deadline and miss
// it, and the ledger would work flat out and commit nothing. So a tree that has done nothing here yet is refused when its turn
// comes, if it has waited twice as long as it has left. Those that do begin have time to finish.

// takeTurn runs a segment that has waited in its lane, or refuses it.
func (l *Ledger) takeTurn(ln *lane, s *segment) {
	if l.format() >= 3 && l.tooLateToBegin(s) {
		defer l.charge(ln, l.spent())
		l.failSegment(s, l.overloaded(reason.QueueFull, s.presence.Tree.Signers[0]))
		return
	}
	l.runSegment(ln, s)
}

// tooLateToBegin also asks for a wait of an eighth of the tree's time, because the deadline is by the root's clock.
func (l *Ledger) tooLateToBegin(s *segment) bool {
	p := s.presence
	deadline, waited := p.Tree.LeaseEnd-limits.LeaseGraceMs, l.clock.ActiveMs-p.JoinedMs
	return p.SegmentsRun == 1 && len(s.Log) == 0 && !s.Returned &&
		waited > 2*(deadline-l.clock.TimeMs) && waited > (deadline-p.Tree.StartedMs)/8
}
