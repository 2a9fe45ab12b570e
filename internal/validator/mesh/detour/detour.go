// Package detour carries messages round a broken link, by way of another validator.
//
// The rule is that a validator whose direct link does not answer, or loses many packets, asks its neighbours to pass a
// question to the other end, and takes the best way by which an answer comes. A relay sends by whatever way it has itself, so
// any chain of links will do. Only the seats of the two ends' own ledgers relay.
//
// Messages are encrypted and numbered from end to end (letter.go), so a relay can only delay or drop them. The questions that
// check a route are numbered with them, so a relay cannot pass those and keep the rest. One that fails is left, and the
// next time it must be quicker than the others by a margin that doubles (route.go).
//
// A Router is a state machine. It has no thread, clock or socket of its own, and it sends nothing while all links answer.
package detour

import (
	"crypto"
	"math/rand/v2"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/wire"
)

const (
	// TickEvery is how often a Router must be told the time.
	TickEvery = 100 * time.Millisecond
	// Format is the first whose binaries take packets.
	Format = 8
	// Overhead is the most that packets add to a message, through the longest chain of relays.
	Overhead = mostDepth << 10

	// mostDepth ends a packet that goes round in a circle. It is the longest chain between two ledgers of seven.
	mostDepth = 12
	// wantedFor is how long after its last use a link to another ledger is worth a search.
	wantedFor = 5 * time.Second
)

// ID names a validator.
type ID struct {
	Ledger string
	Key    [32]byte
}

// Link is the state of a direct link.
type Link struct {
	// Up means that it is connected and that no answer is overdue. Relays means that the other end takes packets.
	Up, Relays bool
	// New means that its first connection is still being made, which is no trouble.
	New bool
	// Hears means that something has just arrived on it, or that this end is keeping it waiting.
	Hears bool
	Trip  time.Duration
	// Loss is the share of this end's packets that have lately had to be sent again.
	Loss float64
	// UsedAt is when a message was last sent to the other end, by any way.
	UsedAt time.Time
}

// Route is a way round a link.
type Route struct {
	Via  ID
	Trip time.Duration
	Loss float64
	// Speaks is the newest format that the other end knows.
	Speaks uint32
}

// Host is a validator's direct links. Its methods must neither block nor call the Router.
type Host interface {
	Link(peer ID) Link
	// Ping tries a direct link, of which the other end has doubts.
	Ping(peer ID)
	// Write sends a packet on a direct link, or drops it.
	Write(to ID, packet []byte)
	// Deliver takes a message that has come by a detour, and reports whether there was room for it.
	Deliver(from ID, channel byte, message []byte) bool
	// Resumed says that a peer has taken a new detour, so that some of its messages may have been lost.
	Resumed(peer ID)
	// Routed gives the present route to a peer, or nil for the direct link. If it is fresh, messages may have been lost.
	Routed(peer ID, route *Route, fresh bool)
}

// Config sets up a Router.
type Config struct {
	Host       Host
	Consortium []byte
	Self       ID
	// Key is the node key, which signs once.
	Key    crypto.Signer
	Verify func([]identity.Claim) []bool
	// Speaks is the newest format that this binary knows.
	Speaks uint32
	// Secret must be random, and new for each process.
	Secret [32]byte
}

// Router is one validator's detours, and its work as a relay. It is not safe for concurrent use.
type Router struct {
	Config
	stationery
	random *rand.Rand
	now    time.Time
	// tickedAt is the time of the last Tick.
	tickedAt time.Time
	// peers are the other seats of all ledgers, with this one's first. There are none if this validator has no seat.
	peers []*peer
	byID  map[ID]*peer
	// tickets counts the offers that it has made.
	tickets uint64
}

type peer struct {
	ID
	keys *keys
	// Its letters are taken only from the stream of this ticket, in order, or from the start of a later one.
	ticket, next uint64
	allowance
	search
	route *route
}

// New returns a Router that knows of nobody.
func New(config Config) (*Router, error) {
	source := rand.NewChaCha8(config.Secret)
	r := &Router{Config: config, random: rand.New(source)}
	return r, r.signCard(source)
}

// Follow says who has a seat: in this validator's own ledger, and in those that it trades with.
func (r *Router) Follow(own *wire.ValidatorSet, others []*wire.ValidatorSet) {
	known := r.byID
	r.peers, r.byID = nil, map[ID]*peer{}
	var sets []*wire.ValidatorSet
	if own.Seat(r.Self.Key[:]) >= 0 {
		sets = slices.Concat([]*wire.ValidatorSet{own}, others)
	}
	for _, set := range sets {
		for _, v := range set.GetValidators() {
			id := ID{Ledger: set.GetLedger()}
			copy(id.Key[:], v.GetNodeKey())
			if id.Key == r.Self.Key || r.byID[id] != nil {
				continue
			}
			p := known[id]
			if p == nil {
				p = &peer{ID: id, ticket: r.tickets, next: closed, allowance: newAllowance(id.Ledger == r.Self.Ledger)}
			}
			r.peers, r.byID[id] = append(r.peers, p), p
		}
	}
	for id, p := range known {
		if p.route != nil && (r.byID[id] == nil || r.byID[p.route.via.ID] == nil) {
			r.leave(p)
		}
	}
}

// Send sends a message if the way to a peer is a detour, and reports whether it is. The channel is not 0.
func (r *Router) Send(now time.Time, to ID, channel byte, message []byte) bool {
	p := r.byID[to]
	r.now = now
	if p == nil || p.route == nil {
		return false
	}
	r.post(p, channel, message, 0)
	return true
}

// wantedUntil is the end of the time in which a way to a peer is needed, by this validator or by one for which it relays.
func (r *Router) wantedUntil(p *peer, link Link) time.Time {
	if p.Ledger == r.Self.Ledger {
		return r.now.Add(wantedFor)
	}
	return latest(p.askedUntil, link.UsedAt.Add(wantedFor))
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// nonce is never 0, which stands for none.
func (r *Router) nonce() uint64 { return r.random.Uint64() | 1 }
