// Package relay carries certified batches between ledgers, and holds those that arrive until a block takes them.
//
// No carrier is trusted, and the sender drives everything, so a silent ledger costs its peers next to nothing.
//
// The fast path: as soon as a block is certified, three of the source's validators each push its new batches to the
// destination's leader. At most two are dead or lying, so their faults cost no time at all. The leader checks the first
// copy and drops the others.
//
// The slow path needs neither those carriers nor that leader. Every source validator offers what is still
// unacknowledged after longer than usual to one destination seat after another. A seat that lacks it asks for it,
// checks it, passes it to its leader, and complains if the blocks go on leaving it out.
package relay

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

const (
	carriers = limits.Faulty + 1
	// witnesses is how many seats must say the same thing for one of them to be honest.
	witnesses = limits.Faulty + 1

	deliveryBytes     = 2 << 20              // a delivery takes no more batches once it has this much
	deliveryHandovers = limits.Handovers / 2 // so that two deliveries' worth fit in a block
	inboxBytes        = limits.PayloadBytes  // held for one source

	tickEvery      = 100 * time.Millisecond // and only while something is outstanding
	offerAfter     = 2                      // whole ticks past the stream's usual round trip
	offerWithin    = 12                     // ticks, however long that is
	silentEvery    = 5                      // ticks between offers to a ledger none of whose seats answers
	resendEvery    = 100 * time.Millisecond // to one seat
	pollEvery      = time.Second            // of every seat, when one names another leader
	reproposeAfter = 500 * time.Millisecond
	censoredAfter  = 600 * time.Millisecond
	shunFor        = 10 * time.Second // a validator that sent a forgery
)

// Config connects a relay to its validator. The relay holds no lock while it calls Leader, Wake or Complain.
type Config struct {
	Consortium []byte
	Key        mesh.Key
	Network    mesh.Sender
	// Validators returns the newest known set of a registered ledger.
	Validators func(ledger string) *wire.ValidatorSet
	Verifier   certify.Checker
	// Leader, Wake and Complain are the ordering engine's.
	Leader   func() int
	Wake     func()
	Complain func()
	Log      *slog.Logger
}

// Relay is one validator's end of its ledger's streams. Its methods are safe for concurrent use.
type Relay struct {
	config Config
	busy   chan struct{}
	halt   chan error

	mu        sync.Mutex
	view      *ledger.View
	seat      int // -1 without one
	leader    int
	certified *certified
	timeline  timeline
	peers     map[string]*peer
	order     []*peer // turned at each block, so that no source always comes last
	shunned   map[mesh.Key]time.Time
}

// peer is the two streams between this ledger and another.
type peer struct {
	name string
	in   inbox
	out  outbox
	// checking is held while a delivery is checked, so that its copies wait and are then dropped unchecked.
	checking sync.Mutex
}

// New returns a relay for a ledger that has just been created or restored, with its unacknowledged batches.
func New(config Config, view *ledger.View, unacknowledged []ledger.Batch) *Relay {
	r := &Relay{
		config: config, busy: make(chan struct{}, 1), halt: make(chan error, 1),
		peers: map[string]*peer{}, shunned: map[mesh.Key]time.Time{},
	}
	r.advance(view, unacknowledged)
	return r
}

// Executed follows the ledger through one block.
func (r *Relay) Executed(result *ledger.Result) {
	r.step(func(time.Time) bool {
		r.advance(result.View, result.Batches)
		return false
	})
}

func (r *Relay) advance(view *ledger.View, batches []ledger.Batch) {
	r.view, r.seat = view, view.Validators.Seat(r.config.Key[:])
	r.timeline.record(moment{height: view.Height, setbacks: view.Setbacks, timeMs: view.TimeMs})
	for name := range view.Peers {
		if r.peers[name] == nil {
			r.peers[name] = &peer{name: name, out: outbox{leader: -1}}
			r.order = append(r.order, r.peers[name])
		}
	}
	for _, batch := range batches {
		p := r.peers[batch.Destination]
		p.out.batches = append(p.out.batches, batch)
	}
	for _, p := range r.order {
		p.out.advance(view.Peers[p.name])
		p.in.advance(view.Peers[p.name])
	}
}

// Receive takes a message from the mesh's Relay channel. It may take as long as checking a certificate does.
func (r *Relay) Receive(from mesh.Peer, encoded []byte) {
	var message relaypb.Message
	if untrusted.Unmarshal(encoded, &message) != nil {
		return
	}
	r.mu.Lock()
	source := from.Ledger
	if source == r.view.Validators.GetLedger() && message.GetDelivery() != nil {
		source = message.GetSource()
	}
	p, shunned := r.peers[source], time.Now().Before(r.shunned[from.Key])
	r.mu.Unlock()
	switch {
	case p == nil:
	case message.GetPosition() != nil:
		r.hear(from, p, message.GetPosition(), shunned)
	case message.GetDelivery() != nil && !shunned:
		r.take(from, p, message.GetDelivery())
	}
}

// Run keeps the slow path going until the context ends. It fails if a peer proves that this ledger was rolled back.
func (r *Relay) Run(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var asleep <-chan struct{}
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-r.halt:
			return err
		case <-asleep:
			asleep = nil
			timer.Reset(tickEvery)
		case <-timer.C:
			if r.tick() {
				timer.Reset(tickEvery)
			} else {
				asleep = r.busy
			}
		}
	}
}

func (r *Relay) tick() (outstanding bool) {
	r.step(func(now time.Time) (censored bool) {
		for _, p := range r.order {
			outstanding = r.offer(p) || p.in.holding() || outstanding
			censored = r.watch(p, now) || censored
		}
		return censored
	})
	return outstanding
}

// step makes a change under the lock, with the leader up to date, and then tells the engine what it needs to know.
func (r *Relay) step(change func(now time.Time) (censored bool)) {
	leader := r.config.Leader()
	now := time.Now()
	r.mu.Lock()
	changed := r.leader != leader
	r.leader = leader
	censored := change(now)
	if changed {
		r.followLeader(now)
	}
	pending := r.pending()
	r.mu.Unlock()
	if pending {
		r.config.Wake()
	}
	if censored {
		r.config.Complain()
	}
}

func (r *Relay) rouse() {
	select {
	case r.busy <- struct{}{}:
	default:
	}
}

func (r *Relay) shun(validator mesh.Peer, err error) {
	r.config.Log.Warn("a validator sent something that does not check out", "from", validator.Name, "error", err)
	r.shunned[validator.Key] = time.Now().Add(shunFor)
}

func (r *Relay) send(to mesh.Key, message *relaypb.Message) {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err) // Its only string is the name of a registered ledger.
	}
	r.config.Network.Send(to, mesh.Relay, encoded)
}

func keyOf(set *wire.ValidatorSet, seat int) mesh.Key {
	return mesh.Key(set.GetValidators()[seat].GetNodeKey())
}

// carries reports whether a seat is on the fast path of a stream. Different destinations get different carriers.
func carries(seat int, destination string) bool {
	for _, c := range []byte(destination) {
		seat += int(c)
	}
	return seat%limits.Seats < carriers
}
