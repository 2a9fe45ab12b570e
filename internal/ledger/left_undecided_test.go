package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// openWithoutC cuts a, and returns the cut, which c has yet to accept.
func (w cutWorld) openWithoutC(kept testbed.Checkpoint) *wire.Succession {
	file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
	w.accept(file, "b", "d")
	w.enact("a", expulsion("c"))
	w.run()
	return file
}

func TestARootsHistoryRefusesNoCallThatAnAbsentPeerHasApplied(t *testing.T) {
	w := newCutWorld(t, nil)
	w.submit(w.call("sale", "a", "call c [ put k 1 ]"))
	kept := w.ledger("a").Checkpoint()
	w.run()
	file := w.openWithoutC(kept)
	w.expect(map[string]bool{"c": true}, "k")
	refuses := func(line string) bool { return strings.Contains(line, "sale#1 refused") }
	if o := w.outcomes["sale"]; o.Status != wire.Status_STATUS_TOO_OLD || !o.Repeated || slices.ContainsFunc(w.log, refuses) {
		t.Error("the root has certified", describe(o))
	}
	w.accept(file, "c")
	w.letIn("a", "c")
	w.linger()
	w.wantSaleDroppedBy("a")
}

func TestADraftThatIsCalledEndedNeverRuns(t *testing.T) {
	for _, dated := range []bool{false, true} {
		w, id := newCutWorld(t, nil), "sale"
		if dated {
			id = uuidAt(w.nowMs, 1)
		}
		draft := w.joint(id, "put k 1")
		w.does("bob", sending(draft, "bob"), id)
		file := w.openWithoutC(w.ledger("a").Checkpoint())
		told := w.answerTo(w.inboxQuery("alice", sending(draft, "alice"))).Outcomes[0]
		shared := client.SharedDraft{Outcome: &client.Outcome{Outcome: told}}
		if shared.Ended() || told.Status != wire.Status_STATUS_TOO_OLD || len(w.inbox("bob", false)) != 1 {
			t.Errorf("%s should be too old and open, and is %v", id, told)
		}
		if dated {
			w.accept(file, "c")
			w.letIn("a", "c")
			w.run()
		} else {
			w.wantAnswer("a", reconciled("c"), "")
		}
		w.submit(draft)
		w.expect(map[string]bool{"a": true}, "k")
	}
}
