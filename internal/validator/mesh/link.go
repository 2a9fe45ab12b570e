package mesh

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

var errOverflow = errors.New("too much was queued for it")

// frameCost is what a queued frame takes besides its message.
const frameCost = 64

// link is the queue of messages for one validator.
type link struct {
	entry
	mostBytes int
	queued    chan struct{} // something has been pushed
	alive     chan struct{} // the peer has dialled in
	ended     context.Context
	end       context.CancelFunc
	pingedAt  atomic.Int64
	roundTrip atomic.Int64

	mu     sync.Mutex
	frames []frame
	bytes  int
	reset  context.CancelCauseFunc // ends the current connection; nil if there is none
}

func newLink(to entry, from string) *link {
	l := &link{entry: to, mostBytes: queueBytes, queued: make(chan struct{}, 1), alive: make(chan struct{}, 1)}
	if to.Ledger != from {
		l.mostBytes = relayQueueBytes
	}
	l.ended, l.end = context.WithCancel(context.Background())
	return l
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// push queues a message, and reports whether it is due at once.
func (l *link) push(message Message) bool {
	f := frame{message.Channel, message.Bytes}
	l.mu.Lock()
	if l.bytes+len(f.message) > l.mostBytes {
		l.frames, l.bytes = nil, 0
		if l.reset != nil {
			l.reset(errOverflow)
		}
	}
	l.frames = append(l.frames, f)
	l.bytes += len(f.message) + frameCost
	l.mu.Unlock()
	if message.Within > 0 {
		time.AfterFunc(message.Within, l.flush)
	}
	return message.Within <= 0
}

func (l *link) flush() { signal(l.queued) }

// take empties the queue, and lets it reuse the slice that the last take returned.
func (l *link) take(spent []frame) []frame {
	l.mu.Lock()
	defer l.mu.Unlock()
	frames := l.frames
	l.frames, l.bytes = spent[:0], 0
	return frames
}

func (l *link) onOverflow(reset context.CancelCauseFunc) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reset = reset
}

// maintain connects a link whenever it is needed, until it ends.
func (m *Mesh) maintain(ctx context.Context, l *link) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(l.ended, cancel)
	logging := rate.Sometimes{Interval: logEvery}
	for ctx.Err() == nil {
		c := m.connect(ctx, l)
		if c == nil {
			return
		}
		err := m.carry(ctx, l, c)
		if l.Ledger == m.ledger && m.config.Lost != nil && ctx.Err() == nil {
			m.config.Lost(l.Key)
		}
		// A peer that hangs up at once must not make this loop spin.
		pause := firstRedialAfter
		if c.cloned {
			pause, err = redialEvery, errors.New("it says that another process is using this validator's node key")
		}
		if err != nil && ctx.Err() == nil {
			logging.Do(func() { m.config.Log.Info("lost a link", "to", l.Name, "error", err) })
		}
		time.Sleep(pause)
	}
}

// carry writes a link's messages to a connection until that fails or is idle. TCP alone would go on retrying through a partition,
// ever more rarely, and so be slow to notice the end of it. Therefore a ping goes along with the messages now and then,
// and must be answered.
func (m *Mesh) carry(ctx context.Context, l *link, c *conn) error {
	ctx, reset := context.WithCancelCause(ctx)
	defer reset(nil)
	context.AfterFunc(ctx, c.close)
	l.onOverflow(reset)
	defer l.onOverflow(nil)

	var answered atomic.Bool
	answered.Store(true)
	m.workers.Go(func() {
		for ctx.Err() == nil {
			if _, err := readFrame(c, 0); err != nil {
				reset(err)
				return
			}
			l.roundTrip.Store(time.Now().UnixNano() - l.pingedAt.Load())
			_ = c.SetReadDeadline(time.Time{})
			if answered.Swap(true) {
				reset(errors.New("it has answered a ping that was not sent"))
			}
		}
	})
	if l.Ledger == m.ledger {
		m.workers.Go(func() { m.handler.Connected(l.Key) })
	}
	var idle <-chan time.Time
	if !l.standing {
		idle = time.Tick(idleTimeout)
	}

	var frames []frame
	var pinged time.Time
	for {
		frames = l.take(frames)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		now := time.Now()
		if now.Sub(pinged) >= pingEvery && (len(frames) > 0 || pinged.IsZero()) && answered.Swap(false) {
			pinged = now
			l.pingedAt.Store(now.UnixNano())
			_ = c.SetReadDeadline(now.Add(pongTimeout))
			_ = c.SetWriteDeadline(now.Add(writeTimeout))
			frames = slices.Insert(frames, 0, frame{channel: ping})
		}
		if err := c.send(frames...); err != nil {
			reset(err)
		}
		clear(frames)
		select {
		case <-l.queued:
		case <-idle:
			if time.Since(pinged) >= idleTimeout {
				return nil
			}
		case <-ctx.Done():
		}
	}
}
