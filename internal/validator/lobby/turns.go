package lobby

import (
	"context"
	"net"
	"time"
)

// A connection's first bytes begin a TLS handshake, which takes the listener about a third of a millisecond and a stranger
// nothing. So those bytes are passed on only in turn. Hosts take turns evenly, however many connections each has, and a
// connection that shows a key gives its turn back.
const (
	// TurnsPerSecond bounds the handshakes that lead to no key, and Burst is how many need not wait after a quiet spell.
	TurnsPerSecond = 500
	Burst          = 1000
)

// line lets goroutines through one at a time, in the order in which they came.
type line chan struct{}

func (l line) pass(ctx context.Context, then func() error) error {
	select {
	case l <- struct{}{}:
		defer func() { <-l }()
		return then()
	case <-ctx.Done():
		return net.ErrClosed
	}
}

// lineOf returns the line of a host's connections. The lobby's lock must be held.
func (l *Listener) lineOf(host string) line {
	for _, c := range l.waiting {
		if c.host == host {
			return c.line
		}
	}
	return make(line, 1)
}

// awaitTurn lets only one connection wait for the limiter, which would not get back the turns of those that are closed meanwhile.
func (c *Conn) awaitTurn() error {
	return c.line.pass(c.open, func() error {
		return c.lobby.hosts.pass(c.open, func() error { return c.lobby.turns.Wait(c.open) })
	})
}

func (l *Listener) returnTurn() { l.turns.ReserveN(time.Now(), -1) }
