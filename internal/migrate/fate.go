package migrate

import "harbourline.example/calltree/wire"

// AnswerFate says what became of a tree on this ledger.
func (l *Ledger) AnswerFate(asked *wire.FateRequest) *wire.FateResponse {
	return l.inspected().AnswerFate(asked)
}
