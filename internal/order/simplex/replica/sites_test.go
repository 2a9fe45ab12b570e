package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/wire"
)

// siteTrips are the round trips in ms between London, Frankfurt, Amsterdam and Virginia.
var siteTrips = map[string]int{"LF": 17, "LA": 15, "LV": 80, "FA": 14, "FV": 95, "AV": 86}

func (n *node) distanceTo(other *node) time.Duration {
	if n.site == other.site {
		return max(n.distance, other.distance)
	}
	trip := cmp.Or(siteTrips[string([]byte{n.site, other.site})], siteTrips[string([]byte{other.site, n.site})])
	return time.Duration(trip) * time.Millisecond / 2
}

func (n *node) Distance() time.Duration { return n.peersAway }

func (n *node) Crowds(set *wire.ValidatorSet) []int { return slices.Clone(n.crowds[:set.Seats()]) }

// worldAt returns a ledger under load, with a seat at each of some sites.
func worldAt(sites string) *world {
	w := newWorldOf(1, len(sites))
	for seat, n := range w.seats {
		n.site = sites[seat]
	}
	w.delay = 200 * time.Microsecond
	w.startAll()
	w.load()
	return w
}

// leaders runs a world, and returns the seats that have blocks finalized meanwhile, in turn, as one node sees it.
func (w *world) leaders(watcher *node, span time.Duration) (seats []int) {
	for end, height := w.now+span, watcher.replica.finalized.height; w.now < end; w.runOne() {
		if r := watcher.replica; r.finalized.height > height && !r.passing {
			seats, height = slices.Compact(append(seats, r.Leader())), r.finalized.height
		}
	}
	return seats
}

// slander has some liars say that they are next to each other and to the other ledgers, and far from everyone else.
func (w *world) slander(liars ...int) {
	lie := &simplexpb.Survey{TripsMs: bytes.Repeat([]byte{1}, 2*len(w.seats)), PeersMs: 1, Willing: true}
	for _, seat := range liars {
		w.seats[seat].liar = true
		binary.BigEndian.PutUint16(lie.TripsMs[2*seat:], 1)
	}
	w.filter = func(from, _ *node, m *Message) *Message {
		if !from.liar || m.Survey == nil {
			return m
		}
		told := proto.CloneOf(m.Message)
		told.Survey = lie
		return &Message{told, m.hash}
	}
}

func (n *node) standAside(cause order.Cause) { n.take(func(r *Replica) { r.StandAside(cause) }) }

func (s *storm) standAside() {
	if n := s.victim(); n.running() {
		n.standAside(pick(s.world, []order.Cause{order.StoodAside, order.StoodAside, order.Unchanged}))
	}
}

func (s *storm) moveSite() { s.victim().site = pick(s.world, []byte("LFAV")) }

// misplace has the liars go on telling each validator another survey, and another heir.
func (s *storm) misplace() {
	s.every(20*time.Millisecond+s.upTo(time.Second), func() {
		liar, n := pick(s.world, s.nodes), pick(s.world, s.nodes)
		if !liar.liar || !n.running() {
			return
		}
		r := n.replica
		m := &simplexpb.Message{Epoch: r.number, Wish: r.term, Survey: &simplexpb.Survey{PeersMs: s.random.Uint32(), Willing: true}}
		for range r.keys {
			m.Survey.TripsMs = append(m.Survey.TripsMs, 0, byte(s.random.Uint32()))
		}
		m.Transfer = &simplexpb.Transfer{From: r.term, To: r.term + s.random.Uint64N(9), LastSlot: r.slot() + s.random.Uint64N(9)}
		s.tell(liar, n, m)
	})
}
