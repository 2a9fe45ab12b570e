package mark_test

import (
	"errors"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/validator/mark"
)

func TestTwoKeysCannotShareAMark(t *testing.T) {
	file := filepath.Join(t.TempDir(), "node.key.mark")
	open := func(ledger string) *mark.Mark {
		m, err := mark.Read(file, t.TempDir(), mark.Owner{Ledger: ledger, Key: []byte(ledger)})
		if err != nil {
			t.Fatal(err)
		}
		return m
	}
	err := mark.Unused(file, nil)
	first, second := open("a"), open("b")
	if err := errors.Join(err, first.Begin(), first.Advance()); err != nil {
		t.Fatal(err)
	}
	if second.Begin() == nil || open("b").CheckKey() == nil {
		t.Error("a second key may use the mark")
	}
	if emptied := open("a"); !emptied.Stale() || emptied.CheckKey() != nil {
		t.Error("the first key's emptied folder is not simply stale")
	}
}
