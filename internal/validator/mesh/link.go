package mesh

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harbourline.example/calltree/internal/validator/mesh/detour"
)

var errOverflow = errors.New("too much was queued for it")

// frameCost is what a queued frame takes besides its message.
const frameCost = 64

// link is all that is kept for one validator: the queue of messages for it, and the connection that carries them.
//
// Whoever makes a message due also writes it, unless a write is under way. A goroutine takes over only what would have to
// wait for the socket, or would take long to encrypt.
type link struct {
	entry
	foreign   bool // it is to another ledger
	mostBytes int
	opened    time.Time
	changed   chan struct{} // there may be a reason to dial, or to stop dialling
	ended     context.Context
	cancel    context.CancelFunc
	logging   rate.Sometimes
	// route is nil unless messages go by a detour.
	route atomic.Pointer[detour.Route]
	gauge
	inbox

	mu     sync.Mutex
	frames []frame
	bytes  int
	// carried is how many of those bytes are packets of detours, which have room of their own.
	carried int
	// marks tell the age of the frames, while there is no sound connection.
	marks   []mark
	queued  uint64    // how many messages it has ever had
	dueAt   time.Time // when the first of the messages that may wait must leave, or zero
	due     *time.Timer
	current *session // nil while there is no connection
	last    *session // the current one, or else the one before
	heard   time.Time
	sounded bool // it is to be dialled at once, although nothing is queued
	trips   trips
	// beckonedAt is when another link last came back while this one was away.
	beckonedAt time.Time
}

// mark says that the first so many frames were in the queue at a time.
type mark struct {
	frames int
	at     time.Time
}

// session is a connection that both ends have chosen for a link. The link's lock guards what changes in it.
type session struct {
	*conn
	token   token
	failure error         // why it ended
	read    chan struct{} // closed when nothing more of it will be handled
	control []frame       // the mesh's own frames, which go ahead of the queue
	spare   []frame
	writing bool
	behind  bool // something became due during the write
	probe
	path
}

func newLink(to entry, from string) *link {
	l := &link{entry: to, mostBytes: queueBytes, changed: make(chan struct{}, 1), logging: rate.Sometimes{Interval: logEvery}}
	l.opened, l.rerouting.Interval = time.Now(), logEvery
	l.foreign = to.Ledger != from
	if l.foreign {
		l.mostBytes = relayQueueBytes
	}
	l.due = time.AfterFunc(math.MaxInt64, l.flush)
	l.due.Stop()
	l.ended, l.cancel = context.WithCancel(context.Background())
	return l
}

// end closes a link for good.
func (l *link) end() {
	l.cancel()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.drop(l.current, l.ended.Err())
}

func (l *link) signal() {
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

// push queues a message, and reports whether it is due at once.
func (l *link) push(message Message) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if message.Channel == Detour {
		if l.current == nil || l.current.speaks < detour.Format || l.carried > 2*MessageBytes {
			l.sounded = l.current == nil
			return l.sounded
		}
		l.carried += len(message.Bytes) + frameCost
	} else if l.bytes-l.carried+len(message.Bytes) > l.mostBytes {
		l.empty()
		l.drop(l.current, errOverflow)
	}
	l.frames = append(l.frames, frame{message.Channel, message.Bytes})
	l.bytes += len(message.Bytes) + frameCost
	l.queued++
	if l.current != nil && l.current.doubted {
		l.signal()
	}
	if message.Within > 0 {
		l.flushWithin(message.Within)
	}
	return message.Within <= 0
}

// empty is called with the lock.
func (l *link) empty() { l.frames, l.bytes, l.carried, l.marks = nil, 0, 0, nil }

// shed forgets what has waited for longer than it takes to make a connection. A peer that comes back needs what is new, and
// asks for the rest. The caller holds the lock.
func (l *link) shed(now time.Time) {
	for len(l.marks) > 0 && now.Sub(l.marks[0].at) >= staleAfter+dialTrips*l.trips.usual {
		stale := l.marks[0].frames
		for _, f := range l.frames[:stale] {
			l.bytes -= len(f.message) + frameCost
			if f.channel == Detour {
				l.carried -= len(f.message) + frameCost
			}
		}
		l.frames, l.marks = slices.Delete(l.frames, 0, stale), l.marks[1:]
		l.sounded = l.sounded || stale > 0
		for i := range l.marks {
			l.marks[i].frames -= stale
		}
	}
}

// flushWithin is called with the lock.
func (l *link) flushWithin(wait time.Duration) {
	if at := time.Now().Add(wait); l.dueAt.IsZero() || at.Before(l.dueAt) {
		l.dueAt = at
		l.due.Reset(wait)
	}
}

// flush sends all that is queued, and does not block.
func (l *link) flush() {
	l.mu.Lock()
	if !l.dueAt.IsZero() {
		l.dueAt = time.Time{}
		l.due.Stop()
	}
	s := l.current
	if s == nil {
		l.mu.Unlock()
		l.signal()
		return
	}
	if s.writing {
		s.behind = true
		l.mu.Unlock()
		return
	}
	s.writing = true
	frames, bytes := l.take(s)
	l.mu.Unlock()

	if bytes > writeBytes {
		go l.drain(s, frames)
		return
	}
	err := s.send(frames...)
	clear(frames)
	if whole := s.socket.offer(); err != nil || whole {
		frames = l.written(s, frames, err)
		if frames == nil {
			return
		}
	} else {
		frames = frames[:0]
	}
	go l.drain(s, frames)
}

// drain writes until nothing more is due.
func (l *link) drain(s *session, frames []frame) {
	for more := true; more; more = frames != nil {
		err := s.socket.flush()
		if err == nil {
			err = errors.Join(s.send(frames...), s.socket.flush())
		}
		clear(frames)
		frames = l.written(s, frames, err)
	}
}

// written ends a write. If more has become due meanwhile, it returns that, and the caller is still the writer.
func (l *link) written(s *session, spent []frame, err error) []frame {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.drop(s, err)
	}
	s.spare = spent[:0]
	if s.behind && s == l.current {
		if frames, _ := l.take(s); len(frames) > 0 {
			return frames
		}
	}
	s.writing = false
	return nil
}

// take empties the queue, and returns no less than the bytes that the frames take. The caller holds the lock.
func (l *link) take(s *session) (frames []frame, bytes int) {
	s.wantsPing = s.wantsPing || s.idle && len(l.frames) > 0
	padded := l.addPing(s)
	if len(l.frames) > 0 || s.pinging() {
		l.expectAnswer(s)
	}
	s.idle, s.wrote = s.idle && !s.pinging(), true
	frames, bytes = l.frames, l.bytes+len(s.control)*frameCost+padded
	if len(s.control) > 0 {
		frames = append(s.control, frames...)
	}
	l.empty()
	l.frames = s.spare
	s.control, s.spare, s.behind = nil, nil, false
	return frames, bytes
}

// drop ends a session, if it is the current one. The caller holds the lock.
func (l *link) drop(s *session, cause error) {
	if s != nil && s == l.current {
		l.current, s.failure = nil, cause
		s.close()
		l.signal()
	}
}

// discard forgets what is queued for a validator that cannot be reached.
func (l *link) discard() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil {
		l.empty()
		l.sounded = false
	}
}
