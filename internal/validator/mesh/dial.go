package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/net/proxy"

	"harbourline.example/calltree/internal/protocol/pin"
)

// maintain dials a link whenever it has no sound connection, until it ends.
func (m *Mesh) maintain(l *link) {
	for pause := time.Duration(0); l.ended.Err() == nil; {
		m.connect(l, pause)
		for l.state().sound {
			select {
			case <-l.changed:
			case <-l.ended.Done():
				return
			}
		}
		// A peer that hangs up at once must not make this loop spin.
		pause = firstRedialAfter
		if l.state().cloned || m.directory.isExpelled(l.Ledger) {
			pause = redialEvery
		}
	}
}

type linkState struct {
	sound  bool // it has a connection that is not in doubt
	needed bool // something is waiting to be sent, or to be answered
	cloned bool
	queued uint64
	// heard is when anything last arrived, and beckonedAt when another link last came back.
	heard, beckonedAt time.Time
}

func (l *link) state() linkState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return linkState{
		sound:  l.current != nil && !l.current.doubted,
		needed: l.current != nil || len(l.frames) > 0 || l.sounded,
		cloned: l.last != nil && l.last.cloned,
		queued: l.queued,
		heard:  l.heard, beckonedAt: l.beckonedAt,
	}
}

// connect dials until the link is sound, by either end's doing. An attempt that hangs may be on a slow link or may have been
// swallowed by a partition, so it is left to run while new ones start beside it. A link to another ledger that nothing
// needs yet is dialled at leisure: a few such at a time, and ever more rarely. So is one whose last attempt hangs, until
// something more is sent on it. Otherwise all the links to a ledger would come back in one second, and stall small machines.
// Other ledgers know only this one's seats, so a newcomer or a leaver does not dial them at all.
func (m *Mesh) connect(l *link, pause time.Duration) {
	ctx, cancel := context.WithCancel(l.ended)
	defer cancel()
	failures := make(chan error)
	soonest := time.Now().Add(pause)
	atLeisure, wait, leisure, complained := soonest, firstRedialAfter, redialEvery, false
	var patientAt time.Time
	hangs, queued := false, uint64(0)
	var knock knocker
	start := func(release func()) {
		knock.repeated.Store(hangs)
		hangs, queued, knock.at = true, l.state().queued, time.Now()
		connectWithin := l.connectWithin()
		if time.Since(patientAt) >= greetingTimeout {
			connectWithin, patientAt = greetingTimeout, time.Now()
		}
		soonest, atLeisure = time.Now().Add(redialEvery), time.Now().Add(greetingTimeout)
		m.workers.Go(func() {
			time.AfterFunc(leisurelyTurn, release)
			err := m.dial(ctx, l, connectWithin, &knock)
			release()
			if err != nil {
				select {
				case failures <- err:
				case <-ctx.Done():
				}
			}
		})
	}
	for state := l.state(); !state.sound; state = l.state() {
		urgent, due := state.needed && (!hangs || state.queued > queued) || l.Ledger == m.ledger, atLeisure
		if urgent {
			due = soonest
		}
		if at, knocks := knock.next(l, state); hangs && knocks && at.Before(due) {
			urgent, due = true, at
		}
		var later <-chan time.Time
		var turn chan<- struct{}
		switch left := time.Until(due); {
		case l.Ledger != m.ledger && m.seatless.Load():
		case left > 0:
			later = time.After(left)
		case urgent:
			start(func() {})
			continue
		default:
			turn = m.leisurely
		}
		select {
		case <-ctx.Done():
			return
		case <-l.changed:
		case <-later:
		case turn <- struct{}{}:
			start(sync.OnceFunc(func() { <-m.leisurely }))
		case err := <-failures:
			hangs = false
			if !errors.Is(err, errNotChosen) {
				l.discard()
			}
			m.noteMismatch(l.Peer, err)
			// The attempt may be an old one, and a row of those must not keep putting off the next.
			soonest, atLeisure = time.Now().Add(min(wait, time.Until(soonest))), time.Now().Add(leisure)
			wait, leisure = min(2*wait, redialEvery), min(2*leisure, leisurelyRedialEvery)
			if wait == redialEvery && !complained {
				complained = true
				m.config.Log.Warn("cannot reach a validator", "to", l.Name, "address", l.address, "error", err)
			}
		}
	}
}

// connectWithin is how long all attempts but one wait for the other end to accept. If they all went on, the system would repeat
// their first packets, and a partition would end in several handshakes for each link.
func (l *link) connectWithin() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(redialEvery*9/10, 2*l.trips.usual)
}

func (m *Mesh) dial(ctx context.Context, l *link, connectWithin time.Duration, knock *knocker) error {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	known, began := l.lastToken(), time.Now()
	giveUpAt := began.Add(connectWithin)
	connecting, connected := context.WithDeadline(ctx, giveUpAt)
	defer connected()
	raw, err := m.reach(connecting, l.entry)
	if err != nil && connectWithin < greetingTimeout && !time.Now().Before(giveUpAt) {
		return nil // The link may only be slow, which the patient attempt will show.
	}
	if err != nil {
		return err
	}
	defer knock.greetings.Add(-1)
	if knock.greetings.Add(1) == 1 && knock.repeated.Load() {
		m.beckon()
	}
	c := m.asClient(raw, l.Key)
	keep := context.AfterFunc(ctx, c.close)
	if err = c.Handshake(); err == nil {
		err = m.introduce(c, l.Ledger)
	}
	if errors.Is(err, errUnregistered) { // That is a sign of life.
		l.mu.Lock()
		l.heard = time.Now()
		l.mu.Unlock()
	}
	var chosen token
	if err == nil && !m.chooses(l) {
		if err = c.send(frame{choice, known[:]}); err == nil {
			chosen, err = c.readToken()
		}
		if err != nil {
			err = fmt.Errorf("%w: %w", errNotChosen, err)
		}
	}
	if !keep() || err != nil {
		c.close()
		return errors.Join(err, ctx.Err())
	}
	return m.adopt(l, c, chosen)
}

func (m *Mesh) asClient(raw net.Conn, listener Key) *conn {
	config := pin.Client(listener[:])
	config.Certificates = []tls.Certificate{m.certificate}
	return newConn(raw, tls.Client, config)
}

// socksDialer returns the system's own socket, which package proxy would hide in a wrapper.
type socksDialer struct {
	address string
	socks   socksClient
}

type socksClient interface {
	DialWithConn(ctx context.Context, c net.Conn, network, address string) (net.Addr, error)
}

func newSocksDialer(address, user string) (proxy.ContextDialer, error) {
	socks, err := proxy.SOCKS5("tcp", address, &proxy.Auth{User: user, Password: "-"}, proxy.Direct)
	if err != nil {
		return nil, fmt.Errorf("proxy %s: %w", address, err)
	}
	return socksDialer{address, socks.(socksClient)}, nil
}

func (d socksDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, network, d.address)
	if err != nil {
		return nil, err
	}
	if _, err := d.socks.DialWithConn(ctx, c, network, address); err != nil {
		_ = c.Close()
		return nil, err
	}
	return c, nil
}
