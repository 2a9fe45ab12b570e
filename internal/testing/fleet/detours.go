package fleet

import (
	"encoding/binary"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/mesh/detour"
)

// These are the mesh's. A write that nothing follows brings a ping after pingAfter, or at once on a link that was idle.
const (
	pingAfter    = time.Second
	overdueAfter = 200 * time.Millisecond
	idleAfter    = 3 * time.Second
)

// detours is the host of a process's router, which is the real one. Only the pings of direct links are a model.
type detours struct {
	*machine
	router *detour.Router
	ways   map[detour.ID]*way
}

// way is what a process knows of one peer.
type way struct {
	peer  *machine
	route *detour.Route
	// pingedAt is when it has sent a ping that cannot be answered, or will, or else 0.
	pingedAt, heardAt time.Duration
	usedAt            time.Time
	// unread have come by a detour, and are handled as a link's are.
	unread []mesh.Message
}

func (m *machine) routerID() detour.ID { return detour.ID{Ledger: m.name, Key: m.key} }

// detours returns nil if the machine has none, and then nothing is relayed.
func (m *machine) detours() *detours {
	if m.process == nil {
		return nil
	}
	return m.process.detours
}

func (m *machine) startDetours() {
	if !m.Detours {
		return
	}
	d, p := &detours{machine: m, ways: map[detour.ID]*way{}}, m.process
	config := detour.Config{
		Host: d, Consortium: testbed.Consortium, Self: m.routerID(), Key: m.keys.Node, Verify: m.Keys.Signatures, Speaks: limits.Format,
	}
	binary.BigEndian.PutUint64(config.Secret[:], uint64(m.Now())+uint64(m.index)<<48)
	d.router, p.detours = must(detour.New(config)), d
	var tick func()
	tick = func() {
		d.router.Follow(p.directory.Trading())
		d.router.Tick(m.wall())
		p.threads.later(detour.TickEvery, tick)
	}
	p.threads.later(detour.TickEvery*time.Duration(m.index%10+1)/10, tick)
}

// way returns nil for a peer that has no machine yet.
func (d *detours) way(id detour.ID) *way {
	if d.ways[id] == nil {
		if i := slices.IndexFunc(d.machines, func(m *machine) bool { return m.routerID() == id }); i >= 0 {
			d.ways[id] = &way{peer: d.machines[i]}
		}
	}
	return d.ways[id]
}

func (d *detours) wayTo(key mesh.Key) *way {
	if d != nil {
		if i := slices.IndexFunc(d.machines, func(m *machine) bool { return m.key == key }); i >= 0 {
			return d.way(d.machines[i].routerID())
		}
	}
	return nil
}

// routeTo returns nil unless messages to a peer are relayed.
func (d *detours) routeTo(key mesh.Key) *detour.Route {
	if w := d.wayTo(key); w != nil {
		return w.route
	}
	return nil
}

// send reports whether a message has taken a detour.
func (d *detours) send(message mesh.Message) bool {
	w := d.wayTo(message.To)
	if w == nil {
		return false
	}
	w.usedAt = d.wall()
	d.noteWrite(w)
	return w.route != nil && d.honest() && d.router.Send(d.wall(), w.peer.routerID(), byte(message.Channel), message.Bytes)
}

func (d *detours) noteWrite(w *way) {
	if w.pingedAt == 0 && !d.answeredBy(w.peer) {
		w.pingedAt = d.Now()
		if d.Now()-w.heardAt < idleAfter {
			w.pingedAt += pingAfter
		}
	}
}

// receive reports whether a message was a packet that the router has taken.
func (d *detours) receive(from *machine, message mesh.Message) bool {
	if d == nil {
		return false
	}
	d.way(from.routerID()).heardAt = d.Now()
	return message.Channel == mesh.Detour && d.router.Receive(d.wall(), from.routerID(), message.Bytes)
}

func (m *machine) getsThroughTo(peer *machine) bool {
	l := m.links[peer.index]
	return l != nil && !l.broken && m.cuts[peer] == 0
}

func (m *machine) answeredBy(peer *machine) bool {
	return m.getsThroughTo(peer) && peer.getsThroughTo(m) && peer.pauses == 0
}

// Link implements detour.Host.
func (d *detours) Link(id detour.ID) detour.Link {
	w := d.way(id)
	if w == nil {
		return detour.Link{}
	}
	if d.answeredBy(w.peer) {
		w.pingedAt = 0
	} else if w.peer.group == d.group {
		d.noteWrite(w) // Round trips are asked for all the time.
	}
	trip := 2 * d.delayTo(w.peer)
	return detour.Link{
		Up:     d.links[w.peer.index] != nil && (w.pingedAt == 0 || d.Now() < w.pingedAt+overdueAfter+2*trip),
		Relays: true, Hears: w.peer.getsThroughTo(d.machine), Trip: trip, UsedAt: w.usedAt,
		Loss: max(d.lossPercent, w.peer.lossPercent) / 100,
	}
}

// Ping implements detour.Host.
func (d *detours) Ping(id detour.ID) {
	if w := d.way(id); w != nil && (w.pingedAt == 0 || w.pingedAt > d.Now()) && !d.answeredBy(w.peer) {
		w.pingedAt = d.Now()
	}
}

// Write implements detour.Host.
func (d *detours) Write(to detour.ID, packet []byte) {
	if w := d.way(to); w != nil && d.links[w.peer.index] != nil {
		d.noteWrite(w)
		d.Tally["packets of detours"]++
		l := d.links[w.peer.index]
		l.waiting = append(l.waiting, mesh.Message{To: to.Key, Channel: mesh.Detour, Bytes: packet})
		l.flush()
	}
}

// Deliver implements detour.Host.
func (d *detours) Deliver(from detour.ID, channel byte, message []byte) bool {
	w := d.way(from)
	w.unread = append(w.unread, mesh.Message{To: d.key, Channel: mesh.Channel(channel), Bytes: message})
	if len(w.unread) == 1 {
		d.process.threads.Go(func() {
			for ; len(w.unread) > 0; w.unread = w.unread[1:] {
				d.Tally["relayed messages"]++
				d.handle(w.peer, w.unread[0])
			}
		})
	}
	return true
}

// Resumed implements detour.Host.
func (d *detours) Resumed(id detour.ID) {
	d.process.threads.later(0, func() { d.connected(d.way(id).peer) })
}

// Routed implements detour.Host.
func (d *detours) Routed(id detour.ID, route *detour.Route, fresh bool) {
	w := d.way(id)
	switch w.route = route; {
	case !fresh:
	case route != nil || d.Link(id).Up:
		d.tell("%s has a new way to %s, relayed %t", d.member.Name, w.peer.member.Name, route != nil)
		d.Resumed(id)
	case w.peer.group == d.group:
		d.lost(w.peer)
	}
}
