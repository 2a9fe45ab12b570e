package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"harbourline.example/calltree/internal/validator/lobby"
)

// resource is something that a validator has only so much of for its clients.
type resource int

const (
	connections resource = iota
	requests
	unreadBytes
	resources
)

type amounts [resources]int

// gate shares a validator between its clients. Anyone may use what is free. When a resource runs out, whoever holds the
// most of it loses a connection, so nobody can keep out a member that holds less.
//
// A connection counts for the first key that is verified on it, and all strangers count as one. A signed request can be
// replayed by whoever has seen it, so within one key's holdings it is the host with the most that loses.
//
// The gate stands behind a lobby, which keeps the strangers to a small part of all this.
type gate struct {
	most amounts

	mu       sync.Mutex
	visitors map[net.Conn]*visitor
	arrivals int
	held     amounts
}

// visitor is one connection. The nil visitor, of a request that came through no gate, is never limited.
type visitor struct {
	gate    *gate
	conn    net.Conn
	socket  *lobby.Conn
	arrival int
	known   atomic.Bool
	place   place

	// The gate's lock guards these.
	source
	held amounts
}

type source struct{ key, host string }

type visitorKey struct{}

func visitorOf(ctx context.Context) *visitor {
	v, _ := ctx.Value(visitorKey{}).(*visitor)
	return v
}

func newGate(most amounts) *gate {
	return &gate{most: most, visitors: map[net.Conn]*visitor{}}
}

// install puts the gate in front of a server, where it counts requests before any of their bytes are read.
func (g *gate) install(server *http.Server) {
	handler := server.Handler
	server.ConnContext = g.connect
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateIdle:
			socketOf(conn).Settle()
		case http.StateClosed:
			g.mu.Lock()
			defer g.mu.Unlock()
			g.forget(conn)
		}
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := visitorOf(r.Context())
		defer v.hold(requests, -1)
		if v.hold(requests, 1) {
			body := &upload{ReadCloser: r.Body, visitor: v}
			defer body.release()
			r = r.WithContext(context.WithValue(r.Context(), uploadKey{}, body))
			r.Body = body
			handler.ServeHTTP(meteredWriter{w, v}, r)
		} else {
			http.Error(w, "this validator has too many requests; ask another", http.StatusServiceUnavailable)
		}
	})
}

func socketOf(conn net.Conn) *lobby.Conn { return conn.(*tls.Conn).NetConn().(*lobby.Conn) }

func (g *gate) connect(ctx context.Context, conn net.Conn) context.Context {
	v := &visitor{gate: g, conn: conn, socket: socketOf(conn), place: make(place, 1)}
	v.host, _, _ = net.SplitHostPort(conn.RemoteAddr().String())
	g.mu.Lock()
	g.arrivals++
	g.visitors[conn], v.arrival = v, g.arrivals
	g.mu.Unlock()
	v.hold(connections, 1)
	return context.WithValue(ctx, visitorKey{}, v)
}

// vouch notes that the connection has carried a member's, or a validator's, signature.
func (v *visitor) vouch(key []byte) {
	if v != nil && !v.known.Swap(true) {
		v.socket.Admit()
		v.gate.mu.Lock()
		defer v.gate.mu.Unlock()
		v.key = string(key)
	}
}

// hold changes what the visitor holds, and reports whether it may go on. A member's request for which its own
// connections would be closed is refused instead.
func (v *visitor) hold(r resource, change int) bool {
	if v == nil {
		return true
	}
	g := v.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.visitors[v.conn] == nil {
		return false
	}
	v.held[r] += change
	g.held[r] += change
	for change > 0 && g.held[r] > g.most[r] {
		greediest := g.greediest(r)
		if r == requests && v.key != "" && greediest.source == v.source {
			return false
		}
		g.forget(greediest.conn)
		greediest.hangUp()
	}
	return g.visitors[v.conn] != nil
}

// greediest returns the oldest of the connections that hold the most, by key, then by host, then by themselves.
func (g *gate) greediest(r resource) (chosen *visitor) {
	byKey, bySource := map[string]int{}, map[source]int{}
	for _, v := range g.visitors {
		byKey[v.key] += v.held[r]
		bySource[v.source] += v.held[r]
	}
	for _, v := range g.visitors {
		if chosen == nil || cmp.Or(
			byKey[v.key]-byKey[chosen.key], bySource[v.source]-bySource[chosen.source],
			v.held[r]-chosen.held[r], chosen.arrival-v.arrival,
		) > 0 {
			chosen = v
		}
	}
	return chosen
}

// forget frees all that a connection holds. Its handlers end as soon as they read or write.
func (g *gate) forget(conn net.Conn) {
	if v := g.visitors[conn]; v != nil {
		for r, amount := range v.held {
			g.held[r] -= amount
		}
		delete(g.visitors, conn)
	}
}

func (v *visitor) hangUp() {
	if v != nil {
		_ = v.socket.Close() // TLS would wait to say goodbye.
	}
}

// meteredWriter counts a reply as unread while it is being written. HTTP/2 lets a client keep a write waiting for ever,
// and net/http's WriteByteTimeout does not cover that.
type meteredWriter struct {
	http.ResponseWriter
	visitor *visitor
}

func (w meteredWriter) Write(reply []byte) (int, error) {
	w.visitor.socket.Charge(len(reply))
	w.visitor.hold(unreadBytes, len(reply))
	defer w.visitor.hold(unreadBytes, -len(reply))
	return w.ResponseWriter.Write(reply)
}

func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w meteredWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }
