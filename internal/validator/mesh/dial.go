package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"harbourline.example/calltree/internal/protocol/pin"
)

// connect dials until it succeeds, or returns nil when the context ends. An attempt that hangs may be on a slow link or
// may have been swallowed by a partition, so it is left to run while new ones start beside it.
// One to another ledger is repeated only if there is something to send, or that validator has dialled in.
func (m *Mesh) connect(ctx context.Context, l *link) *conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn *conn
		err  error
	}
	results := make(chan result)
	attempt := func() {
		c, err := m.dial(ctx, l.entry)
		select {
		case results <- result{c, err}:
		case <-ctx.Done():
			if err == nil {
				c.close()
			}
		}
	}

	due := time.NewTimer(0)
	defer due.Stop()
	wait, complained := firstRedialAfter, false
	eager := l.standing
	var wanted <-chan struct{} // set while an attempt waits only for something to send
	start := func() {
		wanted, eager = nil, l.Ledger == m.ledger
		m.workers.Go(attempt)
		due.Reset(redialEvery)
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.alive:
			if eager = l.standing; wait > firstRedialAfter || wanted != nil {
				wait = firstRedialAfter
				due.Reset(0)
			}
		case <-due.C:
			if eager {
				start()
			} else {
				wanted = l.queued
			}
		case <-wanted:
			start()
		case r := <-results:
			if r.err == nil {
				return r.conn
			}
			l.take(nil)
			if errors.Is(r.err, errOtherGenesis) {
				m.noteTrouble(l.Peer, r.err)
			}
			due.Reset(wait)
			wait = min(2*wait, redialEvery)
			if wait == redialEvery && !complained {
				complained = true
				m.config.Log.Warn("cannot reach a validator", "to", l.Name, "address", l.address, "error", r.err)
			}
		}
	}
}

func (m *Mesh) dial(ctx context.Context, to entry) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	raw, err := m.dialer.DialContext(ctx, "tcp", to.address)
	if err != nil {
		return nil, err
	}
	config := pin.Client(to.Key[:])
	config.Certificates = []tls.Certificate{m.certificate}
	c := newConn(raw, tls.Client, config)
	defer context.AfterFunc(ctx, c.close)()
	if err = c.Handshake(); err == nil {
		err = m.introduce(c, to.Ledger)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}
