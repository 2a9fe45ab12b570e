// Package mesh links a validator to the others of its ledger, and to those of the other ledgers.
//
// A link is one connection of mutual TLS between two node keys, which either may have dialled and which carries messages
// both ways. Messages on it arrive in order. They are lost only when a link is reset: because it broke, fell silent or had
// too much queued. Each fresh link within a ledger is reported.
//
// When a link stops answering or loses many packets, its messages go by way of other validators (package detour). A change of
// way may lose messages too, and is reported as a fresh link.
//
// A peer is a ledger and a key together. What one ledger lists, at joining or in a handover, changes only the links to
// that ledger, and such a link carries nothing until the other end has proved the key and named the ledger.
//
// Dialling takes four round trips, which on a slow link or in a crowd is long enough for a ledger to be suspected. So every
// link is dialled before it is needed, and kept. One that is idle carries nothing of the mesh's own.
package mesh

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/proxy"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/validator/mesh/detour"
	"harbourline.example/calltree/wire"
)

// MessageBytes is the size of the largest message: a full payload, with room for what an engine adds to it.
const MessageBytes = limits.PayloadBytes + 2<<20

const (
	queueBytes           = 3 * MessageBytes // unsent on one link, past which it is reset
	relayQueueBytes      = MessageBytes     // the same, on a link to another ledger
	pingsPerSecond       = 100              // that are answered on one link
	writeBytes           = 256 << 10        // written in one system call, and encrypted by the sender itself
	helloBytes           = 256 << 10
	helloHandovers       = 16
	maxGreetings         = 128              // accepted connections that have not yet shown who they are
	greetingBytes        = 8 << 20          // that all of those together have sent
	logEvery             = 10 * time.Second // about the loss of one link
	greetingTimeout      = 20 * time.Second // several round trips of the slowest link
	pongTimeout          = limits.SuspectCapMs * time.Millisecond
	pingAfter            = time.Second     // of silence after a write, or since the last ping if round trips are asked for
	pingWithin           = 3 * time.Second // that the second kind of ping waits for a write to ride on
	tripsLast            = 5 * time.Second
	lengthenedAfter      = 300 * time.Millisecond // of pings that are all much slower, at which the earlier ones are forgotten
	keepAliveAfter       = 2 * time.Minute        // of idleness, so that firewalls remember the connection
	staleAfter           = 200 * time.Millisecond // and dialTrips, that a message waits for a connection that has been lost
	dialTrips            = 4
	firstRedialAfter     = 25 * time.Millisecond
	redialEvery          = time.Second
	leisurelyRedialEvery = 30 * time.Second
	leisurelyDials       = 8                      // under way at once, of links that nothing needs yet
	leisurelyTurn        = 250 * time.Millisecond // after which such a dial lets another start
)

// Key is a validator's node key.
type Key = [ed25519.PublicKeySize]byte

// Channel says which part of a validator a message is for.
type Channel byte

// Validators of another ledger are heard, and spoken to, only on Relay.
const (
	ping Channel = iota
	Order
	Pool
	Shares
	Clock
	Snapshot
	Archive
	Relay
	channels

	// Detour is the mesh's own. A handler is shown only the packets that were refused, so that their sender pays for them.
	Detour  Channel = 252
	padding Channel = 253
	choice  Channel = 254
	pong    Channel = 255
)

func (c Channel) crossesLedgers() bool { return c == Relay }

// Limit is the size of the largest message on a channel. A link on which a larger one is announced is reset.
func (c Channel) Limit() int {
	switch c {
	case Order, Snapshot, Archive, Relay:
		return MessageBytes
	case Pool:
		return 512<<10 + limits.DecreeBytes
	case Shares:
		return 256 << 10
	case Detour:
		return MessageBytes + detour.Overhead
	case padding:
		return recordBytes
	}
	return 256
}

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

// Handler takes what arrives. A call that blocks holds up only that peer, which is how a peer is kept to its budget.
type Handler interface {
	// Receive may keep the message. Calls for one peer do not overlap.
	Receive(from Peer, channel Channel, message []byte)
	// Connected reports a fresh link to or from a validator of this ledger. Earlier messages may have been lost.
	Connected(peer Key)
}

// Config sets up a validator's links.
type Config struct {
	Consortium []byte
	// Founding is what all the validators of this ledger must agree on besides the consortium.
	Founding []byte
	Name     string
	Key      crypto.Signer
	// Listener accepts other validators. Run closes it.
	Listener net.Listener
	// Proxy is the address of a SOCKS5 proxy to dial through, with Name as the user, or empty.
	Proxy string
	// PrivateLines are networks on which other ledgers may be dialled, although they are less public than this validator.
	PrivateLines []netip.Prefix
	// Founders are the ledgers of the consortium's genesis, whose addresses this validator's operator has seen.
	Founders []*wire.LedgerGenesis
	// Verifier checks the handovers that other validators show.
	Verifier certify.CutChecker
	Roster   Roster
	// Lost, if it is set, is told as soon as a link to a validator of this ledger has broken. It must not block.
	Lost func(peer Key)
	// Cut, if it is set, is shown each cut of this ledger that the mesh has followed. It must not block.
	Cut func(anchor.Header)
	// Witness, if it is set, is what the validator knows of other ledgers' histories.
	Witness Witness
	Log     *slog.Logger
}

// Witness lets two ledgers compare what they know of each other even when they refuse a link, as they may after a restore.
type Witness interface {
	// Current reports whether the roster is that of a validator that has caught up.
	Current() bool
	// LatestOf and HandoverOf return another ledger's newest certificate, and the one that ended an epoch of it, or nil.
	LatestOf(ledger string) *wire.Certificate
	HandoverOf(ledger string, epoch uint64) *wire.Certificate
	// Shown takes a certificate of this ledger, which has not been checked, and returns once it has been.
	Shown(ledger string, seen *wire.Certificate)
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
	leisurely   chan struct{}
	// All greetings' handovers are checked one at a time, so that strangers cannot take more than a core.
	following sync.Mutex
	followers atomic.Int32 // that hold or await that lock
	// seatless says that the newest proven set of this ledger lacks this validator.
	seatless atomic.Bool
	detours  detours
	// byKey has the links that there were when the directory last changed.
	byKey atomic.Pointer[map[Key][]*link]

	mu    sync.RWMutex
	links map[id]*link
	start func(*link) // nil until Run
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
		leisurely:   make(chan struct{}, leisurelyDials),
		processes:   map[id][2]uint64{},
		process:     rand.Uint64(),
		troubles:    troubles{latest: map[Key]trouble{}},
	}
	if config.Proxy != "" {
		if m.dialer, err = newSocksDialer(config.Proxy, config.Name); err != nil {
			return nil, err
		}
	}
	if err = m.detours.open(m); err != nil {
		return nil, err
	}
	m.Update(config.Roster)
	return m, nil
}

// Run carries messages until the context ends. No call to the handler outlives it.
func (m *Mesh) Run(ctx context.Context, handler Handler) error {
	m.handler = handler
	m.mu.Lock()
	m.start = func(l *link) { m.workers.Go(func() { m.maintain(l) }) }
	for _, l := range m.links {
		m.start(l)
	}
	m.mu.Unlock()

	watching, stop := context.WithCancel(ctx)
	m.workers.Go(func() { m.watch(watching) })
	err := m.accept(ctx)
	stop()

	m.mu.Lock()
	m.start = func(l *link) { l.end() }
	for _, l := range m.links {
		l.end()
	}
	m.mu.Unlock()
	m.workers.Wait()
	return err
}

// link returns the link to a validator, or nil if there can be none.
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

// linksTo returns a key's links, one for each ledger that lists it.
func (m *Mesh) linksTo(key Key) []*link { return (*m.byKey.Load())[key] }

// Validators returns the newest proven set of a ledger, which may be ahead of the roster, or nil for a stranger.
func (m *Mesh) Validators(ledger string) *wire.ValidatorSet {
	return m.directory.newest(ledger)
}

// reconcile ends the links of those who have left the directory, and opens those of the others.
func (m *Mesh) reconcile() {
	m.mu.Lock()
	defer m.mu.Unlock()
	seatless := m.Validators(m.ledger).Seat(m.self[:]) < 0
	newlySeated := m.seatless.Swap(seatless) && !seatless
	for who, l := range m.links {
		if entry, _ := m.directory.find(who); entry != l.entry {
			l.end()
			delete(m.links, who)
		} else if newlySeated {
			l.signal()
		}
	}
	maps.DeleteFunc(m.processes, func(who id, _ [2]uint64) bool {
		_, listed := m.directory.find(who)
		return !listed
	})
	byKey := map[Key][]*link{}
	for _, e := range m.directory.all() {
		if l := m.open(e.id()); l != nil {
			byKey[e.Key] = append(byKey[e.Key], l)
		}
	}
	m.byKey.Store(&byKey)
	m.detours.stale.Store(true)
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
