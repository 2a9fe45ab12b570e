package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/validator/pool"
)

func TestALedgerThatMakesNoBlocksIsSentNoMoreCalls(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := newScript(t)
	var back atomic.Bool
	for _, d := range s.doors {
		d.take = func(requests []pool.Request) bool { return !back.Load() || s.order(requests) }
	}
	c, ctx := s.client(), patient(t)
	var sent []*client.Pending
	for {
		call := pay(fmt.Sprint(len(sent)), alice)
		call.Patience = client.OneAttempt
		pending := c.Submit(call)
		soon, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		_, err := pending.Saved(soon)
		if cancel(); !errors.Is(err, client.ErrUnknown) || ctx.Err() != nil {
			wantError(t, err, client.ErrRefused, "unavailable")
			break
		}
		sent = append(sent, pending)
	}
	back.Store(true)
	committed := 0
	for _, pending := range sent {
		if _, err := pending.Saved(ctx); err == nil {
			committed++
		} else {
			wantError(t, err, client.ErrRefused, "unavailable")
		}
	}
	if attempts, _ := s.count(); committed == 0 || attempts != committed {
		t.Errorf("the client saw %d commits, and the ledger made %d", committed, attempts)
	}
}

func wantUnsentOnceStopped(t *testing.T, s *script, c *client.Client) {
	t.Helper()
	for _, d := range s.doors {
		d.stop()
	}
	time.Sleep(10 * time.Millisecond) // In virtual time, a client that was connected has then seen them hang up.
	call := pay("d", alice)
	call.Patience = time.Second
	_, err := c.Do(patient(t), call)
	if refusal := wantError(t, err, client.ErrRefused, "unavailable"); refusal.Attempts != 0 || refusal.RetryAfter <= 0 {
		t.Errorf("got %+v", refusal)
	}
}

func TestACallThatReachesNoValidatorEndsWithItsPatience(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := newScript(t)
	wantUnsentOnceStopped(t, s, s.client())
}

func TestAnUnsentCallEndsWhateverTheAgeOfTheLastBlock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		for _, d := range s.doors {
			d.take = func([]pool.Request) bool { return true }
		}
		c := s.client()
		c.Submit(pay("sent", alice))
		time.Sleep(511 * time.Millisecond)
		s.with(func() { s.seal(nil) })
		time.Sleep(2 * limits.Heartbeat)
		wantUnsentOnceStopped(t, s, c)
	})
}

// Each door takes twenty requests for a block, and blocks come 10 ms apart.
func TestRequestsThatWereBouncedAreSentAgainOnlyAsThereIsRoom(t *testing.T) {
	t.Parallel()
	const count, places = 1000, 20
	for name, ask := range map[string]func(context.Context, *client.Client, string) error{
		"calls": func(ctx context.Context, c *client.Client, id string) error {
			call := pay(id, alice)
			call.Patience = time.Hour
			_, err := c.Do(ctx, call)
			return err
		},
		"queries": func(ctx context.Context, c *client.Client, id string) error {
			_, err := c.Status(ctx, alice, "cash", "alice", id)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newScriptOn(t, listenInMemory)
				var offered, waiting atomic.Int64
				for _, d := range s.doors {
					d.room = func(pool.Request) bool {
						offered.Add(1)
						return waiting.Load() < places && waiting.Add(1) > 0
					}
					d.take = func(requests []pool.Request) bool {
						time.AfterFunc(10*time.Millisecond, func() {
							waiting.Add(-int64(len(requests)))
							s.order(requests)
						})
						return true
					}
				}
				c, ctx := s.client(), patient(t)
				var asking sync.WaitGroup
				for n := range count {
					asking.Go(func() {
						if err := ask(ctx, c, fmt.Sprint(n)); err != nil && !t.Failed() {
							t.Error(err)
						}
					})
				}
				if asking.Wait(); offered.Load() > 3*count {
					t.Errorf("%d requests were sent %d times", count, offered.Load())
				}
			})
		})
	}
}
