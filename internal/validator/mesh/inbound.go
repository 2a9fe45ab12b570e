package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/validator/lobby"
)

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
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, c.close)
	l, heard, err := m.identify(c)
	if !keep() || err != nil {
		c.close()
		m.config.Log.Debug("turned a link away", "from", raw.RemoteAddr(), "error", err)
		return
	}
	if m.directory.isExpelled(l.Ledger) {
		raw.Tolerate()
	}
	_ = m.adopt(l, c, heard) // The dialler finds out if it was not chosen.
}

// identify finds out who has dialled, and waits for the token by which the dialler shows that it wants the connection.
func (m *Mesh) identify(c *conn) (*link, token, error) {
	if err := c.Handshake(); err != nil {
		return nil, token{}, err
	}
	key, err := pin.Key(c.ConnectionState())
	if err != nil {
		return nil, token{}, err
	}
	peer, err := m.admit(c, Key(key))
	if err != nil {
		return nil, token{}, err
	}
	heard, err := c.readToken()
	l := m.link(peer.id())
	if l == nil {
		err = fmt.Errorf("there is no link to %s", peer.Name)
	} else if m.greetsTooSoon(l) {
		err = errRationed
	}
	return l, heard, err
}
