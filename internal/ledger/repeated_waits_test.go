package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// A method is run again after each wait, so waiting for many keys in turn costs their square. Its own lane must pay for that.
func TestAMethodThatWaitsAgainAndAgainDelaysNoOtherMember(t *testing.T) {
	const keys, waiters, budget = 300, 10, 20_000
	w := newWorld(t, "", &wire.Limits{BlockSteps: budget})
	b, d := w.ledger("b"), newRogue(w)
	reads := ""
	for n := range uint64(keys) {
		d.start(d.call(d.tree(n), "b/s.run", fmt.Sprintf("put k%d 1", n), 0))
		reads += fmt.Sprintf("get k%d ", n)
	}
	for n := range waiters {
		w.submit(w.fresh(fmt.Sprint("waiter", n), "b", reads))
	}
	// One block frees the keys one after another.
	for n := range uint64(keys) {
		d.batches["b"] = append(d.batches["b"], testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Aborts: []uint64{n}}))
	}
	payload := &wire.Payload{Deliveries: []*wire.Delivery{b.Forged("d", d.batches["b"][b.Received("d"):])}}
	small := w.fresh("small", "b", "put other 1")
	small.Signers = []string{"bob"}
	payload.Calls = [][]byte{testbed.SignCall(small, 1)}
	if steps := w.block(b, payload).Steps; steps > 10*budget {
		t.Errorf("the block took %d steps", steps)
	}
	w.wantCommitted("small")
	w.drain(b, &wire.Payload{})
	w.wantCommitted("waiter0", fmt.Sprint("waiter", waiters-1))
}
