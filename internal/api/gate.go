package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// gate bounds connections, and the requests being served, before any of their bytes are read. When either runs out it
// closes a stranger's connection, so that nobody without a member's signature can keep a member out.
type gate struct {
	mostConnections, mostRequests int

	mu       sync.Mutex
	visitors map[net.Conn]*visitor
	arrivals uint64
	requests int
}

// visitor is one connection. It is a stranger until it has carried a member's signature.
type visitor struct {
	conn     net.Conn
	known    atomic.Bool
	arrival  uint64
	requests int
}

type visitorKey struct{}

func newGate(connections, requests int) *gate {
	return &gate{mostConnections: connections, mostRequests: requests, visitors: map[net.Conn]*visitor{}}
}

// vouch notes that a request's connection has carried a member's signature.
func vouch(ctx context.Context) {
	if v, ok := ctx.Value(visitorKey{}).(*visitor); ok {
		v.known.Store(true)
	}
}

// connect is the server's ConnContext. Past the limit the oldest stranger goes, which may be the newcomer.
func (g *gate) connect(ctx context.Context, conn net.Conn) context.Context {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.arrivals++
	v := &visitor{conn: conn, arrival: g.arrivals}
	if g.visitors[conn] = v; len(g.visitors) > g.mostConnections {
		g.evict(func(*visitor) int { return 1 })
	}
	return context.WithValue(ctx, visitorKey{}, v)
}

// observe is the server's ConnState.
func (g *gate) observe(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.forget(conn)
	}
}

func (g *gate) guard(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := r.Context().Value(visitorKey{}).(*visitor)
		if !g.begin(v) {
			http.Error(w, "this validator has too many requests; ask another", http.StatusServiceUnavailable)
			return
		}
		defer g.end(v)
		handler.ServeHTTP(w, r)
	})
}

// begin takes a place for a request, if need be from the stranger who has the most.
func (g *gate) begin(v *visitor) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.requests == g.mostRequests && g.visitors[v.conn] != nil {
		g.evict(func(other *visitor) int { return other.requests })
	}
	if g.requests == g.mostRequests || g.visitors[v.conn] == nil {
		return false
	}
	v.requests++
	g.requests++
	return true
}

func (g *gate) end(v *visitor) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.visitors[v.conn] != nil {
		v.requests--
		g.requests--
	}
}

// evict closes the oldest of the strangers who weigh the most, if any weighs anything.
func (g *gate) evict(weigh func(*visitor) int) {
	var chosen *visitor
	most := 0
	for _, v := range g.visitors {
		if weight := weigh(v); !v.known.Load() && weight > 0 && (weight > most || weight == most && v.arrival < chosen.arrival) {
			chosen, most = v, weight
		}
	}
	if chosen != nil {
		g.forget(chosen.conn)
		_ = chosen.conn.(*tls.Conn).NetConn().Close() // TLS would wait to say goodbye.
	}
}

// forget frees a connection's places. Its handlers end as soon as they read or write.
func (g *gate) forget(conn net.Conn) {
	if v := g.visitors[conn]; v != nil {
		g.requests -= v.requests
		delete(g.visitors, conn)
	}
}
