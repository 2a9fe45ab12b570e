package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

func newWorldOfFormatSix(t *testing.T) cutWorld {
	w := cutWorld{newWorld(t, "", nil)}
	w.upgrade(6)
	return w
}

// restateLimits has a new ledger enact its first proposal, which changes nothing.
func (w cutWorld) restateLimits(name string) {
	w.enact(name, &wire.Proposal{Change: &wire.Proposal_Limits{Limits: w.ledger(name).Inspect().Limits}})
}

func TestANewLedgerRefusesAFounderThatTheOthersHaveExpelled(t *testing.T) {
	w := newWorldOfFormatSix(t)
	w.run()
	for _, name := range []string{"a", "b", "c"} {
		w.enact(name, expulsion("d"))
	}
	for _, name := range []string{"d", "a", "b", "c"} {
		w.letIn(name, "e")
		w.run()
		w.submit(w.call(name, "d", "call e [ put k 1 ]"))
		if w.run(); w.outcomes[name].Fault.GetCause() != string(reason.Unvouched) {
			t.Errorf("once %s has registered e: %s", name, describe(w.outcomes[name]))
		}
	}
	w.submit(w.call("sound", "a", "call e [ put sound 1 ]"))
	w.run()
	w.expect(map[string]bool{"e": false}, "k")
	w.expect(map[string]bool{"e": true}, "sound")
}

func TestALedgerSaysWhichFoundersItRefuses(t *testing.T) {
	w := newWorldOfFormatSix(t)
	w.run()
	w.enact("a", expulsion("d"))
	for _, name := range []string{"a", "b", "c", "d"} {
		w.letIn(name, "e")
	}
	for _, refused := range []string{"d", ""} {
		w.run()
		for _, peer := range w.ledger("e").Inspect().Peers {
			if peer.Unvouched != (peer.Ledger == refused) {
				t.Errorf("e should refuse %q, and has %v", refused, peer)
			}
		}
		w.restateLimits("e")
	}
}

func TestTwoExpelledFoundersCannotVouchForEachOther(t *testing.T) {
	w := newWorldOfFormatSix(t)
	w.run()
	for _, name := range []string{"c", "d"} {
		w.wantAnswer("a", expulsion(name), "")
		w.wantAnswer("b", expulsion(name), "")
		w.letIn(name, "e")
	}
	w.run()
	w.submit(w.call("x", "d", "call e [ put k 1 ]"))
	w.run()
	w.expect(map[string]bool{"e": false}, "k")
}

func TestAFounderInFormatFiveVouchesForNobody(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	w.ledger("e").Format = 6
	founders := *w.world
	founders.ledgers = w.ledgers[:4]
	founders.upgrade(5)
	for _, name := range []string{"a", "b", "c"} {
		w.enact(name, expulsion("d"))
	}
	for _, name := range []string{"a", "b", "c", "d"} {
		w.letIn(name, "e")
	}
	w.run()
	w.submit(w.call("x", "d", "call e [ put k 1 ]"))
	w.run()
	w.expect(map[string]bool{"e": false}, "k")
}

func TestARefusedFirstProposalLetsNoExpelledFounderIn(t *testing.T) {
	w := newWorldOfFormatSix(t)
	w.run()
	for _, name := range []string{"a", "b", "c"} {
		w.enact(name, expulsion("d"))
	}
	for _, name := range []string{"a", "b", "c", "d"} {
		w.letIn(name, "e")
	}
	for range 2 {
		if w.enact("e", &wire.Proposal{Change: &wire.Proposal_Limits{Limits: &wire.Limits{IdRetentionMs: -1}}}) == "" {
			t.Fatal("it should be refused")
		}
	}
	w.run()
	w.submit(w.call("t", "d", "call e [ put k 1 ]"))
	if w.run(); w.outcomes["t"].Fault.GetCause() != string(reason.Unvouched) {
		t.Error(describe(w.outcomes["t"]))
	}
}

func TestASwitchThatIsAFirstProposalLetsNoExpelledFounderIn(t *testing.T) {
	w := newWorldOfFormatSix(t)
	w.run()
	w.enact("a", expulsion("d"))
	for _, name := range []string{"a", "b", "c", "d"} {
		w.letIn(name, "e")
	}
	w.run()
	w.switchFormat("e")
	for _, peer := range w.ledger("e").Inspect().Peers {
		if peer.Unvouched != (peer.Ledger == "d") {
			t.Error("e has", peer)
		}
	}
}
