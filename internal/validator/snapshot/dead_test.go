package snapshot_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// dying is a seat that lists the newest checkpoint for as long as it lives, and has no time to vouch for it.
type dying struct {
	link
	at time.Time
}

func (d dying) Receive(from order.NodeKey, _ []byte) {
	if time.Now().Before(d.at) {
		d.Send(from, encode(&nodepb.Transfer{Step: &nodepb.Transfer_Held{Held: &nodepb.Held{Heights: []uint64{height + 1}}}}))
	}
}

func TestSeatsThatHaveDiedHoldUpNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{t: t}
		for seat := 1; seat <= 3; seat++ {
			l.serve(seat, height, "good", nil)
		}
		l.serve(4, height+1, "later", nil)
		for _, seat := range []int{5, 6} {
			l.nodes.Store(key(seat), dying{link{l, key(seat), nil}, time.Now().Add(time.Second)})
		}
		l.delay = func(_ order.NodeKey, transfer *nodepb.Transfer) {
			if transfer.GetVouch() != nil { // So that it has every list before it has a vouch.
				time.Sleep(time.Second)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		record, err := l.fetcher().Fetch(ctx, 0, l.store())
		time.Sleep(time.Minute) // The delayed messages end.
		if must(t, err); record.GetHeight() != height {
			t.Fatalf("got height %d", record.GetHeight())
		}
	})
}
