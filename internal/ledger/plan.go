package ledger

import (
	"slices"

	"harbourline.example/calltree/wire"
)

// planHolds lists what a segment of a dry run would hold, as far as every signer may know: all see the outcome.
func (l *Ledger) planHolds(span *wire.Span, s *segment) {
	for _, h := range s.presence.owner.Holds() {
		barred := func(signer string) bool { return l.members[signer] == nil || !l.mayRead(signer, h.Key()) }
		switch {
		case !h.TouchedBy(s.path):
		case !slices.ContainsFunc(s.Call.Tree.Signers, barred):
			span.Holds = append(span.Holds, &wire.PlannedHold{Key: l.name + "/" + h.Key(), Mode: h.Kind().String(), Amount: h.Net()})
		default:
			span.HiddenHolds++
		}
	}
}
