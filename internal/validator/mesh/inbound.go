package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/validator/lobby"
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
	listener := lobby.Listen(m.config.Listener, lobby.Room{Places: maxGreetings, Bytes: greetingBytes})
	for {
		raw, err := listener.Accept()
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
		m.workers.Go(func() { m.serve(ctx, raw.(*lobby.Conn)) })
	}
}

func (m *Mesh) serve(ctx context.Context, raw *lobby.Conn) {
	c := newConn(raw, tls.Server, &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{m.certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
	})
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()

	greeting := time.AfterFunc(greetingTimeout, c.close)
	peer, err := m.identify(c)
	greeting.Stop()
	if err != nil {
		m.config.Log.Debug("turned a link away", "from", raw.RemoteAddr(), "error", err)
		return
	}
	raw.Admit()
	defer m.adopt(peer.id(), c)()
	if peer.Ledger == m.ledger {
		m.handler.Connected(peer.Key)
	}
	err = m.listen(ctx, c, peer)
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
func (m *Mesh) adopt(peer id, c *conn) (release func()) {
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

func (m *Mesh) listen(ctx context.Context, c *conn, peer Peer) error {
	foreign := peer.Ledger != m.ledger
	allowance := rate.NewLimiter(relayBytesPerSecond, MessageBytes)
	turn, _ := m.turns.LoadOrStore(peer.Ledger, new(sync.Mutex))
	for {
		f, err := readFrame(c, MessageBytes)
		if err == nil {
			m.heard.Store(peer.Key, time.Now())
		}
		if err == nil && foreign {
			err = allowance.WaitN(ctx, max(len(f.message), leastRelayBytes))
		}
		switch {
		case err != nil:
			return err
		case f.channel == ping:
			if err := c.send(frame{channel: ping}); err != nil {
				return err
			}
		case f.channel > Strain || foreign && !f.channel.crossesLedgers():
			return fmt.Errorf("it may not use channel %d", f.channel)
		case foreign:
			m.receiveInTurn(turn.(*sync.Mutex), peer, f)
		default:
			m.handler.Receive(peer, f.channel, f.message)
		}
	}
}

func (m *Mesh) receiveInTurn(turn *sync.Mutex, peer Peer, f frame) {
	turn.Lock()
	defer turn.Unlock()
	m.handler.Receive(peer, f.channel, f.message)
}
