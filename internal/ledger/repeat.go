package ledger

import (
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// repeat answers an attempt with the outcome that its id already has.
func (l *Ledger) repeat(_ *request.Call, outcome *wire.Outcome) {
	l.emitOutcome(outcome)
}
