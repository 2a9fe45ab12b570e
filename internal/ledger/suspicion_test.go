package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// meet has the ledgers call each other, so that each knows how quickly its peers answer.
func (w *world) meet() {
	for _, from := range w.ledgers {
		for _, to := range w.ledgers {
			if from.View().Peers[to.Name] != nil && to.View().Peers[from.Name] != nil {
				w.submit(w.call("meet-"+to.Name, from.Name, "call "+to.Name+" [ ]"))
			}
		}
	}
	w.nowMs++
	w.settle()
	w.log = nil
}

func TestAPeerHasLongerUntilItsRoundTripIsKnown(t *testing.T) {
	for name, c := range map[string]struct {
		format  uint32
		before  func(*world)
		afterMs int64
	}{
		"never heard":              {limits.Format, func(*world) {}, 3000},
		"heard after an outage":    {limits.Format, (*world).outage, 3000},
		"known to be quick":        {limits.Format, (*world).meet, 1400},
		"never heard, in format 3": {3, func(*world) {}, 1400},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "", nil)
			w.upgrade(c.format)
			c.before(w)
			w.cut["b>a"] = true
			w.submit(w.fresh("t", "a", "call b [ ]"))
			if w.pass(c.afterMs); w.ledger("a").View().Peers["b"].Suspected {
				t.Errorf("b is suspected within %d ms", c.afterMs)
			}
			if w.pass(3 * limits.TickMs); !w.ledger("a").View().Peers["b"].Suspected {
				t.Error("b is not suspected")
			}
		})
	}
}

// outage has b's first acknowledgement take too long to teach a anything.
func (w *world) outage() {
	w.cut["b>a"] = true
	w.submit(w.fresh("lost", "a", "call b [ ]"))
	for range limits.SlowestRoundTrip/limits.TickMs + 1 {
		w.pass(limits.TickMs)
		w.block(w.ledger("a"), &wire.Payload{})
	}
	w.heal()
}
