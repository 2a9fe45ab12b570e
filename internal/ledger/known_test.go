package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/wire"
)

func TestBranchesThatCallOtherLedgersTakeTheirTurnsInFewRounds(t *testing.T) {
	const branches = 20
	w := newWorld(t, "b f 10", nil)
	w.persist(0, w.fresh("t", "a", strings.Repeat("start b [ add f -5 call c [ ] add f -5 add f 10 ] ", branches)))
	w.wantEnding("t", "committed")
	var verdict error
	if sent := len(w.ledger("a").Sent("b")); sent >= branches {
		verdict = fmt.Errorf("the root has sent a batch for each turn, %d in all", sent)
	}
	knownbug.Expect(t, verdict, "a batch for each turn")
}

func TestATreeFromFormatFiveEndsAfterACutWithoutALedgerThatWasLongExpelled(t *testing.T) {
	w := newCutWorldOfFormatFive(t, nil)
	for _, name := range []string{"a", "b", "d"} {
		w.enact(name, expulsion("c"))
	}
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.hops("ab")
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "d")
	w.linger()
	w.switchFormat("b")
	var verdict error
	if len(w.savedBy("b").Presences) > 0 {
		verdict = fmt.Errorf("b keeps the tree in doubt for want of %v", w.ledger("b").Inspect().Peers[0].Unheard)
	}
	knownbug.Expect(t, verdict, "for want of [c]")
}

func TestALedgerThatMustSwitchRunsNoCallOfAPeerInFormatSix(t *testing.T) {
	w := newCutWorldOfFormatFive(t, nil)
	w.switchToFormatSix("a")
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.settle()
	var verdict error
	if ending := describe(w.outcomes["sale"]); !strings.Contains(ending, "refused unavailable") {
		verdict = fmt.Errorf("the call to a ledger in format 5 gives %q", ending)
	}
	knownbug.Expect(t, verdict, "committed")
}

func TestACallInFormatSixProbesNoHiddenKeyAmongTheRawIDs(t *testing.T) {
	w := newWorld(t, "a secret/1 {}", nil)
	for _, format := range []uint32{2, 3, 6} {
		w.runIn(format)
	}
	w.activateWith(1, &wire.RawIds{Prefixes: []string{"secret"}})
	for _, id := range []string{"secret/1", "secret/2"} {
		w.runAs("bob", id, "claim", "")
	}
	var verdict error
	if there, absent := w.outcomes["secret/1"], w.outcomes["secret/2"]; there.GetStatus() != absent.GetStatus() {
		verdict = fmt.Errorf("a hidden key that is there gives %q, and another %q", describe(there), describe(absent))
	}
	knownbug.Expect(t, verdict, "a hidden key that is there")
}
