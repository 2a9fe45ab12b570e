package mesh

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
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
	mostBytes int
	opened    time.Time
	changed   chan struct{} // there may be a reason to dial, or to stop dialling
	ended     context.Context
	cancel    context.CancelFunc
	logging   rate.Sometimes

	mu      sync.Mutex
	frames  []frame
	bytes   int
	queued  uint64    // how many messages it has ever had
	dueAt   time.Time // when the first of the messages that may wait must leave, or zero
	due     *time.Timer
	current *session // nil while there is no connection
	last    *session // the current one, or else the one before
	heard   time.Time
	sounded bool // it is to be dialled at once, although nothing is queued
	trips   trips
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
}

func newLink(to entry, from string) *link {
	l := &link{entry: to, mostBytes: queueBytes, changed: make(chan struct{}, 1), logging: rate.Sometimes{Interval: logEvery}}
	l.opened = time.Now()
	if to.Ledger != from {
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
	if l.bytes+len(message.Bytes) > l.mostBytes {
		l.frames, l.bytes = nil, 0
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
	s.addPing()
	if len(l.frames) > 0 || s.pinging() {
		l.expectAnswer(s)
	}
	frames, bytes = l.frames, l.bytes+len(s.control)*frameCost
	if len(s.control) > 0 {
		frames = append(s.control, frames...)
	}
	l.frames, l.bytes = s.spare, 0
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
		l.frames, l.bytes, l.sounded = nil, 0, false
	}
}
