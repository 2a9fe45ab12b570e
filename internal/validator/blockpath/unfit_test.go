package blockpath

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

func TestALedgerThatMustSwitchRunsNoCallOfAPeerInFormatSix(t *testing.T) {
	w := newWorldOf(t, 6, 5)
	w.fx.each(func(v *validator) { v.TakesAll = false })
	leader, received := w.fx.leader, w.fx.View().Peers["cash"].Received
	id := w.cash.seat(w.cash.leader).submit("alice", "fx put")
	w.until("the call has an outcome", time.Minute, func() bool { return w.cash.outcomes[id] != nil })
	if outcome := w.cash.outcomes[id]; outcome.GetStatus() != wire.Status_STATUS_REFUSED {
		t.Fatalf("the call to a ledger in format 5 gives %v", outcome)
	}
	if now := w.fx.View().Peers["cash"].Received; now != received {
		t.Fatalf("fx has taken %d batches", now-received)
	}
	w.until("the stream goes on", time.Minute, func() bool { return w.fx.View().Peers["cash"].Received > received })
	if w.settle(); w.fx.leader != leader {
		t.Fatal("fx has replaced its leader")
	}
	seat, decree := w.fx.seat(leader), w.fx.Decree(testbed.UpgradeProposal())
	seat.step(func() { seat.Submit(w.now, []pool.Request{{Kind: pool.Decree, Raw: decree}}) })
	w.run(time.Second)
	w.cross(time.Second)
}
