package validator

import (
	"context"
	"slices"
	"time"

	"harbourline.example/calltree/wire"
)

// A ledger notices that a peer is missing only when a tree needs it, and never notices that one validator alone is cut off from
// it. So each validator pings the ledgers that have gone silent. If one stays silent while its batches still enter blocks, they
// come through other seats. That slow path costs a second or so if this validator leads, so a leader finds out sooner.
const (
	reachTick = 250 * time.Millisecond
	// A ledger that has been silent for soundAfter is pinged, at another of its seats every soundEvery.
	soundEvery = time.Second
	soundAfter = 4 * time.Second
	// A seat of this ledger is pinged after the same silence, and its link counts as down if it is still silent after this.
	unlinkedAfter = 10 * time.Second
	// The leader pings all the seats of one that has been silent for hailAfter though its stream has moved, and gives them
	// answerWithin and two round trips.
	hailAfter    = 500 * time.Millisecond
	answerWithin = 750 * time.Millisecond
	// cutOffFor is how long one batch shows that the other seats reach a ledger.
	cutOffFor = 30 * time.Second
)

// unreachableAfter leaves time to ping every seat.
func unreachableAfter(seats int) time.Duration { return soundAfter + time.Duration(seats+1)*soundEvery }

// reach is what a validator knows of its own links to one other ledger.
type reach struct {
	// heard is when any of its validators last spoke, or when the watch began. sent and received are the streams' last batches.
	heard          time.Time
	sent, received uint64
	// missed says that a stream has moved since then, and answerBy is when the pings of all its seats have had their time, if any.
	missed   bool
	answerBy time.Time
	// bypassedAt is when a batch last arrived after that.
	bypassedAt time.Time
}

// sighting is the state of those links and streams at one tick.
type sighting struct {
	now, heard     time.Time
	sent, received uint64
	seats          int
}

func (r *reach) follow(s sighting) {
	if r.heard.IsZero() {
		s.heard = s.now
	}
	if s.heard.After(r.heard) {
		*r = reach{heard: s.heard, sent: s.sent, received: s.received}
		return
	}
	unanswered := r.unreachable(s) || !r.answerBy.IsZero() && s.now.After(r.answerBy)
	if unanswered && s.received > r.received {
		r.bypassedAt = s.now
	}
	r.missed = r.missed || s.sent > r.sent || s.received > r.received
	r.sent, r.received = s.sent, s.received
}

func (r *reach) unreachable(s sighting) bool { return s.now.Sub(r.heard) > unreachableAfter(s.seats) }

func (r *reach) worthHailing(now time.Time) bool {
	return r.missed && r.answerBy.IsZero() && now.Sub(r.heard) >= hailAfter
}

func (r *reach) cutOff(now time.Time) bool { return now.Sub(r.bypassedAt) < cutOffFor }

// watchReach finds the other ledgers of which no validator answers. The ledger itself notices that only when a tree needs one.
// It also tries the idle links between seats, which a ledger may need only after its leader has failed.
func (n *node) watchReach(ctx context.Context) error {
	ticker := time.NewTicker(reachTick)
	defer ticker.Stop()
	watched := map[string]reach{}
	for tick := 0; ; tick++ {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		n.mesh.SoundSeats(time.Now().Add(-soundAfter))
		switch r := n.current.Load(); {
		case r == nil:
		case r.driver.View().IsObserver(n.self[:]): // It has no links to other ledgers.
			clear(watched)
		default:
			r.checkReach(watched, tick)
		}
	}
}

func (r *replica) checkReach(watched map[string]reach, tick int) {
	const ticksEach = int(soundEvery / reachTick)
	var silent, cutOff []string
	now, seat := time.Now(), tick/ticksEach+max(r.driver.Seat(), 0)
	var soundSince time.Time
	if tick%ticksEach == 0 {
		soundSince = now.Add(-soundAfter)
	}
	for name, peer := range r.driver.View().Peers {
		if peer.Expelled {
			delete(watched, name)
			continue
		}
		known, seats := watched[name], peer.Validators.Seats()
		seen := sighting{now, r.mesh.Sound(name, seat%seats, soundSince), peer.Sent, peer.Received, seats}
		if !r.driver.Current() { // The batches in its blocks are old.
			known.sent, known.received = seen.sent, seen.received
		}
		known.follow(seen)
		if r.driver.Leader() == r.driver.Seat() && known.worthHailing(now) {
			known.answerBy = now.Add(answerWithin + 2*r.mesh.Hail(name))
		}
		if known.unreachable(seen) {
			silent = append(silent, name)
		}
		if known.cutOff(now) {
			cutOff = append(cutOff, name)
		}
		watched[name] = known
	}
	slices.Sort(silent)
	slices.Sort(cutOff)
	r.unreachable.Store(&silent)
	r.cutOff.Store(&cutOff)
}

func (n *node) cutOffFrom() []string {
	if names := n.cutOff.Load(); names != nil {
		return *names
	}
	return nil
}

func (n *node) links() (links []*wire.LinkStatus) {
	for _, l := range n.mesh.Links() {
		links = append(links, &wire.LinkStatus{
			Ledger: l.Ledger, To: l.Name, Up: l.Up, Via: l.Via, RoundTripUs: l.Trip.Microseconds(), LossPermille: uint32(l.Loss * 1000),
		})
	}
	return links
}
