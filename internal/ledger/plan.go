package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/sealed"
	"harbourline.example/calltree/wire"
)

// sealSteps is what sealing one span costs.
const sealSteps = 2000

// planHolds lists what a segment of a dry run would hold, as far as every signer may know: all see the outcome. The span
// passes through other ledgers unless this one is the root, so the list is then sealed to the client.
func (l *tracer) planHolds(span *wire.Span, s *segment) {
	plan := l.listHolds(s)
	if s.presence.isRoot() || len(plan.Holds) == 0 {
		span.Holds, span.HiddenHolds = plan.Holds, plan.HiddenHolds
		return
	}
	l.meter.spent += sealSteps
	ephemeral := sealed.Secret(l.randomBytes(limits.SealingKeyBytes))
	var err error
	if span.SealedHolds, err = sealed.Seal(s.presence.Tree.SealingKey, ephemeral, encode(plan)); err != nil {
		span.HiddenHolds = plan.HiddenHolds + uint32(len(plan.Holds))
	}
}

// listHolds counts a hold as hidden once the checks have taken as much work as one segment may spend on them.
func (l *tracer) listHolds(s *segment) *wire.Span {
	plan, holds := new(wire.Span), s.presence.owner.Holds()
	l.meter.spent += len(holds)
	checks, end := 0, l.meter.spent+limits.ScriptSteps
	for _, h := range holds {
		barred := func(signer string) bool {
			checks++
			return checks > limits.PlanChecks || l.meter.spent >= end || !l.signerMayRead(s.presence.Tree, signer, h.Key())
		}
		switch {
		case !h.TouchedBy(s.path):
		case !slices.ContainsFunc(s.presence.Tree.Signers, barred):
			plan.Holds = append(plan.Holds, &wire.PlannedHold{Key: l.name + "/" + h.Key(), Mode: h.Kind().String(), Amount: h.Net()})
		default:
			plan.HiddenHolds++
		}
	}
	return plan
}
