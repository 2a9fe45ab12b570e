package ledger_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func newPortlessWorldOfFormatSeven(t *testing.T) portWorld {
	t.Parallel()
	w := portWorld{cutWorld{newWorld(t, "", nil)}, new(outside.System)}
	w.upgrade(7)
	w.ledgers, w.restarts = w.ledgers[:4], true
	w.run()
	return w
}

func (w portWorld) switchAll() {
	for _, l := range w.ledgers {
		must(0, l.Upgrade(w.nowMs))
	}
}

func TestASwitchPutsInDoubtWhatAnEarlierCutHasLeftUnsettled(t *testing.T) {
	for root, script := range purchases {
		for _, when := range []string{"closed", "open"} {
			t.Run(root+" "+when, func(t *testing.T) {
				w := newPortlessWorldOfFormatSeven(t)
				require.Empty(t, w.enact("b", bobsPort(nil)))
				w.run()
				keptByRoot, kept := w.ledger(root).Checkpoint(), w.ledger("b").Checkpoint()
				w.submit(w.call("fund", root, "open n add n 1"))
				id := w.payFor(root, script)
				ofPort := must(w.ledger("b").CutInFormat7(kept))
				if root != "b" {
					w.acceptOnly(must(w.ledger(root).CutInFormat7(keptByRoot)), "b", "c", "d")
				}
				w.acceptOnly(ofPort, "a", "c", "d")
				if when == "open" {
					w.run()
				}
				w.switchAll()
				w.run()
				w.run()
				w.wantUndecided(w.sendAgain("x", root, script, 2))
				require.Empty(t, w.enact("b", forgetting(id, root)))
				require.Nil(t, w.audit(w.status().Review, true).Fault)
				w.run()
				w.wantNeverDenied("x")
				require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendAgain("new", root, "put k 1", 1).GetStatus())
			})
		}
	}
}

func TestASwitchRevivesNoCutThatHasBeenDealtWith(t *testing.T) {
	w := newPortlessWorldOfFormatSeven(t)
	w.accept(must(w.ledger("b").CutInFormat7(w.ledger("b").Checkpoint())), "a", "c", "d")
	w.switchAll()
	w.run()
	require.EqualValues(t, reason.NoPort, w.sendAgain("x", "b", "ask x", 1).Fault.GetCause())
	require.Empty(t, w.enact("b", bobsPort(nil)))
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendAgain("y", "b", "put k 1", 1).GetStatus())
}

func TestLedgersThatWereFoundedAgainInFormatSevenTellEachOtherOnceTheySwitch(t *testing.T) {
	old := newTimerWorld(t)
	ofRoot := old.exportOf("a")
	old.submit(old.fresh("lost", "a", "call b [ add n 1 ]"))
	old.run()

	w := newPortlessWorldOfFormatSeven(t)
	w.foundOn("a", ofRoot)
	w.foundOn("b", old.exportOf("b"))
	w.switchAll()
	w.run()
	w.sendAgain("lost", "a", "call b [ add n 1 ]", 2)
	w.run()
	require.Equal(t, "1", w.count("b"))
}

func TestAUUIDThatFormatSevenHasPaidEarlyIsNotPaidAgainAtItsDate(t *testing.T) {
	w := newPortlessWorldOfFormatSeven(t)
	require.Empty(t, w.enact("b", bobsPort(nil)))
	dateMs := w.nowMs + 20_000
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.payUnnamed(datedID(dateMs), "b", "ask x").GetStatus())
	w.nowMs = dateMs
	w.carry()
	w.sendAgain(datedID(dateMs), "b", "ask x", 2)
	var verdict error
	if len(w.report("bob")) > 0 {
		verdict = errors.New("the port is asked again")
	}
	knownbug.Expect(t, verdict, "asked again")
}

func TestAPeersNewPortHoldsUpASwitchedRootOnlyIfThePeerMayHaveLostIt(t *testing.T) {
	for name, peerIsClosed := range map[string]bool{"open at its switch": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			w := newPortlessWorldOfFormatSeven(t)
			w.accept(must(w.ledger("a").CutInFormat7(w.ledger("a").Checkpoint())), "b", "c", "d")
			w.acceptOnly(must(w.ledger("b").CutInFormat7(w.ledger("b").Checkpoint())), "a", "c", "d")
			if !peerIsClosed {
				w.run()
			}
			w.switchAll()
			w.run()
			w.run()
			require.Empty(t, w.enact("b", bobsPort(nil)))
			w.run()
			if peerIsClosed { // Both may have been cut for one loss, in which that port has paid.
				w.wantUndecided(w.sendAgain("y", "a", "put k 1", 1))
				require.Nil(t, w.audit(w.status().Review, true).Fault)
				w.run()
			}
			require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendAgain("y", "a", "put k 1", 2).GetStatus())
		})
	}
}

// cutAfterDeposit has b lose, in format 7, the payment that a timer of a's is to collect.
func (w portWorld) cutAfterDeposit() *wire.Succession {
	w.submit(w.call("lend", "a", "attempt due 9000 [ either [ call b [ add n -1 ] ] [ put defaulted 1 ] ]"))
	kept := w.ledger("b").Checkpoint()
	w.submit(w.call("deposit", "b", "open n add n 1"))
	return must(w.ledger("b").CutInFormat7(kept))
}

func TestASwitchHoldsTimersForAPeerThatIsLevelAndStillClosed(t *testing.T) {
	w := newPortlessWorldOfFormatSeven(t)
	w.acceptOnly(w.cutAfterDeposit(), "a", "c", "d")
	w.switchAll()
	w.run()
	w.live(20_000)
	var verdict error
	if w.ledger("a").State()["s/defaulted"] != "" {
		verdict = errors.New("the loan has defaulted")
	}
	knownbug.Expect(t, verdict, "has defaulted")
}

func TestASwitchHoldsTimersOnlyForAPeerThatHasYetToComeBackFromItsCut(t *testing.T) {
	for name, isBack := range map[string]bool{"back": true, "not back": false} {
		t.Run(name, func(t *testing.T) {
			w := newPortlessWorldOfFormatSeven(t)
			file := w.cutAfterDeposit()
			for _, peer := range []string{"a", "c", "d"} {
				w.wantAnswer(peer, testbed.Acceptance(file), "")
			}
			if isBack {
				w.run()
				w.run()
			}
			require.Nil(t, w.ledger("a").Inspect().HeldTimers)
			w.switchAll()
			w.run()
			w.run()
			w.live(20_000)
			w.expect(map[string]bool{"a": isBack}, "defaulted")
			if isBack {
				return
			}
			require.EqualValues(t, reason.TimerAwaitsPeer, w.timersOf("alice")[0].Refusal.GetCause())
			w.submit(w.fresh("deposit", "b", "open n add n 1"))
			w.releaseTimers()
			w.live(5000)
			w.requireNoTimers()
			require.Equal(t, "0", w.count("b"))
			w.expect(map[string]bool{"a": false}, "defaulted")
		})
	}
}
