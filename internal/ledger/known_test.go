package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/knownbug"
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
