package mesh

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/validator/mesh/detour"
)

const (
	// A ping is overdue after overdueAfter and two round trips in which nothing has arrived, and in any case after overdueAtLast.
	overdueAfter  = 200 * time.Millisecond
	overdueAtLast = 1500 * time.Millisecond
	// hearsFor is how long something that has arrived shows that the other end gets through.
	hearsFor = 500 * time.Millisecond
	// newFor is how long a link has for its first answer. All are dialled at once when a validator starts.
	newFor = 3 * time.Second
	// idleAfter is the silence after which a link is not relied on without a ping.
	idleAfter = 3 * time.Second

	// Counts of packets fade with this half-life, and are judged as if fewestPackets more had arrived.
	lossHalfLife   = 5 * time.Second
	fewestPackets  = 30
	noticeableLoss = 0.01
	// askSystemEvery is how often those counts are read while something arrives on a link.
	askSystemEvery = time.Second
	// A connection is given up when the system has timed out this often in a row, and a new one would be ready before its next try.
	stalledTimeouts = 3
	stalledWait     = 300 * time.Millisecond
)

var errStalled = errors.New("its machine acknowledges no packet")

// gauge is what any thread may read of a link without its lock.
type gauge struct {
	least, usual atomic.Int64
	// freshUntil is the link's age at which its round trip is worth measuring again.
	freshUntil atomic.Int64
	// fresh says that this is some ticks away, which spares a look at the clock.
	fresh atomic.Bool
	loss  atomic.Uint64 // the bits of a float64
	// used says that a message has been sent since the last tick.
	used atomic.Bool

	// The lock guards these.
	usedAt       time.Time
	sent, resent float64
}

// path is what the ticks have seen of a session.
type path struct {
	// held is set while the handler keeps the reader.
	held atomic.Bool
	// The socket was found at readAt to have been read this often.
	readsSeen         uint64
	readAt, sampledAt time.Time
	wrote, lossy      bool
	tcp               tcpState
}

// watch measures the links, and steps the detours, until the context ends.
func (m *Mesh) watch(ctx context.Context) {
	ticker := time.NewTicker(detour.TickEvery)
	defer ticker.Stop()
	for troubled := true; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, was := time.Now(), troubled
		troubled = m.detours.sought.Swap(false)
		for _, links := range *m.byKey.Load() {
			for _, l := range links {
				troubled = !l.measure(now) || troubled
			}
		}
		if troubled || was {
			m.detours.tick()
		}
	}
}

var lossKept = math.Exp2(-float64(detour.TickEvery) / float64(lossHalfLife))

// measure reports whether the link is so well that the router has nothing to do for it.
func (l *link) measure(now time.Time) (well bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.used.Swap(false) {
		l.usedAt = now
	}
	s := l.current
	if l.last != nil && (s == nil || s.doubted) && len(l.frames) > 0 {
		l.marks = append(l.marks, mark{len(l.frames), now})
	}
	if s == nil {
		l.shed(now)
		return false
	}
	l.fresh.Store(int64(now.Sub(l.opened)+2*detour.TickEvery) < l.freshUntil.Load())
	if reads := s.socket.reads.Load(); reads != s.readsSeen || s.held.Load() {
		s.readsSeen, s.readAt = reads, now
	}
	s.idle = now.Sub(s.readAt) >= idleAfter
	l.sent, l.resent = l.sent*lossKept, l.resent*lossKept
	askEvery := askSystemEvery
	if now.Sub(s.readAt) >= stalledWait {
		askEvery = detour.TickEvery * 3 / 2
	}
	if (s.wrote || s.tcp.unacknowledged) && now.Sub(s.sampledAt) >= askEvery {
		s.sampledAt = now
		l.follow(s, s.socket.state())
	}
	loss := min(max(l.resent, 0)/(l.sent+fewestPackets), 1)
	l.loss.Store(math.Float64bits(loss))
	if s.lossy != (loss >= noticeableLoss) {
		s.lossy = !s.lossy
		s.socket.expectLoss(s.lossy)
	}
	return s.answered && !s.lossy && l.route.Load() == nil && (!s.pinging() || now.Sub(s.pingedAt) < overdueAfter)
}

// follow takes the system's news of a connection. TCP waits twice as long after each timeout, so it finds the end of an outage
// as late again as that has lasted. A peer that is only slow or frozen still acknowledges. The caller holds the lock.
func (l *link) follow(s *session, tcp tcpState) {
	if tcp.timeouts > 0 { // This may be an outage, which is no measure of loss. What is resent counts once something gets through.
		if tcp.timeouts >= stalledTimeouts && tcp.timeout >= stalledWait+dialTrips*tcp.trip {
			s.socket.abandon()
			l.sounded = true
			l.drop(s, errStalled)
		}
		return
	}
	l.sent, l.resent = l.sent+float64(tcp.sent-s.tcp.sent), l.resent+float64(int32(tcp.resent-s.tcp.resent))
	s.tcp, s.wrote = tcp, false
}

func (l *link) lossShare() float64 { return math.Float64frombits(l.loss.Load()) }

// direct returns the state of the link itself.
func (l *link) direct(now time.Time) detour.Link {
	l.mu.Lock()
	defer l.mu.Unlock()
	state := detour.Link{Trip: time.Duration(l.least.Load()), Loss: l.lossShare(), UsedAt: l.usedAt}
	state.New = l.least.Load() == 0 && now.Sub(l.opened) < newFor
	state.Hears = state.New
	if s := l.current; s != nil {
		arriving := s.held.Load() || s.socket.reads.Load() != s.readsSeen
		state.Hears, state.Relays = state.New || arriving || now.Sub(s.readAt) < hearsFor, s.speaks >= detour.Format
		waited, within := now.Sub(s.pingedAt), overdueAfter+2*l.trips.usual
		silent := !arriving && now.Sub(s.readAt) >= min(waited, within)
		overdue := s.pinging() && waited > within && (silent || waited > overdueAtLast)
		state.Up = s.answered && !overdue
	}
	return state
}

// Loss returns the share of this validator's packets to a peer that have lately been lost, on the way that its messages take.
func (m *Mesh) Loss(peer Key) (share float64) {
	for _, l := range m.linksTo(peer) {
		if route := l.route.Load(); route != nil {
			share = max(share, route.Loss)
		} else {
			share = max(share, l.lossShare())
		}
	}
	return share
}

// LinkStatus is what has been measured of one link.
type LinkStatus struct {
	Peer
	// Up and Loss are of the direct link, and Trip of the way that messages take.
	Up   bool
	Loss float64
	Trip time.Duration
	// Via names the relay, if there is one.
	Via string
}

// Links returns the links to the other seats of this ledger, and any others that are relayed or lose packets.
func (m *Mesh) Links() (all []LinkStatus) {
	now, own := time.Now(), m.Validators(m.ledger)
	for _, links := range *m.byKey.Load() {
		for _, l := range links {
			direct := l.direct(now)
			status := LinkStatus{Peer: l.Peer, Up: direct.Up, Loss: direct.Loss, Trip: direct.Trip}
			if route := l.route.Load(); route != nil {
				via, _ := m.directory.find(id{route.Via.Ledger, route.Via.Key})
				status.Trip, status.Via = route.Trip, via.Name
			}
			if !l.foreign && own.Seat(l.Key[:]) >= 0 || status.Via != "" || status.Loss >= noticeableLoss {
				all = append(all, status)
			}
		}
	}
	slices.SortFunc(all, func(a, b LinkStatus) int { return cmp.Or(cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(a.Name, b.Name)) })
	return all
}
