package migrate

import (
	"errors"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/wire"
)

var errCutOfFormat1 = errors.New("a ledger of format 1 cannot be cut: restore it with the release that wrote it, and upgrade")

// DraftCut is as in ledger.Ledger.
func (l *Ledger) DraftCut(terms ledger.CutTerms) (*wire.Succession, error) {
	if l.old != nil {
		return nil, errCutOfFormat1
	}
	return l.core.DraftCut(terms)
}

// CheckDraft is as in ledger.Ledger.
func (l *Ledger) CheckDraft(cut *wire.Header) error {
	if l.old != nil {
		return errCutOfFormat1
	}
	return l.core.CheckDraft(cut)
}

// EnterCut is as in ledger.Ledger.
func (l *Ledger) EnterCut(file *wire.Succession) (*ledger.Result, error) {
	if l.old != nil {
		return nil, errCutOfFormat1
	}
	return l.core.EnterCut(file)
}
