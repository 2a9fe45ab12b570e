package comet

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/comet/cometpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// replica is the engine's goroutine. It runs an instance for each height that somebody wants, and delivers decisions.
type replica struct {
	*engine
	log  *blockLog
	self ed25519.PublicKey

	chain       chain  // of the next height
	soughtAt    uint64 // the last height that it has looked for in its own log
	leaderKnown bool
	instance    *instance // nil while no block is wanted
	proposals   [limits.MostSeats]*cometpb.Proposal
	early       []envelope // proposals and votes that the replica is not ready for
	wokenLate   bool       // by something that this height's proposal cannot hold
	deposedTill atomic.Pointer[time.Time]

	peers    map[order.NodeKey]*peer
	watchers watchers
	fetch    fetch
	startup  startup
	stalls   int // since the last block
	stall    <-chan time.Time
	// newsAt is when the latest message that it has read arrived. Later ones may be waiting for its disk.
	newsAt time.Time
}

func newReplica(e *engine, log *blockLog) *replica {
	return &replica{
		engine:      e,
		log:         log,
		self:        e.Key.Public().(ed25519.PublicKey),
		chain:       newChain(e.Scope(), e.Validators, e.Height+1, 0),
		leaderKnown: e.Height == 0,
		peers:       map[order.NodeKey]*peer{},
		watchers:    watchers{},
		startup:     newStartup(),
		newsAt:      time.Now(),
	}
}

func (r *replica) run(ctx context.Context) error {
	defer r.closeInstance()
	r.askWhoWaits()
	if err := r.replay(ctx); err != nil {
		return err
	}
	r.askAll()
	for ctx.Err() == nil {
		r.watchForStall()
		if err := r.step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) step(ctx context.Context) error {
	if decision := r.ownDecision(); decision != nil {
		if err := r.deliver(decision); err != nil {
			return err
		}
		return r.moveOn()
	}
	running := r.instance
	if running == nil {
		running = idle
	}
	select {
	case <-ctx.Done():
	case err := <-running.failed:
		return err
	case decision := <-running.decided:
		return r.decide(decision)
	case <-running.newRound:
		return r.offerProposal()
	case e := <-r.inbox.queue:
		return r.receive(e)
	case <-r.strangers.filled:
		for peer := range r.strangers.take() {
			r.ask(peer)
		}
	case <-r.wakes:
		return r.wake()
	case <-r.complaints:
		r.deposedTill.Store(new(time.Now().Add(complaintLasts + 4*r.slack())))
		return r.openInstance(nil)
	case <-r.losses:
		return r.stopWaitingForLost()
	case <-r.stall:
		return r.stalled()
	case <-r.fetch.timeout:
		return r.endFetch(0)
	case <-r.startup.timeout:
		return r.resumeVoting()
	}
	return nil
}

// idle stands for no instance. Its channels are never ready.
var idle = new(instance)

// replay delivers the blocks that the log holds beyond the application's height.
func (r *replica) replay(ctx context.Context) (err error) {
	if last := r.log.decision(r.Height); last != nil {
		r.chain.leader, r.leaderKnown = int(last.Author)%r.chain.set.Seats(), true
		r.proposer.Store(int32(r.chain.leader))
	} else if err := r.log.prune(r.Height + 1); err != nil {
		return err
	}
	if r.startup.decided, err = r.log.lastDecided(); err != nil {
		return err
	}
	for decision := r.ownDecision(); decision != nil && ctx.Err() == nil; decision = r.ownDecision() {
		if err := r.deliver(decision); err != nil {
			return err
		}
	}
	return nil
}

// ownDecision returns the next block if the log had it at the start. It looks once for each height.
func (r *replica) ownDecision() *cometpb.Decision {
	if !r.rebuilding() || r.soughtAt == r.chain.height {
		return nil
	}
	r.soughtAt = r.chain.height
	decision := r.log.decision(r.chain.height)
	if decision == nil || !r.chain.proves(decision) { // Damage can pair a decision with an earlier lock's payload.
		return nil
	}
	return decision
}

// decide saves the next blocks with one sync, and delivers them. No instance may open in between, since it could write another
// payload over a saved one. The present set has proved them, so a handover ends the run.
func (r *replica) decide(run ...*cometpb.Decision) error {
	r.closeInstance()
	if err := r.log.saveDecision(run...); err != nil {
		return err
	}
	for epoch := r.chain.set.Epoch; len(run) > 0 && r.chain.set.Epoch == epoch; run = run[1:] {
		if err := r.deliver(run[0]); err != nil {
			return err
		}
	}
	return r.moveOn()
}

// moveOn begins the height after the blocks that have just been delivered.
func (r *replica) moveOn() error {
	if err := r.log.prune(min(r.pruneBelow.Load(), r.chain.height-1)); err != nil {
		return err
	}
	r.tellFollowers()
	r.tellObservers()
	if err := r.progressStartup(); err != nil {
		return err
	}
	if r.wokenLate || r.leads() {
		r.wokenLate = false
		r.wakes.raise()
	}
	return r.receiveEarly()
}

func (r *replica) deliver(decision *cometpb.Decision) error {
	leader := int(decision.Author)
	if leader != r.chain.leader {
		r.deposedTill.Store(nil)
	}
	r.proposer.Store(int32(leader))
	set, err := r.Application.Deliver(order.Block{
		Height: decision.Height, Payload: decision.Payload, Signed: r.log.signedAt(decision.Height),
		Behind: r.behind(), Age: time.Since(r.newsAt),
	})
	if err != nil {
		return err
	}
	if set == nil {
		set = r.chain.set
	} else if decision.Height < r.startup.through {
		r.startup.proved, r.startup.timeout = false, nil
	}
	r.chain, r.leaderKnown = newChain(r.Scope(), set, decision.Height+1, leader), true
	r.next.Store(r.chain.height)
	r.proposer.Store(int32(r.chain.leader))
	clear(r.proposals[:])
	if r.startup.proved { // Until then it must go on asking, however well the others do without it.
		r.stalls, r.stall = 0, nil
	}
	r.refillAllowances()
	return nil
}

func (r *replica) leads() bool { return r.chain.seat(r.self) == r.chain.leader }

func (r *replica) hasSeat() bool { return r.chain.seat(r.self) >= 0 }

func (r *replica) takesPart() bool { return r.startup.proved && r.hasSeat() }

func (r *replica) wake() error {
	switch {
	case r.instance != nil:
		r.wokenLate = r.wokenLate || r.instance.offers > 0
	case !r.leads():
		return r.openInstance(nil)
	case r.takesPart():
		if payload := r.Application.Propose(r.chain.height); payload != nil {
			return r.openInstance(payload)
		}
	}
	return nil
}

// openInstance begins this height's agreement, unless it has begun. A leader may already have its payload.
func (r *replica) openInstance(payload []byte) error {
	if r.instance != nil || !r.takesPart() {
		return nil
	}
	chain, seat := r.chain, r.chain.seat(r.self)
	in := &instance{
		chain:    chain,
		seat:     seat,
		nodeKey:  r.Key,
		abstains: r.abstains(),
		log:      r.log,
		slack:    r.slack(),
		unlinked: &r.unlinked,
		propose: func() []byte {
			if payload == nil {
				payload = r.Application.Propose(chain.height)
			}
			r.preview(payload)
			return payload
		},
		broadcast: func(message *cometpb.Message) { r.broadcast(chain, seal(chain.height, message)) },
		deposed: func() bool {
			till := r.deposedTill.Load()
			return till != nil && time.Now().Before(*till)
		},
	}
	if err := in.start(); err != nil {
		return err
	}
	r.instance = in
	return r.offerProposal()
}

func (r *replica) closeInstance() {
	if r.instance != nil {
		r.instance.stop()
		r.instance = nil
	}
}

// reopenInstance replaces the instance with one that knows only the vote record, and asks for the rest.
func (r *replica) reopenInstance() error {
	r.closeInstance()
	if err := r.openInstance(nil); err != nil {
		return err
	}
	r.askAll()
	return nil
}

func (r *replica) preview(payload []byte) {
	if len(payload) > 0 {
		r.Application.Preview(payload)
	}
}

func (r *replica) broadcast(c chain, message []byte) {
	for _, validator := range c.set.Validators {
		if !r.self.Equal(ed25519.PublicKey(validator.NodeKey)) {
			r.Network.Send(order.NodeKey(validator.NodeKey), message)
		}
	}
}

func (r *replica) receive(e envelope) error {
	if r.observes(e.from) {
		r.answerObserver(e)
		return nil
	}
	if e.arrived.After(r.newsAt) {
		r.newsAt = e.arrived
	}
	from := r.heardFrom(e)
	if r.isEarly(e) {
		r.early = append(r.early, e)
		if r.instance != nil && r.instance.offers == 0 && !r.leads() {
			r.startFetch() // A peer has decided a block that the leader has not shown to this validator.
		}
		return nil
	}
	r.inbox.release(e)
	switch {
	case from == nil || r.Budget.Owes(e.from):
		return nil
	case e.GetStatus() != nil:
		if e.GetStatus().GetQuestion() != 0 { // Its answer has all the votes of several rounds.
			r.Budget.Charge(e.from, budget.Sent(r.chain.votesPerStall()*ballotBytes))
		}
		return r.receiveStatus(from, e.GetStatus())
	case e.GetDecision() != nil:
		return r.receiveDecision(from, e.GetDecision())
	case e.Height > r.chain.height:
		r.startFetch()
	case e.Height == r.chain.height && r.takesPart():
		return r.receiveConsensus(from, e.Message)
	}
	return nil
}

func (r *replica) isEarly(e envelope) bool {
	if e.GetProposal() == nil && e.GetVotes() == nil || e.Height < r.chain.height {
		return false
	}
	ahead := e.Height - r.chain.height
	return ahead <= earlyHeights && (ahead > 0 || !r.startup.proved)
}

func (r *replica) receiveEarly() error {
	early := r.early
	r.early = nil
	for _, e := range early {
		if err := r.receive(e); err != nil {
			return err
		}
	}
	return nil
}

// receiveConsensus takes a proposal or votes for this height.
func (r *replica) receiveConsensus(from *peer, message *cometpb.Message) error {
	seat := r.chain.seat(from.key[:])
	if seat < 0 {
		return nil
	}
	data := message.GetVotes()
	if proposal := message.GetProposal(); proposal != nil {
		if !r.chain.hasSeat(proposal.Author) || proposal.PolkaRound < 0 && int(proposal.Author) != seat {
			return nil
		}
		r.proposals[seat], data = proposal, proposal.PolkaVotes
	}
	if err := r.openInstance(nil); err != nil {
		return err
	}
	from.allowance -= len(data) / ballotBytes
	if from.allowance >= 0 {
		r.instance.addVotes(p2p.ID(from.key[:]), r.chain.decodeVotes(data))
	}
	return r.offerProposal()
}

// offerProposal gives the instance its round's proposal, which it would drop at any other time.
func (r *replica) offerProposal() error {
	seat := r.chain.proposer(r.instance.round.Load())
	r.proposer.Store(int32(seat))
	proposal := r.proposals[seat]
	if proposal == nil || !r.instance.wants(proposal) {
		return nil
	}
	if r.instance.offers == heldPayloads {
		return r.reopenInstance()
	}
	r.instance.offer(proposal)
	r.preview(proposal.Payload)
	return nil
}
