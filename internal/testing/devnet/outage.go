package devnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"harbourline.example/calltree/internal/testing/devnet/faultproxy"
)

// In an outage a site's validators keep running, but nothing reaches them or leaves them. The proxy sees to that between
// validators. Clients do not pass the proxy, so each child holds up its own clients' connections when its lifeline says so.
const (
	silentLine  = "silent"
	audibleLine = "audible"
)

func (n *Network) beginOutage(site string) error {
	layout := n.proxy.Layout()
	if layout == nil {
		return errors.New("the validators have no sites: apply the sites fault first")
	}
	if sites := layout.SiteNames(); !slices.Contains(sites, site) {
		return fmt.Errorf("the sites are %s", strings.Join(sites, ", "))
	}
	n.proxy.Cut(faultproxy.Outage(layout, site))
	for _, ledger := range n.Ledgers() {
		for _, validators := range [][]*seated{n.seats(ledger), n.observers(ledger)} {
			for i, v := range validators {
				if layout.SiteOf(ledger, i) == site {
					v.setSilent(true)
				}
			}
		}
	}
	return nil
}

// heal ends every partition and outage.
func (n *Network) heal() {
	n.proxy.Heal()
	n.mu.Lock()
	validators := slices.Clone(n.all)
	n.mu.Unlock()
	for _, v := range validators {
		v.setSilent(false)
	}
}

func (v *seated) setSilent(silent bool) {
	if v.silent.Swap(silent) == silent {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if p := v.process.Load(); p.running() {
		v.tellSilence(p)
	}
}

func (v *seated) tellSilence(p *process) {
	switch silent := v.silent.Load(); {
	case v.earlier: // The earlier release reads only clock offsets from its lifeline.
		p.setPaused(silent)
	case silent:
		p.tell(silentLine)
	default:
		p.tell(audibleLine)
	}
}

// silence holds up a child's connections with its clients.
type silence struct {
	ctx context.Context
	// ended is nil while the child is audible.
	ended atomic.Pointer[chan struct{}]
}

func (s *silence) begin() { s.ended.CompareAndSwap(nil, new(make(chan struct{}))) }

func (s *silence) end() {
	if ended := s.ended.Swap(nil); ended != nil {
		close(*ended)
	}
}

func (s *silence) waitOut() {
	if ended := s.ended.Load(); ended != nil {
		select {
		case <-*ended:
		case <-s.ctx.Done():
		}
	}
}

func (s *silence) wrap(listener net.Listener) net.Listener { return silencedListener{listener, s} }

type silencedListener struct {
	net.Listener
	silence *silence
}

func (l silencedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &silencedConn{conn, l.silence}, nil
}

type silencedConn struct {
	net.Conn
	silence *silence
}

func (c *silencedConn) Read(buffer []byte) (int, error) {
	defer c.silence.waitOut()
	return c.Conn.Read(buffer)
}

func (c *silencedConn) Write(data []byte) (int, error) {
	c.silence.waitOut()
	return c.Conn.Write(data)
}

// Close does not let the client know until the silence has ended.
func (c *silencedConn) Close() error {
	if c.silence.ended.Load() == nil {
		return c.Conn.Close()
	}
	go func() {
		c.silence.waitOut()
		c.Conn.Close()
	}()
	return nil
}
