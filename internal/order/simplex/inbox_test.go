package simplex

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
)

func TestFloodingPeerFillsOnlyItsOwnShare(t *testing.T) {
	for bytes, share := range map[int]int{1: budget.HeldBytes / budget.LeastHeld, limits.PayloadBytes: 3} {
		in := newInbox(budget.New(time.Now))
		for range 10_000 {
			in.receive(order.NodeKey{1}, nil, bytes)
		}
		in.receive(order.NodeKey{2}, nil, bytes)
		if len(in.inputs) != share+1 {
			t.Errorf("%d messages of %d bytes are queued, want %d and the other peer's", len(in.inputs), bytes, share)
		}
	}
}
