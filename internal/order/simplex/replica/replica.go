// Package replica is one validator's part in Simplex (Chan and Pass, 2023), as a deterministic state machine. It has no
// goroutine, socket or clock of its own.
//
// Time is divided into slots. In each, a validator votes to notarize at most one block. When it sees a quorum of such votes it
// enters the next slot and votes to finalize that block, unless it has voted to skip the slot. A quorum of skips also
// opens the next slot. A block may follow a notarized parent only if every slot between them is skipped.
//
// Any two quorums share an honest validator. So a slot has at most one notarized block, and no slot is both finalized
// and skipped. No later block can then be notarized with a parent from before a finalized slot, and by induction every
// later notarized block descends from the finalized one.
//
// One skip vote stands for the paper's dummy votes on all the slots since the voter's latest notarization. Two
// certificates therefore justify any proposal, and are all that a validator must store or be told in order to take part.
//
// A validator syncs once in each slot, as it enters it (vote.go), and enters it only when it holds the blocks that lead
// there (pending.go). docs/design/ordering.md says why that is enough. Votes usually travel through the leader (route.go).
//
// The argument never mentions who proposes. Choosing the leader is a separate matter (leader.go), which can cost time
// but never safety, and so needs no signature and no sync of its own.
package replica

import (
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// guest is the seat of a peer that has none.
const guest = limits.MostSeats

// Host is everything outside a replica but its log. No method may call back into the replica.
type Host interface {
	order.Network
	order.LazyNetwork
	// Now is a monotonic clock that is above zero.
	Now() time.Duration
	Sign(identity.Digest) ([]byte, error)
	Verify([]identity.Claim) []bool
	// Propose and Preview are the application's.
	Propose(height uint64) []byte
	Preview(payload []byte)
	// Deliver queues a final block, of which at most Deliveries are outstanding. The host executes them in order, and
	// calls Delivered for each. It drops those that are still queued when their epoch ends.
	Deliver(epoch uint64, block order.Block)
	// Anticipate queues the block after all that it has queued, at most once for each height. The host may drop it.
	Anticipate(epoch uint64, block order.Anticipation)
}

// Config starts a replica.
type Config struct {
	Consortium []byte
	// Height is the last block that the application has executed, and Validators order the next.
	Height     uint64
	Validators *wire.ValidatorSet
	Self       order.NodeKey
	// Nonce is not zero, and differs at every start.
	Nonce uint64
	Log   *blocklog.Log
	Host  Host
	// The rest may be nil.
	Format     func() uint32
	Forgetful  func() bool
	Neighbours order.Neighbours
	Pace       order.Pace
	Budget     *budget.Accounts
	Observes   func(order.NodeKey) bool
}

// Replica is not safe for concurrent use. Its inputs only take note, and Advance acts on them.
type Replica struct {
	config Config
	host   Host
	log    *blocklog.Log
	now    time.Duration
	err    error

	// delivered is the last height executed, handed the last given to the host, and tip the last that could be.
	delivered, handed, tip uint64
	// peers has one more entry, which all guests share.
	peers [guest + 1]peer
	election
	preference preference
	planner    planner
	transfer   transfer
	pace
	// toPeers is the round trip to the other ledgers. unsettledUntil is a while after a seat last failed, fell behind or came back.
	toPeers        floor
	unsettledUntil time.Duration
	// placingUntil is 0 once it has found the first leader well placed, or has given up waiting for that.
	placingUntil time.Duration
	// spent is the price of all that has been read and sent since the last message came.
	spent budget.Cost
	// announced is what everyone was last told of this replica.
	announced standing
	caughtUp  bool
	// reachedTip is caughtUp without a guest's wait for its horizon.
	reachedTip bool
	// hadSeat says that it has had a seat in some epoch since it started.
	hadSeat bool
	// opensAt is the height from which it uses open slots, or 0 while the format has none.
	opensAt uint64
	// recording says that signatures of the application wait for the next Advance.
	recording bool
	epoch
}

// peer is what a seat has said of itself. None of it is proved.
type peer struct {
	epoch, wish uint64
	abstaining  bool
	syncMs      uint32
	// wishedIn is the epoch in which it made its wish. Unlike epoch, it outlasts a request for blocks.
	wishedIn uint64
	// unlinked says that its link has broken since it last spoke.
	unlinked bool
	// answered says that it has spoken since everyone was last nudged.
	answered bool
	// heard is when it last spoke without abstaining, and calledAt when it was first nudged since, or 0.
	heard, calledAt time.Duration
	// welcome is the last term to which it has welcomed the preferred seat, and welcomed the last to which it knows that a quorum
	// has.
	welcome, welcomed uint64
	// copyUntil is how long it is sent the votes that would otherwise go only to the leader.
	copyUntil time.Duration
	// turnAt ranks it as a source of blocks: the earliest is asked first.
	turnAt time.Duration
	// ping is its round trip as of this step, and trip is the least of late.
	ping time.Duration
	trip floor
	// survey is its latest, or nil. The rest is this replica's own record of it.
	survey    *survey
	rest      rest
	probation probation
}

// epoch is the state that a handover ends.
type epoch struct {
	number uint64
	set    *wire.ValidatorSet
	keys   []order.NodeKey
	seat   int
	// base is the height before the epoch's first block. After a restart it may be later, but by then that block is final.
	base uint64

	// The latest certificates. A finalization proves a notarization too, so it may stand as both.
	finalized, notarized, skipped certificate
	// pending are the later ones that cannot be adopted yet, in the order of their slots.
	pending []certificate

	anticipator
	voter
	proposer
	timer
	hush
	overtakings
	ballots ballots
	turnout [limits.MostSeats][kinds]turnout
	rejoin  rejoin
	fetcher fetcher
}

// New returns a replica that carries on from its log.
func New(config Config) (*Replica, error) {
	if config.Pace == nil {
		config.Pace = unmeasured{}
	}
	if config.Budget == nil {
		config.Budget = budget.New(func() time.Time { return time.Time{}.Add(config.Host.Now()) })
	}
	r := &Replica{config: config, host: config.Host, log: config.Log, now: config.Host.Now(), delivered: config.Height}
	r.placingUntil = r.now + placingFor
	r.backoff = 1 // It knows nothing yet of how fast its peers start.
	r.enter(config.Validators)
	r.resumeTerm(r.log.Pledge().GetTerm())
	return r, r.err
}

// enter begins an epoch, or takes it up again, at the height after the last one delivered.
func (r *Replica) enter(set *wire.ValidatorSet) {
	malformed := func(v *wire.Validator) bool { return len(v.GetNodeKey()) != len(order.NodeKey{}) }
	if set.Seats() < limits.FewestSeats || set.Seats() > limits.MostSeats || slices.ContainsFunc(set.Validators, malformed) {
		r.err = fmt.Errorf("a ledger needs %d to %d validators, each with an Ed25519 node key", limits.FewestSeats, limits.MostSeats)
		return
	}
	previous := r.set
	r.epoch = epoch{number: set.Epoch, set: set, base: r.delivered, finalized: trusted(r.log.Latest(set.Epoch))}
	r.ballots, r.offers, r.early = newBallots(set.Seats()), make([]offer, set.Seats()), make([][]offer, set.Seats())
	for _, validator := range set.Validators {
		r.keys = append(r.keys, order.NodeKey(validator.NodeKey))
	}
	order.Reseat(r.peers[:], previous, set)
	if previous.Seat(r.keys[preferredSeat][:]) != preferredSeat {
		r.preference = preference{movedAt: r.now}
	}
	r.restNewcomers(previous)
	r.transfer.lastSlot, r.planner.move, r.planner.stale = 0, move{}, true
	r.seat = r.seatOf(r.config.Self)
	r.hadSeat = r.hadSeat || r.seat != guest
	r.handed, r.tip = r.delivered, r.delivered
	r.recall(r.log.Pledge())
	if r.finalized.slot > r.notarized.slot {
		r.notarized = r.finalized
	}
	r.widenCore()
	r.mayHaveInput = true
	r.greet = true
}

// Receive takes a message from an authenticated peer, and charges that peer for whatever is read and sent in answer.
func (r *Replica) Receive(from order.NodeKey, m *Message) {
	if from == r.config.Self || r.config.Budget.Owes(from) {
		return
	}
	r.now, r.spent = r.host.Now(), 0
	r.receive(from, r.seatOf(from), m)
	r.config.Budget.Charge(from, r.spent)
}

func (r *Replica) receive(from order.NodeKey, seat int, m *Message) {
	if seat != guest {
		r.receiveSurvey(seat, m.Survey)
		r.hear(seat, m)
		if !r.learn(m.Finalized) || !r.learn(m.Notarized) || !r.learn(m.Skipped) || !r.receiveProposal(seat, m) {
			r.shun(seat)
			return
		}
		if seat == r.Leader() {
			r.noteSigners(m.Notarized)
			r.noteSigners(m.Finalized)
		}
		r.receiveVote(seat, m.Notarize)
		r.receiveVote(seat, m.Finalize)
		r.receiveVote(seat, m.Skip)
		r.receiveEcho(seat, m)
		r.receiveWelcome(seat, m)
		r.receiveTransfer(seat, m)
		r.receiveFetched(seat, m)
	}
	if m.Nudge != nil {
		r.answerNudge(from, seat, m)
	}
	if m.Fetch != nil {
		r.answerFetch(from, m)
	}
}

// shun fines a liar, so that it is not heard for a while, since checking its lies takes much longer than telling them.
func (r *Replica) shun(seat int) {
	r.config.Budget.Charge(r.keys[seat], budget.Forgery)
}

// Connected makes up for whatever was lost on the way to or from a peer.
func (r *Replica) Connected(key order.NodeKey) {
	if seat := r.seatOf(key); seat != guest && seat != r.seat {
		r.now, r.spent = r.host.Now(), 0
		r.send(key, r.nudge(true))
		r.repeatProposal(seat)
		r.config.Budget.Charge(key, r.spent)
	}
}

// Wake says that the application has something for a block.
func (r *Replica) Wake() {
	r.mayHaveInput = true
	if r.Leader() != r.seat {
		r.expect(max(r.slot(), r.voted+1))
	}
}

// Delivered reports that the oldest block given to the host has been executed, and the next set if it ended the epoch.
func (r *Replica) Delivered(next *wire.ValidatorSet) {
	r.delivered++
	r.mayHaveInput = true
	if next == nil {
		return
	}
	// Validators still in the old epoch may need its last finalization, and nobody in the new one will make another.
	r.fail(r.log.Sync())
	proved, seats := r.clearOfPastVotes(), r.set.Seats()
	r.enter(next)
	if next.Seats() != seats {
		r.renumberTerms()
	}
	r.rejoin.proved = proved
}

// Advance does all that the inputs so far, and the time, call for. It returns when it should next be called if no input
// comes first, or 0. After an error the replica is of no more use.
func (r *Replica) Advance() (time.Duration, error) {
	var planAt, silenceAt time.Duration
	for again := true; again && r.err == nil; {
		r.now = r.host.Now()
		r.readPings()
		r.noteLapses()
		r.trip = r.measureTrip()
		r.lag = r.measureLag()
		r.noteFormat()
		r.adoptPending()
		r.deliver()
		r.considerRejoining()
		r.passOverUnlinked()
		planAt = r.plan()
		r.followTransfer()
		r.propose()
		r.spread()
		r.noteWord()
		silenceAt = r.watchSilence()
		r.watch()
		r.vote()
		r.anticipate()
		r.finalize()
		again = r.cast()
		r.sendProposal(new(simplexpb.Message))
	}
	r.recording = false
	if r.fail(r.log.Err()) {
		return 0, r.err
	}
	r.fetch()
	lullAt := r.watchLull()
	if r.announced != r.standing() {
		r.broadcast(new(simplexpb.Message))
	}
	return earliest(r.alarm, r.fetcher.at, r.forceAt, r.finalizeBy, r.rejoin.resumeAt, planAt, silenceAt, lullAt), r.err
}

// CaughtUp reports whether the replica has delivered up to a tip that its peers proved after it started.
// An observer casts no vote and is granted no block, so it waits for its horizon only once a rotation names it.
func (r *Replica) CaughtUp() bool {
	return r.caughtUp || r.reachedTip && r.observes(r.config.Self)
}

// slot is the slot that the replica is in.
func (r *Replica) slot() uint64 {
	return max(r.notarized.slot, r.skipped.slot) + 1
}

// seated returns what each seat has said.
func (r *Replica) seated() []peer { return r.peers[:len(r.keys)] }

func (r *Replica) seatOf(key order.NodeKey) int {
	if seat := slices.Index(r.keys, key); seat >= 0 {
		return seat
	}
	return guest
}

func (r *Replica) observes(key order.NodeKey) bool {
	return r.config.Observes != nil && r.seatOf(key) == guest && r.config.Observes(key)
}

func (r *Replica) at(height uint64) blocklog.Position {
	return blocklog.Position{Epoch: r.number, Height: height}
}

// fail keeps the first error, and reports whether there has been one.
func (r *Replica) fail(err error) bool {
	if r.err == nil {
		r.err = err
	}
	return r.err != nil
}

// earliest returns the least time that is not 0.
func earliest(times ...time.Duration) (least time.Duration) {
	for _, t := range times {
		if t != 0 && (least == 0 || t < least) {
			least = t
		}
	}
	return least
}
