// Package faultproxy is a SOCKS5 proxy that delays and drops the traffic between a devnet's validators, so that
// network faults need neither root nor any code in the validator.
//
// A partition treats each direction of a connection as badly as a real network can: nothing gets through, nobody is told,
// and the sender's buffers fill. When the partition ends the connection is broken, and what was in flight is lost. A cut
// of one direction leaves the other open on the connections that exist, and lets no new one be made.
package faultproxy

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	chunkBytes     = 32 << 10
	smallBytes     = 2 << 10
	chunksInFlight = 512 // on one delayed connection, each way
)

// Proxy connects the validators that it was told about, and nothing else.
type Proxy struct {
	listener net.Listener
	stop     context.CancelFunc
	running  sync.WaitGroup
	rules    atomic.Pointer[rules]
	// delayed counts the chunks that had a delay, and late adds up how far past it they left.
	delayed, late atomic.Int64

	mu        sync.Mutex
	byName    map[string]Place
	byAddress map[string]Place
}

// Serve starts a proxy, which takes over the listener.
func Serve(listener net.Listener) *Proxy {
	ctx, stop := context.WithCancel(context.Background())
	p := &Proxy{listener: listener, stop: stop, byName: map[string]Place{}, byAddress: map[string]Place{}}
	p.rules.Store(&rules{replaced: make(chan struct{})})
	p.running.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			p.running.Go(func() { p.connect(ctx, conn) })
		}
	})
	return p
}

// Address is where validators reach the proxy.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// Admit lets a validator dial, with its name as the user name, and be dialled at its address.
func (p *Proxy) Admit(name, address string, place Place) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.byName[name], p.byAddress[address] = place, place
}

// Lateness is how much longer than asked it has delayed traffic, on average.
func (p *Proxy) Lateness() time.Duration {
	return time.Duration(p.late.Load() / max(p.delayed.Load(), 1))
}

// Close breaks every connection.
func (p *Proxy) Close() {
	p.stop()
	p.listener.Close()
	p.running.Wait()
}

func (p *Proxy) routes(name, address string) (there, back *route, known bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	from, knowsName := p.byName[name]
	to, knowsAddress := p.byAddress[address]
	return &route{p, from, to}, &route{p, to, from}, knowsName && knowsAddress
}

func (p *Proxy) connect(ctx context.Context, caller net.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { caller.Close() })

	name, address, err := readRequest(caller)
	if err != nil {
		return
	}
	there, back, known := p.routes(name, address)
	if !known {
		reply(caller, replyForbidden)
		return
	}
	if p.Drops(there.from, there.to) || p.Drops(back.from, back.to) {
		// Callers give up and dial again for as long as the partition lasts, so their connections must not pile up.
		p.running.Go(func() {
			_, _ = io.Copy(io.Discard, caller)
			hangUp()
		})
		there.passes(ctx)
		back.passes(ctx)
		return
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		reply(caller, replyRefused)
		return
	}
	context.AfterFunc(ctx, func() { callee.Close() })
	reply(caller, replyConnected)

	p.running.Go(func() {
		there.carry(ctx, caller, callee)
		hangUp()
	})
	back.carry(ctx, callee, caller)
}

// route is one direction between two validators.
type route struct {
	*Proxy
	from, to Place
}

// passes reports whether the route is open. If it is not, it returns only when the partition has ended.
func (r *route) passes(ctx context.Context) bool {
	for open := true; ; open = false {
		rules := r.rules.Load()
		if !rules.drops(r.from, r.to) {
			return open
		}
		select {
		case <-rules.replaced:
		case <-ctx.Done():
			return false
		}
	}
}

type chunk struct {
	bytes []byte
	// due is zero if there is no delay.
	due time.Time
}

// buffers are for reading into. A large chunk travels in its own, and a small one is copied out.
var buffers = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// carry copies one way, until the source ends or a partition has swallowed something.
func (r *route) carry(ctx context.Context, source, destination net.Conn) {
	inFlight, timer := make(chan chunk, chunksInFlight), time.NewTimer(0)
	go r.collect(ctx, source, inFlight)
	for next := range inFlight {
		if wait := time.Until(next.due); wait > 0 {
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-ctx.Done():
				return
			}
		}
		if !r.passes(ctx) {
			return
		}
		if !next.due.IsZero() {
			r.delayed.Add(1)
			r.late.Add(int64(time.Since(next.due)))
		}
		if _, err := destination.Write(next.bytes); err != nil {
			return
		}
		if cap(next.bytes) == chunkBytes {
			buffers.Put((*[chunkBytes]byte)(next.bytes[:chunkBytes]))
		}
	}
	r.passes(ctx) // A partition also hides that the other end has gone.
}

func (r *route) collect(ctx context.Context, source net.Conn, inFlight chan<- chunk) {
	defer close(inFlight)
	buffer := buffers.Get().(*[chunkBytes]byte)
	var (
		known   *rules
		delay   time.Duration
		lastDue time.Time
	)
	for {
		size, err := source.Read(buffer[:])
		if err != nil {
			return
		}
		if rules := r.rules.Load(); rules != known {
			known, delay = rules, rules.delay(r.from, r.to)
		}
		next := chunk{bytes: buffer[:size]}
		if wait := delay + known.resending(r.from, r.to, size); wait > 0 {
			next.due = time.Now().Add(wait)
		}
		if !next.due.IsZero() && next.due.Before(lastDue) { // It cannot overtake.
			next.due = lastDue
		}
		lastDue = next.due
		if size <= smallBytes {
			next.bytes = bytes.Clone(next.bytes)
		} else {
			buffer = buffers.Get().(*[chunkBytes]byte)
		}
		select {
		case inFlight <- next:
		case <-ctx.Done():
			return
		}
	}
}
