package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"harbourline.example/calltree/internal/protocol/pin"
)

// inbound is the connection on which one peer is being heard.
type inbound struct {
	conn *conn
	done chan struct{}
}

func (m *Mesh) accept(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = m.config.Listener.Close() })
	// When there are too many greetings the oldest is dropped, so that strangers who say nothing cannot fill the places.
	var greetings [maxGreetings]context.CancelFunc
	for n := 0; ; n = (n + 1) % maxGreetings {
		raw, err := m.config.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed) && ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept links: %w", err)
		case err != nil:
			m.config.Log.Warn("cannot accept a link", "error", err)
			time.Sleep(redialEvery)
			continue
		}
		if greetings[n] != nil {
			greetings[n]()
		}
		greeting, abandon := context.WithTimeout(ctx, greetingTimeout)
		greetings[n] = abandon
		m.workers.Go(func() { m.serve(ctx, greeting, raw) })
	}
}

func (m *Mesh) serve(ctx, greeting context.Context, raw net.Conn) {
	c := newConn(raw, tls.Server, &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{m.certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
	})
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()

	greeted := context.AfterFunc(greeting, c.close)
	peer, err := m.identify(c)
	greeted()
	if err != nil {
		m.config.Log.Debug("turned a link away", "from", raw.RemoteAddr(), "error", err)
		return
	}
	defer m.adopt(peer.Key, c)()
	if peer.Ledger == m.ledger {
		m.handler.Connected(peer.Key)
	}
	err = m.listen(c, peer)
	m.config.Log.Debug("a link has ended", "from", peer.Name, "error", err)
}

// identify finds out who has dialled, and waits for the ping by which a dialler picks one of its attempts.
func (m *Mesh) identify(c *conn) (Peer, error) {
	if err := c.Handshake(); err != nil {
		return Peer{}, err
	}
	key, err := pin.Key(c.ConnectionState())
	if err != nil {
		return Peer{}, err
	}
	peer, err := m.admit(c, Key(key))
	if err != nil {
		return Peer{}, err
	}
	if _, err := readFrame(c, 0); err != nil {
		return Peer{}, err
	}
	return peer, c.send(frame{channel: ping})
}

// adopt makes a connection the only one from its peer, once the last has been read as far as it will be. The peer is
// evidently up, so a link to it that is waiting to be dialled again need wait no longer.
func (m *Mesh) adopt(peer Key, c *conn) (release func()) {
	in := &inbound{conn: c, done: make(chan struct{})}
	m.mu.Lock()
	last := m.inbound[peer]
	m.inbound[peer] = in
	if _, known := m.directory.find(peer); !known {
		c.close()
	}
	if l := m.links[peer]; l != nil {
		signal(l.alive)
	}
	m.mu.Unlock()
	if last != nil {
		last.conn.close()
		<-last.done
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.inbound[peer] == in {
			delete(m.inbound, peer)
		}
		close(in.done)
	}
}

func (m *Mesh) listen(c *conn, peer Peer) error {
	for {
		f, err := readFrame(c, MessageBytes)
		switch {
		case err != nil:
			return err
		case f.channel == ping:
			if err := c.send(frame{channel: ping}); err != nil {
				return err
			}
		case f.channel == Relay || f.channel == Strain || f.channel < Relay && peer.Ledger == m.ledger:
			m.handler.Receive(peer, f.channel, f.message)
		default:
			return fmt.Errorf("it may not use channel %d", f.channel)
		}
	}
}
