package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
)

func TestProposalsOnALedgerThatWasPutBackHideNoLostDeposit(t *testing.T) {
	for proposals := 1; proposals <= 5; proposals++ {
		w := newCutWorld(t, nil)
		a := w.ledger("a")
		w.enactAtA(bobsRole(true))
		image := a.Checkpoint()
		w.enactAtA(bobsKey("new"))
		must(0, a.Restart(image))
		for i := range proposals {
			if w.enact("a", expulsion("d")); i < proposals-1 {
				w.letIn("a", "d")
			}
		}
		w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{})), "b", "c")
		if a.View().Members["bob"] != nil {
			t.Errorf("after %d proposals, the stolen key is not barred", proposals)
		}
	}
}

func TestAFaultyPeerPassesNoOutdatedDepositOffAsLost(t *testing.T) {
	for _, altered := range []bool{false, true} {
		w := newCutWorld(t, nil)
		a, saved := w.ledger("a"), new(ledgerpb.Saved)
		w.enactAtA(bobsRole(true), bobsRole(false))
		must(0, proto.Unmarshal(a.Save(), saved))
		w.enactAtA(bobsRole(true))
		outdated := saved.Charter.Deposit
		if altered {
			outdated.Tokens = []uint64{1}
		}
		w.cutBesideLiar(a.Checkpoint(), &ledgerpb.Levelling{Standing: &ledgerpb.Standing{Deposit: outdated}})
		if len(outdated.Revoked) == 0 || !a.View().Members["bob"].Auditor {
			t.Errorf("%v has had %q revoked", outdated, a.View().Cut.Revoked)
		}
	}
}

func TestAnImageFromBeforeTheSwitchHidesNoLostDeposit(t *testing.T) {
	for _, switchesAgain := range []bool{false, true} {
		w := cutWorld{newWorld(t, "", nil)}
		w.ledgers, w.restarts = w.ledgers[:4], true
		w.runIn(7)
		a := w.ledger("a")
		w.enactAtA(bobsRole(true))
		image := a.Checkpoint()
		w.switchToNewest("a")
		w.enactAtA(bobsKey("new"))
		must(0, a.Restart(image))
		for range 3 {
			w.enact("a", expulsion("d"))
			w.letIn("a", "d")
		}
		if switchesAgain {
			w.switchToNewest("a")
		}
		w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{})), "b", "c", "d")
		if view := a.View(); view.Format < 8 || view.Members["bob"] != nil {
			t.Errorf("the stolen key is not barred in format %d, with a second switch: %t", view.Format, switchesAgain)
		}
	}
}
