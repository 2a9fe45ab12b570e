package blockpath

import (
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// No carrier of batches is trusted, and the sender drives everything, so a silent ledger costs its peers next to nothing.
//
// As soon as a block is certified, its leader pushes the new batches to each destination's leader. Every other validator
// waits for the acknowledgement. When that is overdue, it offers the batches to the destination's leader, and then to one
// seat after another. A seat that lacks them asks for them, and is owed a block by its leader. If the destination's leader
// lacked them, this ledger's leader may be at fault, so f + 1 seats carry that stream as well for a while.
const (
	pushBytes         = 2 << 20              // a delivery takes no more batches once it has this much
	deliveryHandovers = limits.Handovers / 2 // so that two deliveries' worth fit in a block

	// offerWithin bounds the wait for an acknowledgement, however slow they have lately been.
	offerWithin = 1200 * time.Millisecond
	// silentEvery is the time between offers to a ledger none of whose seats answers.
	silentEvery = 5 * retryEvery
	// pollEvery is how often every seat may be asked who leads, when one names another leader.
	pollEvery = time.Second
	// standInFor is how long followers carry a stream that their leader has neglected.
	standInFor = time.Minute
)

// carrier moves batches between this ledger and the others, in both directions.
type carrier struct {
	*core
	links    *links
	rollback *rollback

	peers []*peer // turned at each proposal, so that no source always comes last
	// tip is the newest certified block that other ledgers may be shown, or nil.
	tip   *certified
	skews map[string]skew
}

func (c *carrier) newLeader() {
	for _, p := range c.peers {
		p.in.wait, p.out.neglectedAt, p.urgentSince = pool.Wait{}, time.Time{}, time.Time{}
		c.announceLeader(p)
		c.carry(p)
	}
}

// peer is the two streams between this ledger and another.
type peer struct {
	name      string
	in        inbox
	arrivals  []*arrival
	shortcuts junction
	// checkedAt is the height at which a check of its batches was last free of charge.
	checkedAt uint64
	// urgentSince is when the first delivery that a tree waits for came, since the last proposal. It is zero if none has.
	urgentSince time.Time
	supply      supply
	// compared is the digest of the last header of this ledger that it has shown, and that the archive did not contradict.
	compared   identity.Digest
	comparedAt time.Time
	out        outbox
}

func (c *carrier) peer(name string) *peer {
	if i := slices.IndexFunc(c.peers, func(p *peer) bool { return p.name == name }); i >= 0 {
		return c.peers[i]
	}
	return nil
}

func (c *carrier) adoptStreams(batches []ledger.Batch) {
	if len(c.peers) < len(c.view.Peers) {
		for _, name := range slices.Sorted(maps.Keys(c.view.Peers)) {
			if c.peer(name) == nil {
				c.peers = append(c.peers, &peer{name: name, out: outbox{leader: -1}})
			}
		}
	}
	for _, batch := range batches {
		p := c.peer(batch.Destination)
		p.out.batches = append(p.out.batches, batch)
	}
	for _, p := range c.peers {
		// A backlog that is being worked through is not overdue, at either end. The slow path would only send it again.
		acknowledged, held := p.out.advance(c.view.Peers[p.name]), p.in.bytes
		p.in.advance(c.view.Peers[p.name])
		if !p.in.wait.Since.IsZero() {
			p.in.wait.Excuse(c.now, pool.Grace(held-p.in.bytes))
		}
		if acknowledged > 0 && c.rollback.current() {
			p.out.noteAcknowledgement(c.now)
		}
		if o := &p.out; !o.offerAt.IsZero() && acknowledged > 0 {
			o.offerAt = o.offerAt.Add(max(min(pool.Grace(acknowledged), c.now.Add(c.offerAfter(p)).Sub(o.offerAt)), 0))
		}
	}
}

// carryFrom sends what a new certificate covers.
func (c *carrier) carryFrom(tip *certified) {
	last, epoch := c.tip, tip.Header.GetEpoch()
	if uint64(len(tip.View.Handovers)) < epoch {
		return
	}
	c.tip = tip
	for _, p := range c.peers {
		if last != nil && last.Header.GetEpoch() < epoch {
			// A destination drops what it holds under the old keys.
			for n := range p.out.seats {
				p.out.seats[n].pushed = 0
			}
			c.announceResize(p)
		}
		c.carry(p)
	}
}

// carries reports whether this validator pushes a stream's batches unasked.
func (c *carrier) carries(p *peer) bool {
	standsIn := c.seat >= 0 && mayCarry(c.view.Validators, c.leader, c.seat)
	return c.leads() || standsIn && c.now.Sub(p.out.neglectedAt) < standInFor
}

// mayCarry reports whether a seat is the leader's, or one of the f after it.
func mayCarry(set *wire.ValidatorSet, leader, seat int) bool {
	return (seat-leader+set.Seats())%set.Seats() <= set.Faulty()
}

// carry is the fast path. Until the destination's leader is known, it goes to every seat.
func (c *carrier) carry(p *peer) {
	if c.tip == nil || !c.carries(p) || len(p.out.batches) == 0 {
		return
	}
	destination := c.Validators(p.name)
	p.out.follow(destination)
	for n := range destination.Seats() {
		if p.out.leader == n || p.out.leader < 0 {
			c.push(p, p.out.seat(destination, n))
		}
	}
}

func (c *carrier) push(p *peer, to *seat) {
	if message := c.tip.message(p, to); message != nil {
		c.deliver(p, to.key, message)
	}
}

// message returns the next delivery for a seat, or nil, and marks it as pushed.
func (c *certified) message(p *peer, to *seat) *relaypb.Message {
	after := max(to.pushed, p.out.acknowledged)
	delivery := c.delivery(p.name, &p.out, to)
	if delivery == nil {
		return nil
	}
	urgent := slices.ContainsFunc(p.out.between(after, to.pushed), func(b ledger.Batch) bool { return b.Urgent })
	patient := !urgent && len(delivery.GetHandovers()) == 0
	return &relaypb.Message{Body: &relaypb.Message_Delivery{Delivery: delivery}, Patient: patient}
}

// offerAfter is how long a batch may go unacknowledged.
func (c *carrier) offerAfter(p *peer) time.Duration {
	return min(time.Duration(p.in.executed.RoundTripMs+limits.TickMs)*time.Millisecond+c.patience(), offerWithin)
}

// watchStream is the slow path.
func (c *carrier) watchStream(p *peer) {
	o := &p.out
	if c.seat < 0 {
		return
	}
	c.askAboutRollback(p)
	if c.tip == nil {
		return
	}
	c.watchBypass(p)
	if o.offerAt.IsZero() || o.arrived(o.awaited) {
		o.awaited, o.offerAt = c.tip.head(p.name), (time.Time{})
		if o.arrived(o.awaited) {
			return
		}
		o.offerAt, o.turn = c.now.Add(c.offerAfter(p)), 0
	}
	if !c.due(o.offerAt) {
		return
	}
	// f + 1 answers are needed even for a batch that has arrived, if it is one that nobody acknowledges.
	if o.turn == 0 && o.leader >= 0 {
		c.offer(p, o.leader)
	}
	o.turn++
	o.rounds++
	c.offer(p, c.seat+o.rounds)
	o.unanswered++
	if o.unanswered <= len(o.seats) {
		o.offerAt = c.after(retryEvery)
	} else {
		o.offerAt = c.after(silentEvery)
	}
}

// offer goes round the destination's seats, if it has fewer than that.
func (c *carrier) offer(p *peer, seat int) {
	destination := c.Validators(p.name)
	position := c.position(p, false)
	position.Offer = &relaypb.Progress{Sequence: p.out.awaited.sequence, Epoch: p.out.awaited.epoch}
	position.OwnHandovers = c.ownHandovers()
	to := p.out.seat(destination, seat%destination.Seats())
	to.offeredAt = c.now
	c.tell(p, position, to.key)
}

// tell sends a position to some of a peer's validators. A validator drops any message with a field that it does not know, so one
// whose link shows an earlier release gets only the fields of format 6. Without a link nothing is left out, since an answer
// counts as a witness's word on the handovers that were offered. At worst that message is lost, and the next is not.
func (c *carrier) tell(p *peer, position *relaypb.Position, to ...mesh.Key) {
	for _, key := range to {
		told := position
		if c.runsEarlierRelease(p, key) {
			told = &relaypb.Position{
				Received: position.Received, Offer: position.Offer, WantsAfter: position.WantsAfter, Leader: position.Leader,
				Latest: position.Latest, Current: position.Current, Epoch: position.Epoch, Handover: position.Handover,
			}
		}
		c.send([]mesh.Key{key}, mesh.Relay, &relaypb.Message{Body: &relaypb.Message_Position{Position: told}})
	}
}

func (c *carrier) runsEarlierRelease(p *peer, validator mesh.Key) bool {
	if c.PeerSpeaks == nil {
		return false
	}
	format := c.PeerSpeaks(p.name, validator)
	return format != 0 && !rule.OutcomesWitnessed.In(format)
}

// takePosition hears where one of a peer's validators stands.
func (c *carrier) takePosition(from mesh.Peer, p *peer, position *relaypb.Position) {
	destination := c.Validators(p.name)
	n := destination.Seat(from.Key[:])
	if n < 0 || c.seat < 0 || position.GetLeader() >= uint32(destination.Seats()) {
		return
	}
	if offer := position.GetOffer(); offer != nil {
		lacks := !p.in.held().covers(progress{offer.GetSequence(), offer.GetEpoch()})
		answer := c.position(p, lacks && !p.in.holding())
		answer.Handover = c.handoverOf(p.name, position.GetEpoch())
		answer.RivalHandover = c.rivalHandover(p.name, position.GetOwnHandovers())
		c.tell(p, answer, from.Key)
	}
	o := &p.out
	s := o.seat(destination, n)
	s.heard, s.received = true, progress{position.GetReceived().GetSequence(), position.GetReceived().GetEpoch()}
	// A seat that knows of a later epoch is asked until it shows the handover, or this validator gets there.
	if s.received.epoch <= c.view.Validators.GetEpoch() {
		s.informed = s.informed || position.GetCurrent()
		s.replayed = s.replayed || s.informed || position.GetReplayed()
	}
	o.unanswered = 0
	if position.WantsAfter != nil {
		if n == o.leader && n == int(position.GetLeader()) && position.GetWantsAfter() < o.awaited.sequence {
			o.neglectedAt = c.now
		}
		c.serve(p, s, position.GetWantsAfter())
	}
	if o.back(s, int(position.GetLeader())) {
		c.carry(p)
	} else if s.backing && c.carries(p) && len(o.batches) > 0 && c.now.Sub(o.polled) >= pollEvery {
		o.polled = c.now
		for n := range destination.Seats() {
			c.offer(p, n)
		}
	}
}

// serve sends a seat what it has asked for. A seat that is behind the acknowledgements will get it from its own ledger.
func (c *carrier) serve(p *peer, to *seat, after uint64) {
	if c.tip == nil || after < p.out.acknowledged {
		return
	}
	if after < to.pushed || to.received.epoch < c.tip.Header.GetEpoch() {
		if epoch := c.tip.Header.GetEpoch(); c.now.Sub(to.resent) < retryEvery {
			if to.resentIn >= epoch {
				return
			}
			to.resentIn = epoch // The last answer may have had the handover, at which a destination drops what it holds.
		}
		to.resent = c.now
	}
	to.pushed = min(after, c.tip.head(p.name).sequence)
	c.push(p, to)
}
