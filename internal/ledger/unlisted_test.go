package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func newWorldWithoutRecords(t *testing.T) cutWorld {
	w := cutWorld{newWorld(t, "b f 0", nil)}
	w.ledgers = w.ledgers[:4]
	w.upgrade(4)
	w.run()
	return w
}

// switchAndAccept has the other ledgers begin their records, and then accept a cut.
func (w cutWorld) switchAndAccept(file *wire.Succession, peers ...string) {
	for _, peer := range peers {
		must(0, w.ledger(peer).Upgrade(w.nowMs))
	}
	w.restarts = true
	w.accept(file, peers...)
}

func (w cutWorld) reconcile(args string) {
	w.nowMs++
	call := w.call(datedID(w.nowMs), "a", "")
	call.Method, call.Args = "a/"+request.ReconcileMethod, []byte(args)
	w.submit(call)
}

func TestAnIDFromBeforeThePeersRecordsDoesNotRunAgain(t *testing.T) {
	for _, id := range []string{datedID(testbed.StartMs + 1000), datedID(2 * testbed.StartMs), "INV-7", "undecided at the cut"} {
		w := newWorldWithoutRecords(t)
		kept := w.ledger("a").Checkpoint()
		pay := func(id string) *wire.Call { return w.call(id, "a", "call b [ add f 1 ]") }
		if id == "undecided at the cut" {
			id = "INV-7"
			w.submit(pay(id))
			kept = w.ledger("a").Checkpoint()
		}
		w.submit(pay(id))
		w.run()
		w.switchAndAccept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
		resend := func(when, want string) {
			t.Helper()
			for _, call := range []*wire.Call{pay(id), pay("INV-8")} {
				w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(call, 2)}})
			}
			w.run()
			if got := w.ledger("b").State()["s/f"]; got != want {
				t.Fatalf("with %s, there have been %s payments %s, not %s", id, got, when, want)
			}
		}
		resend("after the cut", "1")
		if got := w.statusOf(id); got.Status != wire.Status_STATUS_UNKNOWN || got.Fault.GetCode() != request.Unreconciled {
			t.Errorf("the status of %s is %v", id, got)
		}
		for _, args := range []string{`{}`, `{"cut":2}`, `{"cut":1,"paid":["INV-7"]}`, `{"cut":1,"more":true}`} {
			w.reconcile(args)
			resend("after "+args, "1")
		}
		w.reconcile(`{"cut":1,"committed":["` + id + `"]}`)
		resend("after reconciling", "2")
		if got := w.statusOf(id); len(got.DroppedBy) != 1 {
			t.Errorf("after reconciling, the status of %s is %v", id, got)
		}
	}
}

func TestAnIDThatWasDatedAheadDoesNotRunAgainWhenItsDateComes(t *testing.T) {
	for _, aheadMs := range []int64{60_000, 3 * 3600_000} {
		w := newWorldWithoutRecords(t)
		kept, id := w.ledger("a").Checkpoint(), datedID(w.nowMs+aheadMs)
		pay := func() {
			w.submit(w.fresh(id, "a", "call b [ add f 1 ]"))
			w.run()
		}
		pay()
		w.switchAndAccept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
		w.nowMs += aheadMs
		w.run()
		pay()
		if got := w.ledger("b").State()["s/f"]; got != "1" || w.outcomes[id].Fault.GetCode() != request.Unreconciled {
			t.Errorf("an id that was %d ms ahead has paid %s times: %s", aheadMs, got, describe(w.outcomes[id]))
		}
	}
}

func TestARootDoesNotCallAppliedWhatAPeerMayHaveLostUnlisted(t *testing.T) {
	w := newWorldWithoutRecords(t)
	deal := func(id, script string) {
		w.submit(w.call(id, "a", script))
		w.run()
	}
	deal("before", "call b [ add f 1 ]")
	kept := w.ledger("b").Checkpoint()
	deal("lost", "call b [ add f 1 ]")
	deal("elsewhere", "call c [ put k 1 ]")
	deal("alone", "put k 1")
	w.switchAndAccept(must(w.ledger("b").Cut(kept, ledger.CutTerms{})), "a", "c", "d")
	deal("after", "call b [ add f 1 ]")
	for _, id := range []string{"before", "lost", "elsewhere", "alone", "after"} {
		if got := w.statusOf(id); got.Applied != (id != "lost") || (got.Fault.GetCode() == request.MaybeSplit) != (id == "lost") {
			t.Errorf("the status of %s is %v", id, got)
		}
	}
}

func TestADraftThatItsRootHasLostIsNotCalledWithdrawn(t *testing.T) {
	for _, listed := range []bool{true, false} {
		w := newWorldWithoutRecords(t)
		if listed {
			w = cutWorld{newWorld(t, "b f 0", nil)}
			w.ledgers = w.ledgers[:4]
			w.upgrade(5)
			w.run()
		}
		kept, draft := w.ledger("a").Checkpoint(), w.joint("sale", "call b [ add f 1 ]")
		w.submit(draft)
		w.run()
		file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
		withdraw := func() *wire.Outcome { return w.answerTo(w.inboxQuery("bob", withdrawing(draft))).Outcomes[0] }
		if listed {
			w.accept(file, "b", "c", "d")
		} else {
			w.switchAndAccept(file, "b", "c", "d")
			withdraw()
			w.reconcile(`{"cut":1,"committed":["sale"]}`)
		}
		if got := withdraw(); !request.Over(got) || got.Fault.GetCode() != request.MaybeSplit {
			t.Errorf("with listed=%v, bob is told %v", listed, got)
		}
		w.submit(draft)
		w.run()
		if got := w.ledger("b").State()["s/f"]; got != "1" {
			t.Errorf("with listed=%v, there have been %s payments", listed, got)
		}
	}
}
