package snapshot_test

import (
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/nodepb"
)

func TestOthersAreAskedIfTheFirstLieOrSayNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{t: t}
		for seat := 1; seat < 5; seat++ {
			l.serve(seat, height, "good", nil)
		}
		l.serve(5, height, "bad", nil)
		l.serve(6, height, "good", nil)
		l.delay = func(from order.NodeKey, transfer *nodepb.Transfer) {
			if from == key(6) && transfer.GetHeld() == nil {
				time.Sleep(time.Minute)
			}
		}
		began := time.Now()
		if l.wantGoodState(); time.Since(began) > 10*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
		time.Sleep(2 * time.Minute)
	})
}

func TestANewcomerWaitsForTheCheckpointThatIsBeingWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{t: t}
		for seat := 1; seat < 7; seat++ {
			server, state := l.serve(seat, height-1, "good", nil)
			server.Expect(height)
			time.AfterFunc(time.Second, func() { server.Add(height, state.Snapshot()) })
		}
		l.wantGoodState()
	})
}
