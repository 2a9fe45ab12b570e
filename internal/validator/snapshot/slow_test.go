package snapshot_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/snapshot"
)

// serveLive starts a seat that goes on making checkpoints.
func (l *ledger) serveLive(ctx context.Context, seat int) *snapshot.Server {
	server, state := l.serve(seat, height, "good", nil)
	go func() {
		for later := uint64(height + 1); ; later++ {
			select {
			case <-ctx.Done():
				return
			case <-time.After(limits.CheckpointEveryMs * time.Millisecond):
				server.Add(later, state.Snapshot())
			}
		}
	}()
	return server
}

func TestASlowLinkCarriesEachPartAboutOnce(t *testing.T) {
	const parts = 60
	for _, eachPart := range []time.Duration{2 * time.Second, 20 * time.Second} {
		t.Run(fmt.Sprint(eachPart), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				defer synctest.Wait()
				defer cancel()
				var carried atomic.Int64
				wire := make(chan struct{}, 1)
				l := &ledger{t: t, parts: parts - 8, delay: func(_ order.NodeKey, transfer *nodepb.Transfer) {
					if transfer.GetPart() == nil {
						return
					}
					carried.Add(1)
					wire <- struct{}{}
					select {
					case <-ctx.Done():
					case <-time.After(eachPart):
					}
					<-wire
				}}
				for seat := 1; seat <= 4; seat++ {
					l.serveLive(ctx, seat)
				}
				if l.wantGoodState(); carried.Load() > parts*3/2 {
					t.Fatalf("the link was given %d parts for a snapshot of %d", carried.Load(), parts)
				}
			})
		})
	}
}

func TestRequestsThatALinkHasLostAreMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		l := &ledger{t: t, delay: func(_ order.NodeKey, transfer *nodepb.Transfer) {
			if transfer.GetFetch() != nil && time.Since(began) < 5*time.Second {
				time.Sleep(time.Hour)
			}
		}}
		for seat := 1; seat <= 3; seat++ {
			l.serve(seat, height, "good", nil)
		}
		l.wantGoodState()
		time.Sleep(time.Hour)
	})
}

func TestAPinLapsesWithoutProgressOrWhenTheDiskIsFull(t *testing.T) {
	for name, test := range map[string]struct{ progress, cramped, kept bool }{
		"progress": {true, false, true}, "no progress": {false, false, false}, "a full disk": {true, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := &ledger{t: t}
				server, state := l.serve(1, height, "good", nil)
				server.Cramped = func() bool { return test.cramped }
				var oldest uint64
				for step := range uint32(30) {
					wanted := &nodepb.Part{Height: height}
					if test.progress {
						wanted.Index = step / 5
					}
					server.Receive(key(asker), encode(&nodepb.Transfer{Step: &nodepb.Transfer_Pin{Pin: height}}))
					time.Sleep(20 * time.Second)
					server.Receive(key(asker), encode(&nodepb.Transfer{Step: &nodepb.Transfer_Fetch{Fetch: wanted}}))
					oldest = server.Add(height+1+uint64(step), state.Snapshot())
				}
				if kept := oldest == height; kept != test.kept {
					t.Fatalf("after ten minutes the oldest checkpoint is %d", oldest)
				}
			})
		})
	}
}
