package mesh

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/time/rate"
)

var (
	errNotChosen = errors.New("another connection was chosen")
	errReplaced  = errors.New("a new connection has taken its place")
)

// chooses reports whether this end of a link picks among its connections.
//
// Either end may dial, both may at once, and several attempts may be under way. The end with the lower key chooses, by
// sending a fresh token, and the other follows. When the other dials, it first shows the last token that it had been
// sent. The chooser gives up a sound connection only for one whose dialler knew of it, or is a new process.
func (m *Mesh) chooses(l *link) bool { return bytes.Compare(m.self[:], l.Key[:]) < 0 }

func (c *conn) readToken() (token, error) {
	f, err := c.frames.next(len(token{}))
	if err == nil && (f.channel != choice || len(f.message) != len(token{})) {
		err = errors.New("it did not say which connection it had chosen")
	}
	if err != nil {
		return token{}, err
	}
	return token(f.message), nil
}

func (l *link) lastToken() token {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.last == nil {
		return token{}
	}
	return l.last.token
}

// adopt makes a connection the one that carries a link, or closes it. The token is the one that the other end has sent, if any.
func (m *Mesh) adopt(l *link, c *conn, heard token) error {
	defer l.flush()
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.ended.Err(); err != nil {
		c.close()
		return err
	}
	s := &session{conn: c, token: heard, read: make(chan struct{})}
	if m.chooses(l) {
		if held := l.current; held != nil && !held.doubted && held.process == c.process && held.token != heard {
			// If the other end has lost the one that is held without this end's knowing, a ping shows that.
			held.wantsPing = true
			c.close()
			return errNotChosen
		}
		s.token = newToken()
		s.control = []frame{{choice, s.token[:]}}
	}
	c.socket.link()
	s.wantsPing, s.readAt = true, time.Now()
	l.shed(s.readAt)
	s.watch = time.AfterFunc(math.MaxInt64, func() { l.examine(s) })
	s.watch.Stop()
	l.drop(l.current, errReplaced)
	before := l.last
	l.current, l.last, l.sounded = s, s, false
	l.signal()
	m.workers.Go(func() {
		defer close(s.read)
		if before != nil {
			<-before.read
		}
		m.finish(l, s, m.listen(l, s))
	})
	return nil
}

func (m *Mesh) listen(l *link, s *session) error {
	if !l.foreign {
		m.handler.Connected(l.Key)
	}
	pings := rate.NewLimiter(pingsPerSecond, pingsPerSecond)
	for {
		f, err := s.frames.nextWithin(Channel.Limit)
		if err == nil && (f.channel == ping || f.channel == padding) {
			err = pings.Wait(l.ended)
		}
		if err == nil {
			err = l.hear(s, f)
		}
		switch {
		case err != nil:
			return err
		case f.channel == ping || f.channel == pong || f.channel == padding:
		case f.channel == Detour && m.detours.receive(l, f.message):
		case f.channel != Detour && !l.carries(f.channel):
			return fmt.Errorf("it may not use channel %d", f.channel)
		default:
			s.held.Store(true)
			m.handle(l, f)
			s.held.Store(false)
		}
	}
}

func (l *link) carries(c Channel) bool {
	return ping < c && c < channels && (!l.foreign || c.crossesLedgers())
}

// handle keeps what comes directly and what comes by a detour from overlapping.
func (m *Mesh) handle(l *link, f frame) {
	l.handling.Lock()
	defer l.handling.Unlock()
	m.handler.Receive(l.Peer, f.channel, f.message)
}

// finish reports the end of a session, unless another has followed it already.
func (m *Mesh) finish(l *link, s *session, err error) {
	l.mu.Lock()
	l.drop(s, err)
	lost, err := l.current == nil && l.ended.Err() == nil, s.failure
	l.mu.Unlock()
	if !lost {
		return
	}
	if s.cloned {
		err = errors.New("it says that another process is using this validator's node key")
	}
	if l.route.Load() == nil {
		m.reportLost(l)
	}
	l.logging.Do(func() { m.config.Log.Info("lost a link", "to", l.Name, "error", err) })
}

func (m *Mesh) reportLost(l *link) {
	if !l.foreign && m.config.Lost != nil {
		m.config.Lost(l.Key)
	}
}
