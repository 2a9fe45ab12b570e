package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// counted counts the connections that a validator accepts.
type counted struct {
	net.Listener
	opened *atomic.Int64
}

func (c counted) Accept() (net.Conn, error) {
	conn, err := c.Listener.Accept()
	c.opened.Add(1)
	return conn, err
}

func TestAValidatorThatIsCutOffIsAskedForHandoversOnItsOwnConnection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const last = seven.Seats - 1
		var founded int
		var opened atomic.Int64
		s := newScriptOn(t, func(v *wire.Validator) net.Listener {
			if founded++; founded <= last {
				return jammed{listenInMemory(v), new(atomic.Int64)}
			}
			return counted{listenInMemory(v), &opened}
		})
		c := s.client()
		s.doors[last].take = func([]pool.Request) bool { return true }
		s.seat(0, listenInMemory)
		ctx, cancel := context.WithTimeout(t.Context(), client.DefaultPatience*3/4)
		defer cancel()
		if _, err := c.Read(ctx, alice, "cash/bank/alice"); err != nil || opened.Load() != 1 {
			t.Errorf("it opened %d connections to the one that answers: %v", opened.Load(), err)
		}
	})
}
