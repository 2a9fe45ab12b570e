package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/receipt"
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
		if n := int(opened.Load()); n > len(s.doors) {
			t.Errorf("it piled up %d connections", n)
		}
	})
}

func TestSilenceSendsAClientToItsSeedsOneSearchAtATime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, func(v *wire.Validator) net.Listener { return jammed{listenInMemory(v), new(atomic.Int64)} })
		seed := new(wire.Validator)
		door := jammed{listenInMemory(seed), new(atomic.Int64)}
		defer door.Close()
		go func() { _, _ = door.Accept() }()
		seeds := map[string][]string{"cash": {seed.ApiAddress}}
		c := client.New(client.Config{Trust: must(receipt.FromGenesis(s.genesis.Bytes)), Seeds: seeds})
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := c.Inbox(ctx, alice, "cash", false); err == nil || door.opened.Load() != 1 {
			t.Errorf("the seed was tried %d times: %v", door.opened.Load(), err)
		}
	})
}
