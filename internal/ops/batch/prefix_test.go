package batch

import (
	"errors"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

func TestARunCanBeFinishedOnceItsMarkIsOld(t *testing.T) {
	old := &client.Outcome{Outcome: &wire.Outcome{Status: wire.Status_STATUS_REJECTED, Brief: true}}
	none := &client.Outcome{Outcome: &wire.Outcome{Status: wire.Status_STATUS_UNKNOWN}}
	prefix, owner := PrefixOf("p", nil), idKey{ledger: "cash", submitter: "ann"}
	if err := prefix.checkMarks(owner, old, none); err != nil {
		t.Errorf("an unfinished run: %v", err)
	}
	if err := prefix.checkMarks(owner, old, old); !errors.Is(err, ErrPrefixUsed) {
		t.Errorf("a run that has ended: %v", err)
	}
}
