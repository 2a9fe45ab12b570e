// Package mesh links a validator to the others of its ledger, and to those of the ledgers that it talks to.
//
// A link is mutual TLS between two node keys, and carries messages one way, from the dialler to the listener. Messages
// on it arrive in order. They are lost only when a link is reset: because it broke, fell silent or had too much queued.
// Links within a ledger are kept up, and each fresh one is reported.
//
// A peer is a ledger and a key together. What one ledger lists, at joining or in a handover, changes only the links to
// that ledger, and such a link carries nothing until the other end has proved the key and named the ledger.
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
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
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
	queueBytes          = 3 * MessageBytes // unsent on one link, past which it is reset
	relayQueueBytes     = MessageBytes     // the same, on a link to another ledger
	relayBytesPerSecond = 64 << 20         // read from one validator of another ledger
	leastRelayBytes     = 32 << 10         // what a smaller message counts for
	bufferBytes         = 64 << 10         // read or written in one system call
	helloBytes          = 256 << 10
	helloHandovers      = 16
	standingPeers       = 7                // the most other ledgers to which links stand ready
	maxGreetings        = 128              // accepted connections that have not yet shown who they are
	greetingBytes       = 8 << 20          // that all of those together have sent
	logEvery            = 10 * time.Second // about the loss of one link
	greetingTimeout     = 20 * time.Second // several round trips of the slowest link
	pongTimeout         = limits.SuspectCapMs * time.Millisecond
	pingEvery           = 500 * time.Millisecond // and only while there is something to send
	writeTimeout        = 30 * time.Second
	idleTimeout         = time.Minute // of a link that does not stand
	firstRedialAfter    = 25 * time.Millisecond
	redialEvery         = time.Second
)

// Key is a validator's node key.
type Key = [ed25519.PublicKeySize]byte

// Channel says which part of a validator a message is for.
type Channel byte

// Validators of another ledger are heard, and spoken to, only on Relay and Strain.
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

func (c Channel) crossesLedgers() bool { return c == Relay || c == Strain }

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

// Handler takes what arrives. A call that blocks holds up only that peer or, if it is of another ledger, that ledger.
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
	// Lost, if it is set, is told as soon as a link to a validator of this ledger has broken. It must not block.
	Lost func(peer Key)
	Log  *slog.Logger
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
	process     uint64
	troubles    troubles
	// Each other ledger's messages are handled one at a time, and so are all greetings' handovers, so that neither a
	// faulty ledger nor strangers can take more than a core.
	turns     sync.Map // of *sync.Mutex, by ledger
	heard     sync.Map // of time.Time, by key
	following sync.Mutex
	followers atomic.Int32 // that hold or await that lock

	mu      sync.RWMutex
	links   map[id]*link
	start   func(*link) // nil unless running
	inbound map[id]*inbound
	// processes are the last two that have spoken with each key.
	processes map[id][2]uint64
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
		links:       map[id]*link{},
		inbound:     map[id]*inbound{},
		processes:   map[id][2]uint64{},
		process:     rand.Uint64(),
		troubles:    troubles{latest: map[Key]trouble{}},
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

func (m *Mesh) link(to id) *link {
	m.mu.RLock()
	l := m.links[to]
	m.mu.RUnlock()
	if l != nil {
		return l
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.open(to)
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
	for who, l := range m.links {
		if entry, _ := m.directory.find(who); entry != l.entry {
			l.end()
			delete(m.links, who)
		}
	}
	for who, in := range m.inbound {
		if _, ok := m.directory.find(who); !ok {
			in.conn.close()
		}
	}
	maps.DeleteFunc(m.processes, func(who id, _ [2]uint64) bool {
		_, listed := m.directory.find(who)
		return !listed
	})
	for _, who := range m.directory.standing() {
		m.open(who)
	}
}

// open returns the link to a validator, or nil if there can be none. The caller holds the lock.
func (m *Mesh) open(to id) *link {
	if l := m.links[to]; l != nil {
		return l
	}
	entry, ok := m.directory.find(to)
	if !ok || to.key == m.self {
		return nil
	}
	l := newLink(entry, m.ledger)
	m.links[to] = l
	if m.start != nil {
		m.start(l)
	}
	return l
}
