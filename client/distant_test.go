package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// distant is slow to tell its health, and begins its streams late, so that their pages end elsewhere than the others'.
type distant struct {
	wireconnect.ValidatorServiceHandler
	roundTrip, offset time.Duration
}

func (d distant) Health(
	ctx context.Context, req *connect.Request[wire.HealthRequest],
) (*connect.Response[wire.HealthResponse], error) {
	select {
	case <-time.After(d.roundTrip):
		return d.ValidatorServiceHandler.Health(ctx, req)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (d distant) Follow(
	ctx context.Context, req *connect.Request[wire.HistoryRequest], stream *connect.ServerStream[wire.HistoryResponse],
) error {
	select {
	case <-time.After(d.offset):
		return d.ValidatorServiceHandler.Follow(ctx, req, stream)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestADistantFollowerKeepsUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, ms := range []int{300, 550, 950, 1500} {
		roundTrip := time.Duration(ms) * time.Millisecond
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { followFromAfar(t, roundTrip) })
		})
	}
}

func followFromAfar(t *testing.T, roundTrip time.Duration) {
	const blocks, mostBehind, blockTime = 600, 100, 50 * time.Millisecond
	s := newScriptOn(t, listenInMemory)
	for seat, d := range s.doors {
		d.ValidatorServiceHandler = distant{d.server, roundTrip, time.Duration(seat) * blockTime}
		d.become(d.ValidatorServiceHandler)
	}
	var sealed atomic.Int64
	var sealing sync.WaitGroup
	defer sealing.Wait()
	sealing.Go(func() {
		for n := range blocks {
			time.Sleep(blockTime)
			event := &wire.Event{Signers: []string{"alice"}, Id: fmt.Sprint(n)}
			s.with(func() { s.seal(nil, &wire.Leaf{Statement: &wire.Leaf_Event{Event: event}}) })
			sealed.Add(1)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*blocks*blockTime)
	defer cancel()
	var seen int64
	for entry, err := range s.client().History(ctx, alice, "cash", client.Range{Follow: true}) {
		if err != nil || entry.GetEvent().Id != fmt.Sprint(seen) {
			t.Fatalf("entry %d: %v, %v", seen, entry.Leaf, err)
		}
		if behind := sealed.Load() - seen; behind > mostBehind {
			t.Fatalf("entry %d came %d blocks late", seen, behind)
		}
		if seen++; seen == blocks {
			return
		}
	}
}
