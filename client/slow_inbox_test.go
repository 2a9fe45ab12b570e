package client_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/wire"
)

// jammed stands for a full link: it counts connections, and no handshake gets through.
type jammed struct {
	net.Listener
	opened *atomic.Int64
}

func (j jammed) Accept() (net.Conn, error) {
	for {
		if _, err := j.Listener.Accept(); err != nil {
			return nil, err
		}
		j.opened.Add(1)
	}
}

func TestAnInboxDoesNotPileConnectionsOntoAFullLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var opened atomic.Int64
		s := newScriptOn(t, func(v *wire.Validator) net.Listener { return jammed{listenInMemory(v), &opened} })
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		if _, err := s.client().Inbox(ctx, alice, "cash", false); err == nil {
			t.Fatal("an inbox came through a link that carries nothing")
		}
		var verdict error
		// One to ask each validator, and one to look for its handovers.
		if n := int(opened.Load()); n > 2*len(s.doors) {
			verdict = fmt.Errorf("it piled up %d connections", n)
		}
		knownbug.Expect(t, verdict, "it piled up")
	})
}
