package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/validator/pool"
)

func TestACallUnderWayShowsNothingToAKeyThatTheLedgerTurnsAway(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the commit", "before it is applied"} {
		synctest.Test(t, func(t *testing.T) {
			s := newScriptOn(t, listenInMemory)
			s.slowApply = true
			c, ctx := s.client(), t.Context()
			first := c.Submit(pay("salary", alice))
			if when == "before it is applied" {
				must(first.Saved(ctx))
			}
			other := c.Submit(pay("salary", client.Signer{Name: "alice", Key: identity.GenerateKey()}))
			same := c.Submit(pay("salary", alice))
			must(first.Saved(ctx))
			must(same.Saved(ctx))
			s.apply("alice", "salary")
			outcome, err := other.Saved(ctx)
			require.Nil(t, outcome, when)
			wantError(t, err, client.ErrUnknown, "unauthorized")
		})
	}
}

func TestReadsThatFindNoRoomHoldUpNoRevocationOrWithdrawal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		s.enterNewestFormat()
		for _, d := range s.doors {
			d.room = func(r pool.Request) bool { return r.Submitter != "alice" }
		}
		c := s.client()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for n := range 50 {
			go func() { _, _ = c.Status(ctx, alice, "cash", "alice", fmt.Sprint(n)) }()
		}
		time.Sleep(time.Second)
		queries := func() int { _, n := s.count(); return n }
		must(c.RevokeDelegate(ctx, alice, "cash", must(identity.PublicKey(bob.Key))))
		require.Equal(t, 1, queries())
		_, err := c.Withdraw(ctx, alice, must(client.Prepare(s.genesis.ID, pay("d", alice, bob))))
		require.False(t, errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrRefused), err)
		require.Equal(t, 2, queries())
	})
}
