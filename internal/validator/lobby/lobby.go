// Package lobby bounds what a listener spends on connections that have not yet shown a key.
//
// Such a connection takes one place, and is charged for every byte that is read from it, since it may be keeping all of
// them in memory. A full lobby never turns a newcomer away, or strangers could keep everyone out by standing in it.
// It closes the oldest connection of the host that has the most, so a client with a key needs only to be quick.
package lobby

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// Room is an amount of what a lobby has.
type Room struct{ Places, Bytes int }

// Listener accepts connections into a lobby. Each is a *Conn.
type Listener struct {
	net.Listener
	most  Room
	turns *rate.Limiter
	hosts line

	mu      sync.Mutex
	waiting []*Conn // oldest first
	bytes   int
}

// Conn is a connection that waits in the lobby until it is admitted or closed.
type Conn struct {
	net.Conn
	lobby *Listener
	host  string
	line  line // of its host
	// open ends when it leaves the lobby.
	open          context.Context
	leave         context.CancelFunc
	left, hadTurn atomic.Bool
	bytes         int // guarded by the lobby's lock
}

// Listen puts a lobby in front of a listener.
func Listen(listener net.Listener, most Room) *Listener {
	return &Listener{Listener: listener, most: most, turns: rate.NewLimiter(TurnsPerSecond, Burst), hosts: make(line, 1)}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: raw, lobby: l}
	c.host, _, _ = net.SplitHostPort(raw.RemoteAddr().String())
	c.open, c.leave = context.WithCancel(context.Background())
	l.mu.Lock()
	c.line = l.lineOf(c.host)
	l.waiting = append(l.waiting, c)
	l.mu.Unlock()
	l.makeRoom()
	return c, nil
}

// makeRoom closes connections without the lock, because closing one waits for its reader.
func (l *Listener) makeRoom() {
	for c := l.surplus(); c != nil; c = l.surplus() {
		_ = c.Conn.Close()
	}
}

// surplus takes a connection out of a lobby that is too full, or returns nil.
func (l *Listener) surplus() *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	var weight func(*Conn) int
	switch {
	case len(l.waiting) > l.most.Places:
		weight = func(*Conn) int { return 1 }
	case l.bytes > l.most.Bytes:
		weight = func(c *Conn) int { return c.bytes }
	default:
		return nil
	}
	byHost := map[string]int{}
	for _, c := range l.waiting {
		byHost[c.host] += weight(c)
	}
	chosen := slices.MaxFunc(l.waiting, func(a, b *Conn) int {
		return cmp.Compare(byHost[a.host]*min(weight(a), 1), byHost[b.host]*min(weight(b), 1))
	})
	l.remove(chosen)
	return chosen
}

func (l *Listener) remove(c *Conn) {
	if !c.left.Swap(true) {
		c.leave()
		l.bytes -= c.bytes
		l.waiting = slices.DeleteFunc(l.waiting, func(other *Conn) bool { return other == c })
	}
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	first := n > 0 && !c.left.Load() && !c.hadTurn.Swap(true)
	c.Charge(n)
	if first && c.awaitTurn() != nil {
		return 0, net.ErrClosed
	}
	return n, err
}

// Charge counts bytes that are kept for the connection, unless it has been admitted.
func (c *Conn) Charge(bytes int) {
	c.recount(func(held int) int { return held + bytes })
}

// Settle says that nothing is kept for the connection any more.
func (c *Conn) Settle() {
	c.recount(func(int) int { return 0 })
}

func (c *Conn) recount(count func(held int) int) {
	if c.left.Load() {
		return
	}
	l := c.lobby
	l.mu.Lock()
	if !c.left.Load() {
		held := count(c.bytes)
		l.bytes, c.bytes = l.bytes+held-c.bytes, held
	}
	l.mu.Unlock()
	l.makeRoom()
}

// Admit lets the connection out of the lobby, once it has shown a key.
func (c *Conn) Admit() {
	if c.exit() && c.hadTurn.Load() {
		c.lobby.returnTurn()
	}
}

// Tolerate lets the connection out of the lobby, but counts its handshake as a stranger's.
func (c *Conn) Tolerate() { c.exit() }

// exit reports whether the connection was in the lobby.
func (c *Conn) exit() bool {
	c.lobby.mu.Lock()
	defer c.lobby.mu.Unlock()
	defer c.lobby.remove(c)
	return !c.left.Load()
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.exit()
	return c.Conn.Close()
}
