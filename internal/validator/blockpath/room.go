package blockpath

import (
	"cmp"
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

// A ledger that has carried a load for steadyFor has uplinks that can, with room to spare. So a new leader may begin by sending
// what usually comes in inheritedFor, which is about what has piled up if its predecessor's site was lost.
const steadyFor, inheritedFor = 4 * time.Second, 3 * longestSending

// links is what a validator knows of how long blocks take to send.
type links struct {
	*core
	tenure *tenure

	// room is how many bytes of requests it would put in a block, and also how many of deliveries.
	room int
	// latency is how long its blocks take to be ordered when they are small. The larger ones have lately had sent bytes, and
	// have taken sending longer than that.
	latency, sending time.Duration
	sent             int

	// ordered is about how many bytes the present leader's blocks have had in the last two patiences, as of executedAt.
	// steady is the same for the last steadyFor, whoever led.
	ordered, steady int
	executedAt      time.Time
	// lowest is the least that steady has been since turnedAt, and in the second before that.
	lowest   [2]int
	turnedAt time.Time

	// warner is the leader that gave the warnings that are in force. unborne has what earlier leaders still owe,
	// which counts again if they return.
	warner  mesh.Key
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

func (l *links) newLeader() {
	if l.unborne == nil {
		l.unborne = map[mesh.Key][]warning{}
	}
	l.unborne[l.warner] = slices.DeleteFunc(l.warnings, func(w warning) bool { return w.borne })
	maps.DeleteFunc(l.unborne, func(key mesh.Key, _ []warning) bool { return l.view.Validators.Seat(key[:]) < 0 })
	former := l.warner
	if l.leader >= 0 {
		l.warner = keyOf(l.view.Validators, l.leader)
	}
	// The next leader of a busy ledger inherits a backlog, and a distant one doubles its room only once in each round trip. So it
	// begins with what the slowest uplink carries in the longest time that a block may take, if not with more. One that
	// stays through a handover has measured its own links.
	if l.pace.far() && l.warner != former {
		l.room = max(l.room, min(l.ordered, int(longestSending/perLargeByte)), l.inherited())
	}
	l.warnings, l.ordered = l.unborne[l.warner], 0
}

// window is how many bytes of requests a follower may have forwarded that are in no block yet.
func (l *links) window() int { return 4*pool.LeastRoom + max(l.ordered, l.inherited()) }

// inherited leaves out a short burst, which shows only what one leader's uplink can do.
func (l *links) inherited() int {
	if !l.pace.far() {
		return 0
	}
	lasting := min(l.steady, 2*l.lowest[0], 2*l.lowest[1])
	return int(int64(lasting) * int64(inheritedFor) / int64(steadyFor))
}

// queueing is how long the leader's messages may be waiting behind its proposals, if its uplink has only 100 Mbit/s.
func (l *links) queueing() time.Duration {
	return min(time.Duration(l.ordered)*perLargeByte/2, l.patience())
}

// measure learns from a block of this validator's own, whose larger part had some bytes. The room is at most twice what has
// been tried, since a short burst passes a shaped link at any rate. One slow block counts for little, since it may have met
// a stall.
func (l *links) measure(b Block, bytes int) {
	// However small they are, distance and slow disks keep blocks some time apart, and that says nothing about the links.
	apart := l.pace.trip + min(l.pace.trip*3/2, leastPatience/2) + 3*b.Effort
	allowed := max(leastPatience/5+min(l.pace.usualStretch(), longestSending), apart)
	took := b.Began.Sub(later(b.Seen, l.executedAt))
	if bytes <= 2*pool.LeastRoom {
		// Its sending took anything from no time to that of a slow uplink, so it corrects only a latency outside that range.
		least := max(took-time.Duration(bytes)*perLargeByte/2, 1)
		l.latency = smooth(l.latency, max(min(l.latency, took), least))
	}
	// The latency may have been learned during a stall, and no small block comes to correct it in a burst.
	l.latency = min(l.latency, b.Began.Sub(b.Seen)*3/2)
	// A block that followed close on the last spent its latency while that one was still on its way.
	took = min(took, b.Began.Sub(b.Seen)-l.latency, 3*allowed)
	if 2*bytes < l.room && (took < allowed || bytes < pool.LeastRoom) {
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

func largeBytes(requests []pool.Request) (bytes int) {
	for _, r := range requests {
		if len(r.Raw) > pool.LeastRoom {
			bytes += len(r.Raw)
		}
	}
	return bytes
}

// warnIfLarge goes ahead of the proposal on every link.
func (l *links) warnIfLarge(requests []pool.Request, deliveries []*wire.Delivery) {
	if bytes := largeInput(requests, deliveries); bytes > l.room/2 {
		l.takeWarning(uint32(bytes))
		l.send(l.otherSeats(), mesh.Clock, &nodepb.Pulse{Large: uint32(bytes)})
	}
}

func (l *links) takeWarning(bytes uint32) {
	owed, lapsed := 0, time.Duration(0)
	for _, w := range l.warnings {
		if !w.borne {
			owed += w.bytes
			if !l.now.Before(w.until) {
				lapsed += w.stretch()
			}
		}
	}
	if bytes > pool.LeastRoom && owed <= limits.LargestBatch && lapsed < greatestStretch {
		w := warning{bytes: int(bytes), borne: l.leads()}
		w.until = l.now.Add(3*w.stretch() + leastPatience)
		l.warnings = append(l.warnings, w)
		slices.SortStableFunc(l.warnings, func(a, b warning) int { return b.bytes - a.bytes })
	}
}

// followLinks counts a block's bytes, and lets its largest input bear out one warning that is no larger. Old batches do not
// count, since a leader can send them again.
func (l *links) followLinks(b Block, requests []pool.Request, in inputs) {
	faded := func(bytes int, memory time.Duration) int {
		return int(float64(bytes) * max(1-l.now.Sub(l.executedAt).Seconds()/memory.Seconds(), 0))
	}
	l.ordered, l.steady = faded(l.ordered, 2*l.patience()), faded(l.steady, steadyFor)
	if l.caughtUp {
		l.steady += min(len(b.Payload)-in.staleBytes, 2*cmp.Or(b.Packed, len(b.Payload)))
	}
	if l.now.Sub(l.turnedAt) >= time.Second {
		l.lowest, l.turnedAt = [2]int{l.steady, l.lowest[0]}, l.now
	}
	l.lowest[0] = min(l.lowest[0], l.steady)
	l.executedAt = l.now
	if l.tenure.past(l.pace.settled()) { // The last leader's links may have been much faster.
		l.ordered += len(b.Payload)
	}
	if len(l.warnings) == 0 {
		return
	}
	largest := largeInput(requests, nil)
	if in.staleBatches == 0 && !b.Result.Skipped {
		largest = largeInput(requests, b.Decoded.Deliveries)
	}
	if i := slices.IndexFunc(l.warnings, func(w warning) bool { return !w.borne && w.bytes <= largest }); i >= 0 {
		l.warnings[i].borne = true
	}
	l.warnings = slices.DeleteFunc(l.warnings, func(w warning) bool { return w.borne && !l.now.Before(w.until) })
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
