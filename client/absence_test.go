package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// unready says that it is stalled, for as long as it is told to.
type unready struct {
	wireconnect.ValidatorServiceHandler
	stalled func() bool
}

func (u unready) Health(context.Context, *connect.Request[wire.HealthRequest]) (*connect.Response[wire.HealthResponse], error) {
	if u.stalled() {
		return connect.NewResponse(&wire.HealthResponse{Stalled: "the ledger has no quorum"}), nil
	}
	return connect.NewResponse(&wire.HealthResponse{Ready: true}), nil
}

func TestCallsDoNotPileUpForARootThatHasStopped(t *testing.T) {
	t.Parallel()
	// A root that has not stopped has only slow trees. While it makes blocks, their age shows nothing, as with validators that do
	// not state it.
	for _, root := range []struct{ stopped, makesBlocks bool }{{true, false}, {true, true}, {false, true}} {
		stopped := root.stopped
		synctest.Test(t, func(t *testing.T) {
			s := newScriptOn(t, listenInMemory)
			var back atomic.Bool
			for _, d := range s.doors {
				d.ValidatorServiceHandler = unready{d.server, func() bool { return stopped && !back.Load() }}
				d.take = func(requests []pool.Request) bool { return !back.Load() || s.order(requests) }
			}
			go func() {
				for ; root.makesBlocks && !back.Load(); time.Sleep(time.Second) {
					s.with(func() { s.seal(nil) })
				}
			}()
			c := s.client()
			submit := func(id string, patience time.Duration) *client.Pending {
				call := pay(id, alice)
				call.Patience = patience
				return c.Submit(call)
			}
			var awaited []*client.Pending
			for n := range 100 {
				awaited = append(awaited, submit(fmt.Sprint("early-", n), time.Second))
			}
			time.Sleep(5 * time.Second)
			hasty := submit("hasty", time.Second)
			awaited = append(awaited, submit("patient", time.Minute))
			time.Sleep(5 * time.Second)
			back.Store(true)
			if _, err := hasty.Saved(patient(t)); stopped {
				wantError(t, err, client.ErrRefused, "unavailable")
			} else if err != nil {
				t.Errorf("a call was held back from a ledger that runs: %v", err)
			}
			for _, pending := range awaited {
				must(pending.Saved(patient(t)))
			}
			time.Sleep(time.Second)
		})
	}
}

// A copy of the query that is ordered later takes effect.
func TestAChangeToAnInboxOrADelegateThatMetAnOverloadIsNotRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		s.overloadedQueries = 1 << 30
		s.enterNewestFormat()
		c, draft := s.client(), must(client.Prepare(s.genesis.ID, pay("d", alice, bob)))
		_, err := c.Send(t.Context(), alice, draft)
		wantError(t, err, client.ErrUnknown, client.CodePending)
		_, err = c.Withdraw(t.Context(), alice, draft)
		wantError(t, err, client.ErrUnknown, client.CodePending)
		key := must(identity.PublicKey(bob.Key))
		_, err = c.AddDelegate(t.Context(), alice, "cash", client.Delegate{Name: "clerk", PublicKey: key, Reads: []string{"cash/"},
			Expires: time.Now().Add(time.Hour)})
		wantError(t, err, client.ErrUnknown, client.CodePending)
		_, err = c.RevokeDelegate(t.Context(), alice, "cash", key)
		wantError(t, err, client.ErrUnknown, client.CodePending)
		_, err = c.Inbox(t.Context(), alice, "cash", false)
		wantError(t, err, client.ErrRefused, "overloaded")
	})
}

func TestASendOverQuotaIsRefusedOnlyIfNoCopyCanBeTaken(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		format    byte
		overloads int
		want      error
	}{{6, 0, client.ErrRefused}, {5, 0, client.ErrUnknown}, {6, 1, client.ErrUnknown}} {
		s := newScript(t)
		s.with(func() { s.inboxFull, s.statesFormat, s.overloadedQueries = true, c.format, c.overloads })
		_, err := s.client().Send(patient(t), alice, must(client.Prepare(s.genesis.ID, pay("d", alice, bob))))
		wantError(t, err, c.want, client.CodeOverQuota)
	}
}

// Patience bounds retries, and only an expiry bounds when a call may begin.
func TestACallThatOutlastsItsPatienceInAnOutageIsNeverCalledRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		var back atomic.Bool
		for _, d := range s.doors {
			d.take = func(requests []pool.Request) bool { return !back.Load() || s.order(requests) }
		}
		call := pay("early", alice)
		call.Patience = time.Second
		pending := s.client().Submit(call)
		ctx, cancel := context.WithTimeout(t.Context(), 30*call.Patience)
		defer cancel()
		_, err := pending.Saved(ctx)
		wantError(t, err, client.ErrUnknown, client.CodePending)
		back.Store(true)
		must(pending.Saved(patient(t)))
	})
}
