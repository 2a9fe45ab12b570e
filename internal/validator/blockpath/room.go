package blockpath

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// A leader sends each block six times through one uplink, and the votes and certificates wait behind it. So it gives a block
// only the room that its links have been seen to carry in a gap and a little more, and the rest of a burst waits in the pool.
// The links stay full, and no timeout needs to know how fast they are.
//
// One input may take most of that room, or more. The leader then warns its followers, whose waits stretch for a moment. A lying
// leader could buy time that way, so its warnings are believed only while its blocks bear them out, each by an
// input of that size. If that input is an old one, the time that it has bought is held against the leader.

// perLargeByte is the stretch for each byte of a warning. It is twice what a byte takes on an uplink of 100 Mbit/s.
const perLargeByte = time.Microsecond

// longestSending keeps the few blocks of a round trip well within the time after which another ledger suspects this one.
const longestSending = limits.SuspectAfterMs * time.Millisecond / 11

// links is what a validator knows of how long blocks take to send.
type links struct {
	// room is how many bytes of requests it would put in a block, and also how many of deliveries.
	room int
	// latency is how long its blocks take to be ordered when they are small. The larger ones have lately had sent bytes, and
	// have taken sending longer than that.
	latency, sending time.Duration
	sent             int

	// passAt is when requests may next be passed to the leader, and showAt when late ones may be shown to the other validators.
	passAt, showAt time.Time

	// ordered is about how many bytes the present leader's blocks have had in the last two patiences, as of executedAt.
	ordered    int
	executedAt time.Time

	// warnings are those of the present leader that are in force, or that no block has borne out, largest first.
	warnings []warning
	// leader gave them, and unborne has what earlier leaders still owe, which counts again if they return.
	leader  mesh.Key
	unborne map[mesh.Key][]warning
}

type warning struct {
	bytes int
	until time.Time
	borne bool
}

func (w warning) stretch() time.Duration {
	return min(time.Duration(w.bytes)*perLargeByte, greatestStretch)
}

// forgetLinks is called for each new leader.
func (m *Machine) forgetLinks() {
	l := &m.links
	if l.unborne == nil {
		l.unborne = map[mesh.Key][]warning{}
	}
	l.unborne[l.leader] = slices.DeleteFunc(l.warnings, func(w warning) bool { return w.borne })
	maps.DeleteFunc(l.unborne, func(key mesh.Key, _ []warning) bool { return m.view.Validators.Seat(key[:]) < 0 })
	if m.leader >= 0 {
		l.leader = keyOf(m.view.Validators, m.leader)
	}
	l.warnings, l.ordered = l.unborne[l.leader], 0
}

// window is how many bytes of requests a follower may have forwarded that are in no block yet.
func (l *links) window() int { return 4*pool.LeastRoom + l.ordered }

// queueing is how long the leader's messages may be waiting behind its proposals, if its uplink has only 100 Mbit/s.
func (m *Machine) queueing() time.Duration {
	return min(time.Duration(m.links.ordered)*perLargeByte/2, m.patience())
}

// measure learns from a block of this validator's own, whose larger part had some bytes. The room is at most twice what has
// been tried, since a short burst passes a shaped link at any rate. One slow block counts for little, since it may have met
// a stall.
func (m *Machine) measure(b Block, bytes int) {
	// However small they are, distance and slow disks keep blocks some time apart, and that says nothing about the links.
	apart := m.pace.trip + min(m.pace.trip*3/2, leastPatience/2) + 3*b.Effort
	l, allowed := &m.links, max(leastPatience/5+min(m.usualStretch(), longestSending), apart)
	took := b.Began.Sub(later(b.Seen, l.executedAt))
	if bytes <= 2*pool.LeastRoom {
		// Its sending took anything from no time to that of a slow uplink, so it corrects only a latency outside that range.
		least := max(took-time.Duration(bytes)*perLargeByte/2, 1)
		l.latency = smooth(l.latency, max(min(l.latency, took), least))
	}
	// The latency may have been learned during a stall, and no small block comes to correct it in a burst.
	l.latency = min(l.latency, b.Began.Sub(b.Seen)*3/2)
	// A block that followed close on the last spent its latency while that one was still on its way.
	if took = min(took, b.Began.Sub(b.Seen)-l.latency, 3*allowed); 2*bytes < l.room && (took < allowed || bytes < pool.LeastRoom) {
		return
	}
	// The usual payload is halved by compression. One that shrinks more says little about the room for one that does not.
	sent := bytes
	if b.Packed > 0 {
		sent = min(bytes, 2*b.Packed)
	}
	l.sent, l.sending = l.sent*3/4+sent, l.sending*3/4+max(took, time.Microsecond)
	fits := int(int64(l.sent) * int64(allowed) / int64(l.sending))
	// The slowest uplink that is allowed carries this much while the leader would be waiting anyway.
	fits = max(fits, int(min(apart, longestSending)/perLargeByte))
	l.room = max(min(fits, max(l.room, 2*bytes), deliveryBytes), pool.LeastRoom)
}

// largeInput returns the size of the largest of some inputs, or 0 if it would fit in any block.
func largeInput(requests []pool.Request, deliveries []*wire.Delivery) (largest int) {
	for _, r := range requests {
		largest = max(largest, len(r.Raw))
	}
	for _, delivery := range deliveries {
		for _, batch := range delivery.GetBatches() {
			largest = max(largest, len(batch)+len(delivery.GetLater())*sha256.Size)
		}
	}
	if largest <= pool.LeastRoom {
		return 0
	}
	return largest
}

// warnIfLarge goes ahead of the proposal on every link.
func (m *Machine) warnIfLarge(requests []pool.Request, deliveries []*wire.Delivery) {
	if bytes := largeInput(requests, deliveries); bytes > m.links.room/2 {
		m.takeWarning(uint32(bytes))
		m.send(m.otherSeats(), mesh.Clock, &nodepb.Pulse{Large: uint32(bytes)})
	}
}

func (m *Machine) takeWarning(bytes uint32) {
	l, owed, lapsed := &m.links, 0, time.Duration(0)
	for _, w := range l.warnings {
		if !w.borne {
			if owed += w.bytes; !m.now.Before(w.until) {
				lapsed += w.stretch()
			}
		}
	}
	if bytes > pool.LeastRoom && owed <= limits.LargestBatch && lapsed < greatestStretch {
		w := warning{bytes: int(bytes), borne: m.leads()}
		w.until = m.now.Add(3*w.stretch() + leastPatience)
		l.warnings = append(l.warnings, w)
		slices.SortStableFunc(l.warnings, func(a, b warning) int { return b.bytes - a.bytes })
	}
}

func (m *Machine) warnedStretch() (stretch time.Duration) {
	for _, w := range m.links.warnings {
		if m.now.Before(w.until) {
			stretch = max(stretch, w.stretch())
		}
	}
	return stretch
}

// followLinks counts a block's bytes, and lets its largest input bear out one warning that is no larger. Old batches do not
// count, since a leader can send them again.
func (m *Machine) followLinks(b Block, requests []pool.Request, in inputs) {
	l, memory := &m.links, 2*m.patience()
	l.ordered = int(int64(l.ordered) * int64(max(memory-m.now.Sub(l.executedAt), 0)) / int64(memory))
	if l.executedAt = m.now; m.judge.past(settledBlocks) { // The last leader's links may have been much faster.
		l.ordered += len(b.Payload)
	}
	if len(l.warnings) == 0 {
		return
	}
	largest := largeInput(requests, nil)
	if in.staleBatches == 0 && !b.Result.Skipped {
		largest = largeInput(requests, b.Decoded.Deliveries)
	}
	if largest > 0 {
		if in.staleBytes > in.bytes-largest { // The new inputs are too small to include it.
			m.chargeExcused(m.judge.warned, plodding)
		}
		m.judge.warned = 0
	}
	if i := slices.IndexFunc(l.warnings, func(w warning) bool { return !w.borne && w.bytes <= largest }); i >= 0 {
		l.warnings[i].borne = true
	}
	l.warnings = slices.DeleteFunc(l.warnings, func(w warning) bool { return w.borne && !m.now.Before(w.until) })
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
