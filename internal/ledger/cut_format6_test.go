package ledger_test

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// A cut of format 6 could claim to be whole, and its ledger noted withdrawals while it was closed. Logs with those must replay,
// and a ledger may still be closed by one.

func newCutWorldOfFormatSix(t *testing.T) cutWorld {
	w := newWorldOfFormatSix(t)
	w.ledgers, w.restarts = w.ledgers[:4], true
	w.run()
	return w
}

func TestAClosedLedgerOfFormatSixNotesAWithdrawalAndCertifiesNoRejection(t *testing.T) {
	for _, committed := range []bool{false, true} {
		w := newCutWorldOfFormatSix(t)
		draft, want := w.joint("sale", "call b [ put k 1 ]"), wire.Status_STATUS_REJECTED
		w.submit(draft)
		kept := w.ledger("a").Checkpoint()
		if committed {
			want = wire.Status_STATUS_COMMITTED
			w.run()
		}
		file := must(w.ledger("a").CutInFormat6(kept, ledger.CutTerms{}, false))
		if got := w.answerTo(w.inboxQuery("bob", withdrawing(draft))); got.GetFault().GetCause() != string(reason.WithdrawalNoted) {
			t.Error("bob is told", got)
		}
		w.accept(file, "b", "c", "d")
		w.wantStatus(draft, 2, want)
		w.run()
		w.expect(map[string]bool{"b": committed}, "k")
	}
}

func TestAClosedLedgerOfFormatSixCertifiesNoRejectionToARepeatedWithdrawal(t *testing.T) {
	w := newCutWorldOfFormatSix(t)
	a, draft := w.ledger("a"), w.joint("sale", "call b [ put k 1 ]")
	kept := a.Checkpoint()
	w.submit(draft)
	w.run()
	var file *wire.Succession
	for range 2 {
		file = must(a.CutInFormat6(kept, ledger.CutTerms{}, false))
		for _, signer := range draft.Signers {
			if got := w.answerTo(w.inboxQuery(signer, withdrawing(draft))); got.GetFault().GetCause() != string(reason.WithdrawalNoted) {
				t.Error(signer, "is told", got)
			}
		}
		kept = a.Checkpoint()
	}
	w.accept(file, "b", "c", "d")
	if got := w.answerTo(w.inboxQuery("bob", withdrawing(draft))); !slices.Equal(got.Outcomes[0].DroppedBy, []string{"a"}) {
		t.Error("the deal is split, and bob is told", got)
	}
}

func TestAnObjectionStandsUntilACutAdmitsALoss(t *testing.T) {
	w := newCutWorldOfFormatSix(t)
	a := w.ledger("a")
	kept := a.Checkpoint()
	w.submit(w.call("sale", "a", "put k 1 call b [ put k 1 ]"))
	w.run()
	for n := range 3 {
		w.accept(must(a.CutInFormat6(kept, ledger.CutTerms{}, true)), "b", "c", "d")
		if state := a.Inspect().Cut; !state.Closed || len(state.Later) != 1 {
			t.Fatalf("after %d whole cuts, closed: %t, with the objections %v", n+1, state.Closed, state.Later)
		}
		kept = a.Checkpoint()
	}
	for _, whole := range []bool{false, true} {
		if w.accept(must(a.CutInFormat6(a.Checkpoint(), ledger.CutTerms{}, whole)), "b", "c", "d"); a.View().Cut.Closed {
			t.Fatalf("the loss is admitted, and a has the objections %v", a.Inspect().Cut.Later)
		}
	}
	w.wantSaleDroppedBy("a")
}

func TestAPeerDoesNotObjectToALossThatAnEarlierCutAdmitted(t *testing.T) {
	w := newCutWorldOfFormatSix(t)
	a := w.ledger("a")
	kept := a.Checkpoint()
	w.submit(w.call("sale", "a", "put k 1 call b [ put k 1 ]"))
	w.run()
	first := must(a.CutInFormat6(kept, ledger.CutTerms{}, false))
	w.enact("a", expulsion("b"))
	w.accept(first, "b", "c", "d")
	second := must(a.CutInFormat6(a.Checkpoint(), ledger.CutTerms{}, true))
	w.letIn("a", "b")
	if w.accept(second, "b", "c", "d"); a.View().Cut.Closed {
		t.Fatalf("a has the objections %v", a.Inspect().Cut.Later)
	}
	w.wantSaleDroppedBy("a")
}

func TestAWholeCutStaysClosedBelowAPeersLastBlock(t *testing.T) {
	w := newCutWorldOfFormatSix(t)
	a := w.ledger("a")
	kept := a.Checkpoint()
	w.submit(w.call("t", "a", "put k 1 call b [ put k 1 ]"))
	w.run()
	later := a.Checkpoint()
	first := must(a.CutInFormat6(kept, ledger.CutTerms{}, true))
	w.accept(first, "b", "c", "d")
	if state := a.Inspect().Cut; !state.Closed || len(state.Later) != 1 || state.Later[0].Peer != "b" || len(w.splits()) > 0 {
		t.Fatalf("got %v", state)
	}
	w.accept(must(a.CutInFormat6(later, ledger.CutTerms{Handovers: first.Handovers}, false)), "b", "c", "d")
	if w.expect(map[string]bool{"a": true, "b": true}, "k"); a.View().Cut.Closed || len(w.splits()) > 0 {
		t.Errorf("with the blocks found, got %v and %v", a.View().Cut, w.splits())
	}
}
