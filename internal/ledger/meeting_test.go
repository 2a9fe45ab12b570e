package ledger_test

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// greet gives every ledger some blocks, 100 ms apart, whether or not it wants them. Ledgers that are idle meet in those.
func (w *world) greet(blocks int) {
	for range blocks {
		w.nowMs += 100
		for _, l := range w.ledgers {
			sources := slices.DeleteFunc(slices.Clone(w.ledgers), func(from *testbed.Ledger) bool {
				return w.cut[from.Name+">"+l.Name] || l.View().Peers[from.Name] == nil
			})
			w.block(l, &wire.Payload{Deliveries: l.Undelivered(sources)})
		}
	}
}

func TestAPeerThatIsCutOffBeforeItsFirstUseIsSuspectedAsSoonAsAnyOther(t *testing.T) {
	suspectedAfter := func(used bool) (ms int64) {
		w := newWorld(t, "", nil)
		w.greet(10)
		if used {
			w.submit(w.fresh("first", "a", "call b [ ]"))
		}
		w.pass(1000)
		w.cut["a>b"], w.cut["b>a"] = true, true
		w.submit(w.fresh("t", "a", "call b [ ]"))
		for ; !w.ledger("a").View().Peers["b"].Suspected && ms < limits.SuspectCapMs; ms += limits.TickMs {
			w.pass(limits.TickMs)
		}
		return ms
	}
	if unused, used := suspectedAfter(false), suspectedAfter(true); unused > used || used > limits.OldHoldMs {
		t.Errorf("a peer is suspected after %d ms if it has been used, and otherwise after %d", used, unused)
	}
}

func TestAPeerThatStartsLateIsNeitherSuspectedNorTakenForDistant(t *testing.T) {
	w := newWorld(t, "", nil)
	w.cut["a>b"], w.cut["b>a"] = true, true
	w.greet(40)
	if w.ledger("a").View().Peers["b"].Suspected {
		t.Error("it is suspected, though nothing needs it")
	}
	clear(w.cut)
	w.greet(10)
	if trip := w.ledger("a").View().Peers["b"].RoundTripMs; trip == 0 || trip > 2*limits.TickMs {
		t.Errorf("its round trip is %d ms", trip)
	}
}
