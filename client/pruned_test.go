package client_test

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// partial keeps history only from a height, and fails its first few requests for it.
type partial struct {
	wireconnect.ValidatorServiceHandler
	oldest   uint64
	failures *atomic.Int64
}

func (p partial) History(
	ctx context.Context, req *connect.Request[wire.HistoryRequest],
) (*connect.Response[wire.HistoryResponse], error) {
	switch {
	case p.failures != nil && p.failures.Add(-1) >= 0:
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("down"))
	case req.Msg.From.GetHeight() < p.oldest:
		return connect.NewResponse(&wire.HistoryResponse{Oldest: p.oldest}), nil
	}
	return p.ValidatorServiceHandler.History(ctx, req)
}

// A reader gives up when its time is over, so this runs on a clock of its own.
func TestHistoryThatThreeValidatorsKeepIsWaitedFor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, waitForHistoryThatThreeKeep)
}

func waitForHistoryThatThreeKeep(t *testing.T) {
	// The last two validators keep everything, and are down for the first rounds. Each call makes one block.
	for name, c := range map[string]struct {
		oldest [seven.Quorum]uint64
		from   client.Cursor
		want   []string
	}{
		"three have pruned":     {[...]uint64{3, 3, 3, 1, 1}, client.Cursor{}, []string{"a", "b", "c"}},
		"the same, at a cursor": {[...]uint64{3, 3, 3, 1, 1}, client.Cursor{Height: 1}, []string{"a", "b", "c"}},
		"five, but not as far":  {[...]uint64{3, 3, 3, 3, 2}, client.Cursor{}, []string{"b", "c"}},
	} {
		s := newScriptOn(t, listenInMemory)
		for _, id := range []string{"a", "b", "c"} {
			must(s.client().Do(patient(t), pay(id, alice)))
		}
		for seat, d := range s.doors {
			role := partial{ValidatorServiceHandler: d.server, failures: new(atomic.Int64)}
			if seat < seven.Quorum {
				role.oldest = c.oldest[seat]
			} else {
				role.failures.Store(4)
			}
			d.become(role)
		}
		var got []string
		for entry, err := range s.client().History(patient(t), alice, "cash", client.Range{From: c.from}) {
			if err != nil {
				t.Errorf("%s: %v", name, err)
			} else if event := entry.GetEvent(); event != nil {
				got = append(got, event.Id)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func firstError[T any](items iter.Seq2[T, error]) error {
	for _, err := range items {
		return err
	}
	return errors.New("there is nothing")
}

func TestHistoryWaitsForAsLongAsItsContextAllows(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const outage = 3 * client.DefaultPatience
	for limit, outlasts := range map[time.Duration]bool{0: false, outage / 2: false, 2 * outage: true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScriptOn(t, listenInMemory)
			must(s.client().Do(patient(t), pay("a", alice)))
			for _, d := range s.doors {
				role := partial{ValidatorServiceHandler: d.server, failures: new(atomic.Int64)}
				role.failures.Store(math.MaxInt64)
				d.become(role)
				time.AfterFunc(outage, func() { role.failures.Store(0) })
			}
			ctx, cancel := t.Context(), func() {}
			if limit > 0 {
				ctx, cancel = context.WithTimeout(ctx, limit)
			}
			defer cancel()
			err := firstError(s.client().History(ctx, alice, "cash", client.Range{}))
			gaveUp := errors.Is(err, client.ErrRefused) && strings.Contains(err.Error(), "down")
			if outlasts && err != nil || !outlasts && !gaveUp {
				t.Errorf("with a limit of %v: %v", limit, err)
			}
		})
	}
}

func TestAStatementWaitsForTheOneValidatorThatHasKeptIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBankOn(newScriptOn(t, listenInMemory), 0)
		for range 20 {
			b.credit("bob", 1)
		}
		b.meddle(seven.Seats, meddler{hear: func(*wire.PostingsRequest) { time.Sleep(3 * time.Second) }})
		b.meddle(seven.Seats-1, meddler{reply: func(r *wire.PostingsResponse) { r.Excerpts, r.Oldest = nil, 15 }})
		b.expect(b.client(), between(1, 20), 1, 20)
	})
}

func TestAQuietMembersPlaceMovesOnAndKeepsItsMark(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s, other := newScript(t), newScript(t)
	c := s.client()
	for _, id := range []string{"a", "b", "c"} {
		must(c.Do(patient(t), pay(id, alice)))
		must(other.client().Do(patient(t), pay("other-"+id, alice)))
	}
	var reached client.Cursor
	readHistory(t, c, bob, client.Range{Reached: func(cursor client.Cursor) { reached = cursor }})
	stored, _, err := c.Bookmark(patient(t), bob, "cash", reached)
	if err != nil || stored.Height < 3 || stored.Index >= 1e9 { // Released TypeScript SDKs read nine digits.
		t.Fatalf("got %v from %v: %v", stored, reached, err)
	}
	must(c.Do(patient(t), pay("d", bob)))
	if got, _ := readHistory(t, c, bob, client.Range{From: stored}); !slices.Equal(got, []string{"outcome d", "event d"}) {
		t.Errorf("got %v", got)
	}
	for _, err = range other.client().History(patient(t), bob, "cash", client.Range{From: stored}) {
		t.Log(err)
	}
	wantError(t, err, client.ErrRejected, client.CodeForeignCursor)
}

func TestAStatementBeginsWithTheLongestHistoryThatAnyValidatorKeeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBankOn(newScriptOn(t, listenInMemory), 0)
		for range 40 {
			b.credit("bob", 1)
		}
		var led atomic.Int64
		for seat, d := range b.doors {
			d.become(retaining{d.server, func(asked uint64) uint64 {
				switch seat {
				case 0: // It lies that its history begins just after whatever is asked.
					led.Add(1)
					return asked + 1
				case 1:
					return 20
				}
				return 35
			}})
		}
		if b.expect(b.client(), client.Period{}, 19, 40); led.Load() > 6 {
			t.Errorf("the liar was asked %d times", led.Load())
		}
	})
}

// retaining keeps postings only from some height.
type retaining struct {
	wireconnect.ValidatorServiceHandler
	oldest func(asked uint64) uint64
}

func (r retaining) Postings(
	ctx context.Context, req *connect.Request[wire.PostingsRequest],
) (*connect.Response[wire.PostingsResponse], error) {
	if oldest := r.oldest(req.Msg.From.GetHeight()); req.Msg.From.GetHeight() < oldest {
		return connect.NewResponse(&wire.PostingsResponse{Oldest: oldest}), nil
	}
	return r.ValidatorServiceHandler.Postings(ctx, req)
}
