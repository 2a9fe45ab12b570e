package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// shrink leaves the first four seats, and returns a function that gives the others theirs again.
func (s *script) shrink() (grow func()) {
	handOver := func(next *certifytest.Committee) {
		s.with(func() {
			view := *s.view.Load()
			view.Validators, view.Handovers = next.Set, append(view.Handovers, s.seal(next.Set))
			s.view.Store(&view)
			s.committee = next
			s.seal(nil)
		})
	}
	all := s.committee.Rotate().Rotate()
	handOver(s.committee.Resize(4))
	return func() { handOver(all) }
}

// editor changes the requests for history that it gets, and the pages that it gives.
type editor struct {
	wireconnect.ValidatorServiceHandler
	lastHeight uint64
	edit       func(*wire.HistoryResponse) error
}

func (e editor) History(
	ctx context.Context, req *connect.Request[wire.HistoryRequest],
) (*connect.Response[wire.HistoryResponse], error) {
	req.Msg.LastHeight = e.lastHeight
	reply, err := e.ValidatorServiceHandler.History(ctx, req)
	if err != nil {
		return nil, err
	}
	return reply, e.edit(reply.Msg)
}

// reticent says that there has been no handover.
type reticent struct {
	wireconnect.ValidatorServiceHandler
}

func (reticent) Handovers(
	context.Context, *connect.Request[wire.HandoversRequest],
) (*connect.Response[wire.HandoversResponse], error) {
	return connect.NewResponse(&wire.HandoversResponse{}), nil
}

func TestTwoLiarsHideNothingFromAFollowerThatBeganWithFourSeats(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		pace       time.Duration
		oldRelease bool
		paidFirst  bool
		stoodStill time.Duration
	}{
		"by streams":                 {},
		"by pages":                   {pace: time.Millisecond},
		"from an earlier release":    {oldRelease: true},
		"in a block before the rest": {pace: time.Millisecond, paidFirst: true, stoodStill: 2 * time.Minute},
		"just before, by pages":      {pace: time.Millisecond, paidFirst: true},
		"just before, by streams":    {paidFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t)
			grow, follower := s.shrink(), s.client()
			var skew atomic.Int64
			follower.SkewClock(&skew)
			var paidAt uint64
			payAndLie := sync.OnceFunc(func() {
				if c.paidFirst {
					skew.Store(int64(c.stoodStill))
					defer grow()
				} else {
					grow()
				}
				s.emit(1)
				s.with(func() { paidAt = s.height })
				for seat, d := range s.doors {
					var server wireconnect.ValidatorServiceHandler = d.server
					if seat < 2 {
						server = reticent{server}
					}
					edited := editor{server, paidAt, func(page *wire.HistoryResponse) error {
						switch {
						case seat < 2:
							page.Excerpts, page.Count = nil, 0
							if clear(page.BlockCounts); page.Last != nil {
								page.Last.Handovers, page.Last.Anchor = nil, nil
							}
						case seat < 4:
							return errors.New("it is busy")
						case c.oldRelease:
							page.Last = nil
						}
						return nil
					}}
					d.become(streamer{edited, new(atomic.Int64), func(context.Context, *wire.HistoryResponse) {}})
				}
			})
			span := client.Range{Follow: true, Pace: c.pace, Reached: func(at client.Cursor) {
				if payAndLie(); at.Height >= paidAt {
					t.Fatalf("it has reached %v without the entry of block %d", at, paidAt)
				}
			}}
			for entry, err := range follower.History(patient(t), alice, "cash", span) {
				if err != nil || entry.Header().Height != paidAt {
					t.Errorf("got %v, %v", entry.Leaf, err)
				}
				break
			}
		})
	}
}

func TestOnlyAQuorumCanSayThatThereIsNoObserverOrCut(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	c := s.client()
	for _, d := range s.doors[4:] {
		d.stop()
	}
	_, err := c.Observer(patient(t), "cash", "standby")
	wantError(t, err, client.ErrRefused, "unavailable")
	seed, keys := certifytest.Validator("stranger")
	s.serve(keys.Node, s.listen(seed))
	seeded := client.New(client.Config{Trust: c.Trust(), Seeds: map[string][]string{"cash": {seed.ApiAddress}}})
	if t.Cleanup(seeded.Close); seeded.LookForCut(patient(t), "cash") {
		t.Error("four validators and a stranger were believed")
	}
}
