package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// admit starts an observer, which the script's clients then use.
func (s *script) admit() *door {
	public, keys := certifytest.Validator("standby")
	d := s.serve(keys.Node, s.listen(public))
	s.observers = map[string]string{"cash": public.Name}
	s.listed.Store(public)
	s.with(func() { s.observing = append(s.observing, d) })
	return d
}

// emit seals some blocks, each with an event of alice's.
func (s *script) emit(blocks int) {
	s.with(func() {
		for n := range blocks {
			s.seal(nil, &wire.Leaf{Statement: &wire.Leaf_Event{Event: &wire.Event{Signers: []string{"alice"}, Id: fmt.Sprint(n)}}})
		}
	})
}

// tallied counts the requests for history and statements that it gets, and the blocks of entries that it sends.
type tallied struct {
	wireconnect.ValidatorServiceHandler
	requests, sent *atomic.Int64
	lie            func(context.Context, *wire.HistoryResponse) error
}

func (y tallied) History(
	ctx context.Context, req *connect.Request[wire.HistoryRequest],
) (*connect.Response[wire.HistoryResponse], error) {
	y.requests.Add(1)
	reply, err := y.ValidatorServiceHandler.History(ctx, req)
	if err == nil && y.lie != nil {
		err = y.lie(ctx, reply.Msg)
	}
	if err != nil {
		return nil, err
	}
	y.sent.Add(int64(len(reply.Msg.Excerpts)))
	return reply, nil
}

func (y tallied) Postings(
	ctx context.Context, req *connect.Request[wire.PostingsRequest],
) (*connect.Response[wire.PostingsResponse], error) {
	y.requests.Add(1)
	return y.ValidatorServiceHandler.Postings(ctx, req)
}

func tally(doors ...*door) tallied {
	y := tallied{requests: new(atomic.Int64), sent: new(atomic.Int64)}
	for _, d := range doors {
		y.ValidatorServiceHandler = d.server
		d.become(y)
	}
	return y
}

func wantEvents(t *testing.T, c *client.Client, span client.Range, count int) {
	t.Helper()
	seen := 0
	for entry, err := range c.History(patient(t), alice, "cash", span) {
		if err != nil || entry.GetEvent().Id != fmt.Sprint(seen) {
			t.Fatalf("entry %d: %v, %v", seen, entry.Leaf, err)
		}
		seen++
	}
	if seen != count {
		t.Fatalf("it has read %d entries of %d", seen, count)
	}
}

func TestAnObserverSendsHistoryAndTheValidatorsOnlyCountIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		observer, seats := tally(s.admit()), tally(s.doors[:]...)
		s.emit(500)
		wantEvents(t, s.client(), client.Range{}, 500)
		if observer.sent.Load() != 500 || seats.sent.Load() != 0 || seats.requests.Load() == 0 {
			t.Fatalf("the observer sent %d blocks, and the seats %d", observer.sent.Load(), seats.sent.Load())
		}
		seats.requests.Store(0)
		if wantEvents(t, s.client(), client.Range{ObserverAlone: true}, 500); seats.requests.Load() > 0 {
			t.Fatalf("the seats were asked %d times", seats.requests.Load())
		}
	})
}

func TestAnObserverCanHideNoHistory(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(context.Context, *wire.HistoryResponse) error{
		"a block is left out": func(_ context.Context, page *wire.HistoryResponse) error {
			page.Excerpts = page.Excerpts[min(1, len(page.Excerpts)):]
			return nil
		},
		"all is pruned": func(_ context.Context, page *wire.HistoryResponse) error {
			page.Reset()
			page.Oldest = 400
			return nil
		},
		"the member is unknown": func(context.Context, *wire.HistoryResponse) error {
			return connect.NewError(connect.CodeUnauthenticated, errors.New("no such member"))
		},
		"nothing is sent": func(ctx context.Context, _ *wire.HistoryResponse) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScriptOn(t, listenInMemory)
				d := s.admit()
				observer := tally(d)
				observer.lie = lie
				d.become(observer)
				s.emit(500)
				if wantEvents(t, s.client(), client.Range{}, 500); observer.requests.Load() == 0 {
					t.Fatal("the observer was never asked")
				}
			})
		})
	}
}

func TestAnObserverCanHideNothingFromAFollower(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		d, lies := s.admit(), new(atomic.Int64)
		d.become(streamer{d.server, new(atomic.Int64), func(_ context.Context, page *wire.HistoryResponse) {
			lies.Add(int64(len(page.Excerpts)))
			page.Excerpts = nil
		}})
		if followRounds(t, s, 1, 6, func(int) { time.Sleep(time.Second) }); lies.Load() == 0 {
			t.Fatal("the observer never had a chance to lie")
		}
	})
}

func TestAnObserverThatIsRemovedGetsNoMorePermits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		observer, c := tally(s.admit()), s.client()
		s.emit(5)
		wantEvents(t, c, client.Range{}, 5)
		s.listed.Store(nil)
		time.Sleep(time.Minute)
		observer.requests.Store(0)
		wantEvents(t, c, client.Range{}, 5)
		for _, err := range c.History(patient(t), alice, "cash", client.Range{ObserverAlone: true}) {
			if !errors.Is(err, client.ErrRejected) || !strings.Contains(err.Error(), "no observer") {
				t.Fatal(err)
			}
		}
		if observer.requests.Load() > 0 {
			t.Fatalf("it was asked %d times", observer.requests.Load())
		}
	})
}

func TestTwoLiarsCannotMakeUpAnObserver(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	madeUp, _ := certifytest.Validator("made-up")
	lie := &wire.HealthResponse{Observers: []*wire.Validator{madeUp, madeUp, madeUp}}
	replies := []*wire.HealthResponse{lie, lie, nil}
	if observers := s.client().ObserversIn(s.committee.Set, replies); len(observers) > 0 {
		t.Fatal("it believes in", observers[0].Name)
	}
}

// On a real clock, a crowded machine could make the client give up on the observer.
func TestAStatementComesFromTheObserverWhileThatAnswers(t *testing.T) {
	synctest.Test(t, askObserverAndSeats)
}

func askObserverAndSeats(t *testing.T) {
	b := newBankOn(newScriptOn(t, listenInMemory), 0)
	d := b.admit()
	observer, seats, c := tally(d), tally(b.doors[:]...), b.client()
	for range 20 {
		b.credit("bob", 5)
	}
	if b.expect(c, client.Period{}, 0, present); observer.requests.Load() == 0 {
		t.Fatal("the observer was not asked")
	}
	d.stop()
	if b.expect(c, client.Period{}, 0, present); seats.requests.Load() == 0 {
		t.Fatal("the seats were not asked")
	}
}

// gapped cannot follow a balance's links back.
type gapped struct {
	wireconnect.ValidatorServiceHandler
}

func (gapped) Postings(
	context.Context, *connect.Request[wire.PostingsRequest],
) (*connect.Response[wire.PostingsResponse], error) {
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("a gap"))
}

func TestAStatementThatTheValidatorsHavePrunedSaysWhyTheObserverFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBankOn(newScriptOn(t, listenInMemory), 64<<10)
		d := b.admit()
		d.become(gapped{d.server})
		for range 300 {
			b.credit("bob", 1)
		}
		_, _, err := statement(t.Context(), b.client(), between(1, 300))
		if codeOf(err) != client.CodePruned || !strings.Contains(err.Error(), "a gap") {
			t.Errorf("got %v", err)
		}
	})
}
