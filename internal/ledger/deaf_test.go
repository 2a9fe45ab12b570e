package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// bulkFromB returns two ledgers that know their round trip, and a function that has b send a a large batch.
func bulkFromB(t *testing.T) (w *world, sendBulk func()) {
	w = newWorld(t, "", nil)
	w.submit(w.call("met", "a", "call b [ ]"), w.call("met2", "b", "call a [ ]"))
	w.hop()
	w.pass(500)
	sent := 0
	return w, func() {
		sent++
		w.submit(w.call(fmt.Sprint("bulk", sent), "b", fmt.Sprintf("call a [ put k%d %s ]", sent, strings.Repeat("x", 20_000))))
	}
}

func TestAPeerThatCannotHearIsSuspectedHoweverMuchItSends(t *testing.T) {
	w, sendBulk := bulkFromB(t)
	w.cut["a>b"] = true
	sendBulk()
	w.pass(50)
	w.submit(w.call("t", "a", "call b [ put k x ]"))
	for range (limits.SuspectAfterMs + 3*limits.TickMs) / 100 {
		sendBulk()
		w.pass(100)
	}
	if w.outcomes["t"] == nil || !w.ledger("a").View().Peers["b"].Suspected {
		t.Error("a still waits for b")
	}
}

func TestAPeerWhoseAcknowledgementIsBehindABacklogIsNotSuspected(t *testing.T) {
	w, sendBulk := bulkFromB(t)
	a, b := w.ledger("a"), w.ledger("b")
	w.cut["b>a"] = true
	var queued []*wire.Delivery
	for range 10 {
		sendBulk()
		last := uint64(len(b.Sent("a")))
		queued = append(queued, b.Delivery(a, last, last))
	}
	w.submit(w.call("t", "a", "call b [ put k x ]"))
	for _, delivery := range queued {
		w.pass(300)
		w.block(a, &wire.Payload{Deliveries: []*wire.Delivery{delivery}})
	}
	w.cut["b>a"] = false
	w.settle()
	w.wantCommitted("t")
}
