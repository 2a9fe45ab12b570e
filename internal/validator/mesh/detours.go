package mesh

import (
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh/detour"
)

// detours is the host of a mesh's detour.Router. Its lock comes before those of links. Direct messages never take it.
type detours struct {
	mesh *Mesh
	// stale says that the directory has changed.
	stale atomic.Bool
	// sought says that a packet has come since the last tick.
	sought atomic.Bool

	mu     sync.Mutex
	router *detour.Router
	now    time.Time
	// due are the links to flush once the lock has been let go.
	due []*link
}

func (d *detours) open(m *Mesh) (err error) {
	config := detour.Config{
		Host: d, Consortium: m.config.Consortium, Self: detour.ID{Ledger: m.ledger, Key: m.self},
		Key: m.config.Key, Verify: identity.Verify, Speaks: limits.Format,
	}
	rand.Read(config.Secret[:])
	d.mesh = m
	d.router, err = detour.New(config)
	return err
}

func (l *link) routerID() detour.ID { return detour.ID{Ledger: l.Ledger, Key: l.Key} }

func (d *detours) step(input func()) (due []*link) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stale.Swap(false) {
		d.router.Follow(d.mesh.directory.trading())
	}
	d.now = time.Now()
	input()
	due, d.due = d.due, nil
	return due
}

func flushAll(links []*link) {
	for _, l := range links {
		l.flush()
	}
}

func (d *detours) tick() { flushAll(d.step(func() { d.router.Tick(d.now) })) }

func (d *detours) receive(from *link, packet []byte) (taken bool) {
	d.sought.Store(true)
	flushAll(d.step(func() { taken = d.router.Receive(d.now, from.routerID(), packet) }))
	return taken
}

// send leaves the relay's link to be flushed by the caller.
func (d *detours) send(to *link, message Message) (due []*link, sent bool) {
	due = d.step(func() { sent = d.router.Send(d.now, to.routerID(), byte(message.Channel), message.Bytes) })
	return due, sent
}

func (d *detours) link(peer detour.ID) *link {
	for _, l := range d.mesh.linksTo(peer.Key) {
		if l.Ledger == peer.Ledger {
			return l
		}
	}
	return nil
}

func (d *detours) flushSoon(l *link) {
	if !slices.Contains(d.due, l) {
		d.due = append(d.due, l)
	}
}

// Link implements detour.Host.
func (d *detours) Link(peer detour.ID) detour.Link {
	if l := d.link(peer); l != nil {
		return l.direct(d.now)
	}
	return detour.Link{}
}

// Ping implements detour.Host.
func (d *detours) Ping(peer detour.ID) {
	if l := d.link(peer); l != nil {
		l.ask()
		d.flushSoon(l)
	}
}

// Write implements detour.Host.
func (d *detours) Write(to detour.ID, packet []byte) {
	if l := d.link(to); l != nil && l.push(Message{Channel: Detour, Bytes: packet}) {
		d.flushSoon(l)
	}
}

// Deliver implements detour.Host.
func (d *detours) Deliver(from detour.ID, channel byte, message []byte) bool {
	l, f := d.link(from), frame{Channel(channel), message}
	return l != nil && l.carries(f.channel) && len(message) <= f.channel.Limit() &&
		l.put(d.mesh, len(message), func() { d.mesh.handle(l, f) })
}

// Resumed implements detour.Host.
func (d *detours) Resumed(peer detour.ID) {
	if l := d.link(peer); l != nil && !l.foreign {
		l.put(d.mesh, 0, func() { d.mesh.handler.Connected(l.Key) })
	}
}

// Routed implements detour.Host.
func (d *detours) Routed(peer detour.ID, route *detour.Route, fresh bool) {
	l := d.link(peer)
	if l == nil {
		return
	}
	l.route.Store(route)
	if !fresh {
		return
	}
	if route == nil && !l.direct(d.now).Up {
		l.put(d.mesh, 0, func() { d.mesh.reportLost(l) })
	}
	if route != nil || l.isConnected() { // Otherwise its next connection is reported.
		d.Resumed(peer)
	}
	if route != nil {
		l.put(d.mesh, 0, func() {
			relay, _ := d.mesh.directory.find(id{route.Via.Ledger, route.Via.Key})
			l.rerouting.Do(func() { d.mesh.config.Log.Info("going round a link", "to", l.Name, "by", relay.Name) })
		})
	}
}

func (l *link) isConnected() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current != nil
}

// inbox has what a peer has sent by a detour. The handler may keep that peer waiting, and the relay must not wait with it.
type inbox struct {
	// handling is held while the handler has a message of the peer's.
	handling  sync.Mutex
	rerouting rate.Sometimes

	inboxMu      sync.Mutex
	waiting      []errand
	waitingBytes int
}

type errand struct {
	bytes int
	do    func()
}

// put reports whether there was room. A goroutine runs for as long as anything waits.
func (l *link) put(m *Mesh, bytes int, do func()) bool {
	l.inboxMu.Lock()
	defer l.inboxMu.Unlock()
	bytes += frameCost
	if l.waitingBytes+bytes > l.mostBytes+frameCost || l.ended.Err() != nil {
		return false
	}
	l.waiting, l.waitingBytes = append(l.waiting, errand{bytes, do}), l.waitingBytes+bytes
	if len(l.waiting) == 1 {
		m.workers.Go(l.runErrands)
	}
	return true
}

func (l *link) runErrands() {
	l.inboxMu.Lock()
	defer l.inboxMu.Unlock()
	for len(l.waiting) > 0 {
		next := l.waiting[0]
		l.inboxMu.Unlock()
		if l.ended.Err() == nil {
			next.do()
		}
		l.inboxMu.Lock()
		l.waiting[0] = errand{}
		l.waiting, l.waitingBytes = l.waiting[1:], l.waitingBytes-next.bytes
	}
}
