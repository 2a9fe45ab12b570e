package ledger_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/wire"
)

func TestTheStatusOfAWithdrawnDraftsIDShowsTheWithdrawal(t *testing.T) {
	w := newCutWorld(t, nil)
	draft := w.joint("t", "put k 1")
	w.answerTo(w.inboxQuery("alice", sending(draft, "alice")))
	w.does("bob", withdrawing(draft), "t#0 rejected withdrawn")
	var verdict error
	if status := w.statusOf("t"); status.Status == wire.Status_STATUS_UNKNOWN && status.Fault == nil && status.Standing == nil {
		verdict = errors.New("the root has no record of the id")
	}
	knownbug.Expect(t, verdict, "no record")
}
