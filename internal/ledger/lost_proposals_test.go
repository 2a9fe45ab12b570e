package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/knownbug"
)

// In each of these known issues, a ledger acts without knowing of a proposal that was enacted.

// forgetParticipant has a let a ledger in and commit a deal there, while b is in doubt. A cut then loses all that.
func (w cutWorld) forgetParticipant(name string, holderExpels bool) {
	a := w.ledger("a")
	if name == "e" {
		w.letIn("b", name)
	} else {
		w.enact("a", expulsion(name))
		w.enact("d", expulsion(name))
	}
	w.run()
	kept := a.Checkpoint()
	w.letIn("a", name)
	w.run()
	w.sell(name)
	if holderExpels {
		w.enact("b", expulsion(name))
	}
	if err := w.check(name, true); err != nil || len(w.savedBy("b").Presences) != 1 {
		w.t.Fatal("only b should be in doubt:", err)
	}
	w.accept(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.linger()
}

func TestAHolderAbortsNoDealOfAParticipantThatItsRootHasForgotten(t *testing.T) {
	for lost, name := range map[string]string{"return": "c", "registration": "e"} {
		for _, format := range []int{5, 6} {
			t.Run(fmt.Sprint(lost, " in format ", format), func(t *testing.T) {
				w := cutWorld{newWorld(t, "", nil)}
				if format == 5 {
					w.upgrade(5)
				}
				w.restarts = true
				w.run()
				w.forgetParticipant(name, format == 6)
				var verdict error
				if len(w.savedBy("b").Presences) == 0 { // It would be right to stay in doubt.
					verdict = w.check("b", true)
				}
				knownbug.Expect(t, verdict, "b has the write: false")
			})
		}
	}
}

func TestTwoExpelledFoundersCannotVouchForEachOther(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	w.run()
	for _, name := range []string{"c", "d"} {
		w.wantAnswer("a", expulsion(name), "")
		w.wantAnswer("b", expulsion(name), "")
		w.letIn(name, "e")
	}
	w.run()
	w.submit(w.call("x", "d", "call e [ put k 1 ]"))
	w.run()
	knownbug.Expect(t, w.check("e", false), "e has the write: true")
}

func TestACutLosesNoReplacementThatWasNotYetDue(t *testing.T) {
	for _, cut := range []bool{false, true} {
		w := newCutWorld(t, nil)
		a := w.ledger("a")
		kept, due := a.Checkpoint(), a.View().Height+50
		if w.enactAtA(builtInVersion(2, due)); a.View().Height >= due {
			t.Fatal("the replacement is due already")
		}
		if cut {
			w.accept(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d")
		}
		for a.View().Height <= due {
			w.run()
		}
		w.submit(w.call("x", "a", "put k 1"))
		var verdict error
		if version := a.Inspect().Contracts[0].Version; version != 2 && w.check("a", true) == nil {
			verdict = fmt.Errorf("version %d has run a call", version)
		}
		if cut {
			knownbug.Expect(t, verdict, "version 1 has run a call")
		} else if verdict != nil {
			t.Error(verdict)
		}
	}
}
