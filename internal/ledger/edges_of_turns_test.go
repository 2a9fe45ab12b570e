package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestADryRunThatFundsItsParallelDebitsPassesAtOnce(t *testing.T) {
	w := newWorld(t, "a f 0", nil)
	w.submit(asDryRun(w.fresh("t", "a", "add f 100 start a [ add f -60 ] start a [ add f -40 ] join 0 join 1 balance f"), true))
	w.wantEnding("t", "t#1 rehearsed")
	w.leaveInDoubt("a", "add f 100")
	w.submit(asDryRun(w.fresh("u", "a", "add f 100 start a [ add f -60 ] start a [ add f -40 ]"), true))
	w.wantEnding("u", "u#1 rehearsed")
}

func TestADealTakesTurnsAtAnAccountThatAlwaysHasCreditsInFlight(t *testing.T) {
	w := newWorld(t, "a f 10\na g 0", nil)
	call := w.fresh("t", "a", "start a [ add f -10 add f 10 ] start a [ add f -10 ] start a [ add g -10 ] start a [ add g 10 ]")
	for n := 0; n < 100 && !w.committed("t"); n++ {
		w.submit(w.fresh(fmt.Sprint("passing", n), "a", "add g 10 call b [ ] add g -10"))
		if w.hop(); n < 2 {
			w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(call, uint32(n+1))}})
		}
	}
	if !w.committed("t") {
		t.Errorf("the deal has got as far as %s", describe(w.outcomes["t"]))
	}
}

func TestTheFirstCallOfANewLedgerIsJudgedAsAnyOther(t *testing.T) {
	const branches = "call b [ start b [ call b [ add f -10 add f 10 ] ] start b [ add f -10 ] ]"
	for _, dry := range []bool{false, true} {
		w := newWorld(t, "b f 10\nb secret 10", nil)
		b, e := w.ledger("b"), w.ledger("e")
		w.block(b, &wire.Payload{Decrees: [][]byte{b.Decree(registration(e.View().Validators))}})
		w.trustFounders("e")
		call, want := w.fresh("t", "e", branches), "committed"
		if dry {
			call, want = asDryRun(w.fresh("t", "e", "call b [ add secret -11 ]"), true), "rehearsed"
		}
		w.persist(0, call)
		w.wantEnding("t", want)
	}
}

func TestBranchesOfARootThatHasYetToBeHeardLeaveNothingToTheirArrival(t *testing.T) {
	w := newWorldOfFormatFour(t, "b f 10")
	b, c, e := w.ledger("b"), w.ledger("c"), w.ledger("e")
	must(0, b.UpgradeTo(6, w.nowMs))
	for _, l := range []*testbed.Ledger{b, c, w.ledger("d")} {
		w.block(l, &wire.Payload{Decrees: [][]byte{l.Decree(registration(e.View().Validators))}})
	}
	must(0, e.UpgradeTo(6, w.nowMs))
	w.cut["e>b"] = true
	w.submit(w.fresh("t", "e", "call c [ start d [ call b [ add f -10 add f 10 ] ] start b [ add f -10 ] ]"))
	w.wantEnding("t", "refused conflict")
}
