package mesh

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/mesh/detour"
)

// token is a number that cannot be guessed.
type token [8]byte

func newToken() (t token) {
	rand.Read(t[:])
	return t
}

// probe finds out whether the other end of a session is still there. Whatever arrives shows that it is, so a link that is idle
// or is used both ways needs no pings. After a write that nothing follows, a ping asks. If that is not answered either, the
// session is in doubt: it stays in use, but the link is dialled again beside it. TCP alone would go on retrying through a
// partition, ever more rarely, and so be slow to notice the end of it.
type probe struct {
	wantsPing bool
	nonce     []byte // of the ping that has yet to be answered
	pingedAt  time.Time
	paddedAt  time.Time
	answered  bool // any ping has been
	// idle says that nothing has arrived for a long time, so that the next write takes a ping with it.
	idle bool

	watch    *time.Timer
	watching bool
	// The first write since the socket had been read this often was made at this time.
	reads   uint64
	askedAt time.Time
	doubted bool
}

func (p *probe) pinging() bool { return p.nonce != nil }

// padEvery is how often a ping within a ledger follows a full packet of padding, as the first on any connection does. A
// link that drops only large packets, as a tunnel with a wrong MTU does, would otherwise seem well until it was needed.
const padEvery = 5 * time.Second

var zeros [recordBytes]byte

// addPing returns the size of the padding. The caller holds the lock.
func (l *link) addPing(s *session) (padded int) {
	if s.wantsPing && !s.pinging() {
		nonce := newToken()
		s.nonce, s.pingedAt = nonce[:], time.Now()
		if s.speaks >= detour.Format && (!s.answered || !l.foreign && s.pingedAt.Sub(s.paddedAt) >= padEvery) {
			padded, s.paddedAt = min(s.socket.segmentBytes(), len(zeros)), s.pingedAt
			s.control = append(s.control, frame{padding, zeros[:padded]})
		}
		s.control = append(s.control, frame{ping, s.nonce})
	}
	s.wantsPing = false
	return padded
}

// expectAnswer notes a write. The caller holds the lock.
func (l *link) expectAnswer(s *session) {
	if reads := s.socket.reads.Load(); reads != s.reads || !s.watching {
		s.reads, s.askedAt = reads, time.Now()
	}
	if !s.watching {
		s.watching = true
		s.watch.Reset(pingAfter)
	}
}

// examine runs for as long as nothing has arrived since a write.
func (l *link) examine(s *session) {
	l.mu.Lock()
	silence := time.Since(s.askedAt)
	s.watching = s == l.current && s.socket.reads.Load() == s.reads
	if doubted := s.watching && silence >= pingAfter+pongTimeout; doubted != s.doubted {
		s.doubted = doubted
		l.signal()
	}
	asks := s.watching && silence >= pingAfter && !s.pinging()
	s.wantsPing = s.wantsPing || asks
	if s.watching {
		s.watch.Reset(pingAfter - silence%pingAfter)
	}
	l.mu.Unlock()
	if asks {
		l.flush()
	}
}

// hear notes a frame, and deals with it if it is a ping or a pong.
func (l *link) hear(s *session, f frame) error {
	writes := f.channel == ping
	defer func() {
		if writes {
			l.flush()
		}
	}()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heard = time.Now()
	if s.doubted {
		s.doubted = false
		l.signal()
	}
	switch f.channel {
	case ping:
		if len(f.message) != len(token{}) || slices.ContainsFunc(s.control, func(f frame) bool { return f.channel == pong }) {
			return errors.New("its ping is malformed, or did not wait for the answer to the last")
		}
		s.control = append(s.control, frame{pong, f.message})
	case pong:
		if !s.pinging() || !bytes.Equal(f.message, s.nonce) {
			return errors.New("it has answered a ping that was not sent")
		}
		s.nonce, s.answered = nil, true
		l.trips.add(s.pingedAt, l.heard)
		l.least.Store(int64(l.trips.recent[0].took))
		l.usual.Store(int64(l.trips.usual))
		l.freshUntil.Store(int64(s.pingedAt.Sub(l.opened) + pingAfter))
		writes = !l.trips.slowSince.IsZero()
		s.wantsPing = s.wantsPing || writes
	}
	return nil
}

// roundTrip also sees to it that the next answer is fresh.
func (l *link) roundTrip() (least, usual time.Duration) {
	if !l.fresh.Load() {
		l.refresh()
	}
	if route := l.route.Load(); route != nil {
		return route.Trip, route.Trip
	}
	return time.Duration(l.least.Load()), time.Duration(l.usual.Load())
}

func (l *link) refresh() {
	age := time.Since(l.opened)
	if int64(age) < l.freshUntil.Load() {
		return
	}
	l.freshUntil.Store(int64(age + pingAfter/10))
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.current; s != nil && !s.wantsPing && !s.pinging() && time.Since(s.pingedAt) >= pingAfter {
		s.wantsPing = true
		l.flushWithin(pingWithin)
	}
}

// trips sums up a link's round trips. One that is much slower than the least may be a busy moment or a longer route. To
// tell which, pings follow each other without a pause, until one is quick or lengthenedAfter has passed.
type trips struct {
	// recent are those that ended within tripsLast of the latest, and are shorter than all that came after them.
	recent []trip
	usual  time.Duration
	// slowSince is when the first of those pings was sent, or zero.
	slowSince time.Time
}

type trip struct {
	took  time.Duration
	ended time.Time
}

func (t *trips) add(began, ended time.Time) {
	took := max(ended.Sub(began), 1)
	forgotten := ended.Add(-tripsLast)
	switch {
	case len(t.recent) == 0 || took < max(2*t.recent[0].took, order.FarTrip):
		t.slowSince = time.Time{}
	case t.slowSince.IsZero():
		t.slowSince, forgotten = began, time.Time{}
	case ended.Sub(t.slowSince) < lengthenedAfter:
		forgotten = time.Time{}
	default:
		t.slowSince, forgotten = time.Time{}, t.slowSince.Add(1)
	}
	t.recent = slices.DeleteFunc(t.recent, func(old trip) bool { return old.took >= took || old.ended.Before(forgotten) })
	t.recent = append(t.recent, trip{took, ended})
	t.usual = max(took, t.usual-(t.usual-took)/4)
}
