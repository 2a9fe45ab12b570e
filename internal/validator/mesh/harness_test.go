package mesh

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/wire"
)

var consortium = []byte("a consortium")

// network is an in-memory network, on which a test runs in synctest's time. A validator's address is its name.
type network struct {
	t         *testing.T
	mu        sync.Mutex
	listeners map[string]*listener
	dials     map[string]int
	writes    atomic.Int64
	open      atomic.Int64 // directions of connections
	delay     time.Duration
	// While swallowing, and for ever on a connection that has lost anything, nothing arrives.
	swallowing bool
	// drops, if it is set, does the same to some writes. A dial hangs if it would drop an empty one.
	drops func(from, to string, bytes int) bool
}

// dialler is the network as one validator sees it.
type dialler struct {
	*network
	name string
}

func (d dialler) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return d.dial(ctx, d.name, address)
}

func newNetwork(t *testing.T) *network {
	return &network{t: t, listeners: map[string]*listener{}, dials: map[string]int{}}
}

func (n *network) set(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

func (n *network) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return n.dial(ctx, "", address)
}

func (n *network) dial(ctx context.Context, from, address string) (net.Conn, error) {
	address = strings.TrimSuffix(address, ":1")
	var l *listener
	var hangs bool
	n.set(func() {
		l, hangs = n.listeners[address], n.drops != nil && n.drops(from, address, 0)
		n.dials[address]++
	})
	if hangs {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if l == nil {
		return nil, errors.New("connection refused")
	}
	dialled, near := net.Pipe()
	far, accepted := net.Pipe()
	go n.forward(near, far, from, address)
	go n.forward(far, near, address, from)
	select {
	case l.conns <- accepted:
		return dialled, nil
	case <-l.closed:
	case <-ctx.Done():
	}
	return nil, errors.Join(errors.New("connection refused"), dialled.Close(), accepted.Close())
}

func (n *network) forward(from, to net.Conn, sender, receiver string) {
	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, 64)
	var hidden bool // that the sender has hung up
	go func() {
		for p := range packets {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data)
		}
		if !hidden {
			_ = to.Close()
		}
	}()
	n.open.Add(1)
	defer n.open.Add(-1)
	defer close(packets)
	for broken := false; ; {
		data := make([]byte, 32<<10)
		size, err := from.Read(data)
		if err != nil {
			n.set(func() { hidden = n.swallowing || n.drops != nil && n.drops(sender, receiver, 0) })
			return
		}
		n.writes.Add(1)
		var delay time.Duration
		n.set(func() {
			broken, delay = broken || n.swallowing || n.drops != nil && n.drops(sender, receiver, size), n.delay
		})
		if !broken {
			packets <- packet{data[:size], time.Now().Add(delay)}
		}
	}
}

type listener struct {
	net.Listener
	conns  chan net.Conn
	closed chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	close(l.closed)
	return nil
}

// validator is a running mesh, with a log of what it was told.
type validator struct {
	*Mesh
	stop func()
	// gate holds up Receive while it is open and empty.
	gate chan struct{}

	mu     sync.Mutex
	events []event
}

// event is a message, or with no channel a fresh link.
type event struct {
	from    Key
	channel Channel
	message []byte
}

func (v *validator) Receive(from Peer, channel Channel, message []byte) {
	if v.gate != nil {
		<-v.gate
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.events = append(v.events, event{from.Key, channel, message})
}

func (v *validator) Connected(peer Key) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.events = append(v.events, event{from: peer})
}

// drain returns the messages, and counts the fresh links, since the last call.
func (v *validator) drain() (messages []string, links int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, e := range v.events {
		if e.channel == ping {
			links++
		} else {
			messages = append(messages, string(e.message))
		}
	}
	v.events = nil
	return messages, links
}

func config(name string, roster Roster) Config {
	return Config{
		Consortium: consortium,
		Name:       name,
		Key:        certifytest.Key(name),
		Verifier:   certify.NewVerifier(),
		Roster:     roster,
		Log:        slog.New(slog.DiscardHandler),
	}
}

func (n *network) start(config Config) *validator {
	l := &listener{conns: make(chan net.Conn), closed: make(chan struct{})}
	n.set(func() { n.listeners[config.Name] = l })
	config.Listener = l
	m, err := New(config)
	if err != nil {
		n.t.Fatal(err)
	}
	m.dialer = dialler{n, config.Name}
	return run(n.t, m)
}

func run(t *testing.T, m *Mesh) *validator {
	ctx, cancel := context.WithCancel(t.Context())
	v, done := &validator{Mesh: m}, make(chan error, 1)
	go func() { done <- m.Run(ctx, v) }()
	v.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
		time.Sleep(longestDelay)
	})
	t.Cleanup(v.stop)
	return v
}

const longestDelay = 2 * time.Second

// history is a ledger's committees, and the handovers between them.
type history struct {
	committees []*certifytest.Committee
	handovers  []*wire.Certificate
}

// newHistory replaces one seat after another, some number of times.
func newHistory(ledger string, rotations int) history {
	addressed := func(c *certifytest.Committee) *certifytest.Committee {
		for _, v := range c.Set.Validators {
			v.PeerAddress = v.Name + ":1"
		}
		return c
	}
	h := history{committees: []*certifytest.Committee{addressed(certifytest.New(ledger, wire.Scheme_SCHEME_ED25519))}}
	for epoch := range rotations {
		last := h.committees[epoch]
		next := addressed(last.Rotate(epoch % len(last.Keys)))
		h.committees = append(h.committees, next)
		h.handovers = append(h.handovers, last.Seal(consortium, &wire.Header{Next: next.Set}))
	}
	return h
}

func (h history) set(epoch int) *wire.ValidatorSet { return h.committees[epoch].Set }

// seat returns the configuration of a seat's validator in an epoch.
func (h history) seat(epoch, seat int, peers ...*wire.ValidatorSet) Config {
	return config(h.set(epoch).Validators[seat].Name, Roster{Validators: h.set(epoch), Handovers: h.handovers[:epoch], Peers: peers})
}
