// Package mesh links a validator to the others of its ledger, and to those of the ledgers that it talks to.
//
// A link is mutual TLS between two node keys, and carries messages one way, from the dialler to the listener. Messages
// on it arrive in order. They are lost only when a link is reset: because it broke, fell silent or had too much queued.
// Links within a ledger are kept up, and each fresh one is reported.
//
// Dialling takes three round trips, which on a slow link is long enough for a ledger to be suspected. So in a small
// consortium, links to other ledgers stand ready too. In a large one they are dialled when there is something to send
// and closed when idle, so that a validator pays only for the ledgers that it talks to.
package mesh

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/net/proxy"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/wire"
)

// MessageBytes is the size of the largest message: a full payload, with room for what an engine adds to it.
const MessageBytes = limits.PayloadBytes + 2<<20

const (
	queueBytes       = 3 * MessageBytes // unsent on one link, past which it is reset
	bufferBytes      = 64 << 10         // read or written in one system call
	helloBytes       = 256 << 10
	helloHandovers   = 16
	standingPeers    = 7                // the most other ledgers to which links stand ready
	maxGreetings     = 256              // accepted connections that have not yet shown who they are
	greetingTimeout  = 20 * time.Second // several round trips of the slowest link
	pongTimeout      = limits.SuspectCapMs * time.Millisecond
	pingEvery        = 500 * time.Millisecond // and only while there is something to send
	writeTimeout     = 30 * time.Second
	idleTimeout      = time.Minute // of a link that does not stand
	firstRedialAfter = 25 * time.Millisecond
	redialEvery      = time.Second
)

// Key is a validator's node key.
type Key = [ed25519.PublicKeySize]byte

// Channel says which part of a validator a message is for.
type Channel byte

// Validators of another ledger are heard only on Relay and Strain.
const (
	ping Channel = iota
	Order
	Pool
	Shares
	Clock
	Snapshot
	Archive
	Relay
	Strain
)

// Peer is the authenticated sender of a message. It may be lying.
type Peer struct {
	Key    Key
	Ledger string
	Name   string
}

// Sender sends messages to other validators.
type Sender interface {
	// Send does not block, and keeps the message, which must not change afterwards.
	Send(to Key, channel Channel, message []byte)
}

// Handler takes what arrives. A call that blocks holds up only that peer.
type Handler interface {
	// Receive may keep the message. Calls for one peer do not overlap.
	Receive(from Peer, channel Channel, message []byte)
	// Connected reports a fresh link to or from a validator of this ledger. Earlier messages may have been lost.
	Connected(peer Key)
}

// Config sets up a validator's links.
type Config struct {
	Consortium []byte
	Name       string
	Key        crypto.Signer
	// Listener accepts other validators. Run closes it.
	Listener net.Listener
	// Proxy is the address of a SOCKS5 proxy to dial through, with Name as the user, or empty.
	Proxy string
	// Verifier checks the handovers that other validators show.
	Verifier certify.Checker
	Roster   Roster
	Log      *slog.Logger
}

// Mesh is one validator's links. Its methods are safe for concurrent use.
type Mesh struct {
	config      Config
	self        Key
	ledger      string
	certificate tls.Certificate
	dialer      proxy.ContextDialer
	directory   *directory
	handler     Handler
	workers     sync.WaitGroup

	mu      sync.RWMutex
	links   map[Key]*link
	start   func(*link) // nil unless running
	inbound map[Key]*inbound
}

// New prepares a mesh. What is sent before Run is queued.
func New(config Config) (*Mesh, error) {
	public, ok := config.Key.Public().(ed25519.PublicKey)
	if !ok {
		return nil, errors.New("a node key must be an Ed25519 key")
	}
	certificate, err := pin.Certificate(config.Key)
	if err != nil {
		return nil, err
	}
	m := &Mesh{
		config:      config,
		self:        Key(public),
		ledger:      config.Roster.Validators.GetLedger(),
		certificate: certificate,
		dialer:      &net.Dialer{},
		directory:   newDirectory(),
		links:       map[Key]*link{},
		inbound:     map[Key]*inbound{},
	}
	if config.Proxy != "" {
		socks, err := proxy.SOCKS5("tcp", config.Proxy, &proxy.Auth{User: config.Name, Password: "-"}, proxy.Direct)
		if err != nil {
			return nil, fmt.Errorf("proxy %s: %w", config.Proxy, err)
		}
		m.dialer = socks.(proxy.ContextDialer)
	}
	m.Update(config.Roster)
	return m, nil
}

// Run carries messages until the context ends. No call to the handler outlives it.
func (m *Mesh) Run(ctx context.Context, handler Handler) error {
	m.handler = handler
	m.mu.Lock()
	m.start = func(l *link) { m.workers.Go(func() { m.maintain(ctx, l) }) }
	for _, l := range m.links {
		m.start(l)
	}
	m.mu.Unlock()

	err := m.accept(ctx)

	m.mu.Lock()
	m.start = nil
	for _, l := range m.links {
		l.end()
	}
	m.mu.Unlock()
	m.workers.Wait()
	return err
}

// Send queues a message for a validator. One for a key that is not in the directory is dropped.
func (m *Mesh) Send(to Key, channel Channel, message []byte) {
	m.mu.RLock()
	l := m.links[to]
	m.mu.RUnlock()
	if l == nil {
		m.mu.Lock()
		l = m.open(to)
		m.mu.Unlock()
	}
	if l != nil {
		l.push(frame{channel, message})
	}
}

// Update tells the mesh what the ledger now says about who is who. It costs little when nothing has changed.
func (m *Mesh) Update(roster Roster) {
	if m.directory.update(roster) {
		m.reconcile()
	}
}

// Validators returns the newest proven set of a ledger, which may be ahead of the roster, or nil for a stranger.
func (m *Mesh) Validators(ledger string) *wire.ValidatorSet {
	return m.directory.newest(ledger)
}

// reconcile ends the links of those who have left the directory, and opens those that stand.
func (m *Mesh) reconcile() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, l := range m.links {
		if entry, _ := m.directory.find(key); entry != l.entry {
			l.end()
			delete(m.links, key)
		}
	}
	for key, in := range m.inbound {
		if _, ok := m.directory.find(key); !ok {
			in.conn.close()
		}
	}
	for _, key := range m.directory.standing() {
		m.open(key)
	}
}

// open returns the link to a validator, or nil if there can be none. The caller holds the lock.
func (m *Mesh) open(to Key) *link {
	if l := m.links[to]; l != nil {
		return l
	}
	entry, ok := m.directory.find(to)
	if !ok || to == m.self {
		return nil
	}
	l := newLink(entry)
	m.links[to] = l
	if m.start != nil {
		m.start(l)
	}
	return l
}
