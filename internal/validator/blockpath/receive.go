package blockpath

import (
	"cmp"
	"slices"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// arrival is a delivery that has not been checked.
type arrival struct {
	*wire.Delivery
	from mesh.Peer
	at   time.Time
	// size is the memory that it holds of its carrier's budget.
	size int
	// patient says that no tree waits for it.
	patient bool
	// joined says that this validator made its certificate, for which the signers have paid.
	joined bool
	// summed is its shortcut, if that was without a check. spoiled says that the sum is false, which is no fault of the carrier's.
	summed  *shortcut
	spoiled bool

	found findings
	err   error
	// checks counts the checks of its certificate.
	checks int
}

func (c *carrier) takeRelayed(from mesh.Peer, message *relaypb.Message, size int) {
	source := from.Ledger
	if source == c.name && message.GetDelivery() != nil {
		source = message.GetSource()
	}
	a := &arrival{Delivery: message.GetDelivery(), from: from, at: c.now, size: size, patient: message.GetPatient()}
	p := c.peer(source)
	if p == nil {
		return
	}
	p.out.noteWord(c.now, from.Key)
	switch position := message.GetPosition(); {
	case position != nil:
		c.rollback.checkPosition(from, p, position, func() { c.takePosition(from, p, position) })
	case message.GetShare() != nil:
		c.takeShortcut(p, message.GetShare(), a)
	case a.Delivery != nil:
		c.arrive(p, a)
	}
}

func (c *carrier) arrive(p *peer, a *arrival) {
	c.out.Overheard = append(c.out.Overheard, Overheard{a.from.Ledger, a.Delivery})
	if p.in.full() {
		return
	}
	if len(a.GetHandovers()) == 0 && a.GetFirst()+uint64(len(a.GetBatches())) <= p.in.held().sequence+1 {
		c.answerCarrier(p, a, false)
		return
	}
	if c.Budget.Hold(a.from.Key, a.size) {
		// Handovers are each checked, where one certificate serves for all the batches of a stream.
		c.bill(budget.Cost(min(len(a.GetHandovers()), deliveryHandovers)) * budget.Certificate)
		p.arrivals = append(p.arrivals, a)
		if !a.patient && c.leads() {
			p.urgentSince = cmp.Or(p.urgentSince, c.now)
		}
	}
}

// deliverable reports whether a source has given a reason for a block.
func (c *carrier) deliverable(p *peer) bool {
	return p.in.unproposed() || !p.in.early() && c.pressing(p)
}

// pressing reports whether a source's deliveries belong in the next block. Patient ones are left for a while, and let at least
// one block go by, since each costs every validator a pairing unless a later delivery's certificate covers it.
func (c *carrier) pressing(p *peer) bool {
	return slices.ContainsFunc(p.arrivals, func(a *arrival) bool { return !a.patient }) || c.hasWaited(p, 1)
}

// hasWaited reports whether a source's oldest delivery has waited some multiple of the time for which a patient one is left.
// Crowding stretches that only to a tick, because a probe and its answer are both left while their sender counts the silence.
func (c *carrier) hasWaited(p *peer, times int) bool {
	most := max(limits.TickMs*time.Millisecond, 2*c.LeastGap)
	left := min(max(limits.PatienceMs*time.Millisecond, c.pace.longestGap()), most)
	return len(p.arrivals) > 0 && c.due(p.arrivals[0].at.Add(time.Duration(times)*left))
}

// mustCheck reports whether a source's deliveries should be checked now. A leader with cores to spare checks pressing ones as
// they come. Any other leaves them until it is about to propose, when it can check them all in one batch. If it cannot propose,
// it checks them before their carriers would take it to have lost them.
//
// A root takes patient ones with a query, so that a client that has heard an acknowledgement, and then
// asks for the status, is not told that it is still awaited.
func (c *carrier) mustCheck(p *peer, proposing bool) bool {
	return len(p.arrivals) > 0 && (!c.leads() || (proposing || c.pace.spare()) && c.pressing(p) ||
		proposing && c.pool.Asks() || c.hasWaited(p, 2))
}

func (c *carrier) takeArrivals(proposing bool) (streams []*streamCheck) {
	for _, p := range c.peers {
		if in := &p.in; c.mustCheck(p, proposing) {
			streams = append(streams, &streamCheck{
				peer: p, arrivals: p.arrivals, validators: in.validators, view: c.view,
				executed: standing{in.executed.Received, in.executed.Chain}, held: standing{in.held().sequence, in.chain()},
			})
			p.arrivals = nil
		}
	}
	return streams
}

// keepFindings adds what has been checked to the inboxes, whose ledger may have moved on meanwhile.
func (c *carrier) keepFindings(streams []*streamCheck) {
	for _, s := range streams {
		p := s.peer
		for _, a := range s.arrivals {
			c.Budget.Release(a.from.Key, a.size)
			if a.spoiled {
				p.shortcuts.takeBack(a, c.now)
				continue
			}
			if a.joined && a.err == nil {
				a.checks = 0
			}
			// One check for each block takes the ledger forward. An honest carrier could not pay for that with every short gap.
			if a.err == nil && a.checks > 0 && p.checkedAt < c.view.Height {
				a.checks, p.checkedAt = a.checks-1, c.view.Height
			}
			c.Budget.Charge(a.from.Key, budget.Cost(a.checks)*budget.Certificate)
			// A faulty source can give an honest follower a delivery that conflicts with the leader's.
			if a.err != nil && a.from.Ledger == p.name {
				c.shun(a.from, a.err)
			}
			if a.err != nil || p.in.full() {
				continue
			}
			before, found := p.in.held(), a.found
			epoch := found.validators.GetEpoch()
			if len(found.handovers) > 0 && before.epoch+uint64(len(found.handovers)) == epoch {
				p.in.handOver(found.handovers, found.validators)
			}
			if len(found.batches) > 0 && p.in.held().epoch == epoch {
				p.in.extend(found.after, found.batches, found.evidence)
			}
			news := p.in.held() != before
			c.answerCarrier(p, a, found.gap || news && len(a.GetLater()) > 0)
		}
	}
}

// answerCarrier tells a carrier if more is wanted, or if it is out of date about who leads or what has been followed.
func (c *carrier) answerCarrier(p *peer, a *arrival, more bool) {
	if a.from.Ledger == p.name && (more || !c.leads() || len(a.GetHandovers()) > 0) {
		c.tell(p, c.position(p, more), a.from.Key)
	}
}

func (c *carrier) position(p *peer, wants bool) *relaypb.Position {
	received := p.in.received()
	position := &relaypb.Position{
		Received: &relaypb.Progress{Sequence: received.sequence, Epoch: received.epoch},
		Leader:   uint32(c.leader),
		Latest:   p.in.latest(),
		Current:  c.rollback.current(),
		Replayed: c.rollback.replayed(),
		Epoch:    c.view.Validators.GetEpoch(),
	}
	if wants {
		position.WantsAfter = new(p.in.held().sequence)
	}
	return position
}

// passOn gives the leader what a follower holds, once. It does so seldom, or else a faulty source could make the follower use
// up its own budget with the leader.
func (c *carrier) passOn(p *peer) {
	in := &p.in
	if c.leads() || !in.unproposed() || !c.due(in.passedAt.Add(retryEvery)) {
		return
	}
	if delivery, end := in.delivery(in.proposed, pushBytes); delivery != nil {
		in.proposed, in.passedAt = end, c.now
		c.after(retryEvery)
		c.send(c.toLeader(), mesh.Relay, &relaypb.Message{Body: &relaypb.Message_Delivery{Delivery: delivery}, Source: p.name})
	}
}

// announceLeader tells all the validators of a source who leads here, since any of them may come to lead there.
func (c *carrier) announceLeader(p *peer) {
	if c.seat >= 0 && (p.in.executed.Received > 0 || c.caughtUp && rule.PlacedLeaders.In(c.view.Format)) {
		c.tell(p, c.position(p, false), c.others(c.Validators(p.name).GetValidators())...)
	}
}

// awaitStream returns the leader's wait for what is held of a stream.
func (c *carrier) awaitStream(in *inbox) *pool.Wait {
	if !in.holding() || in.early() {
		in.wait = pool.Wait{}
	} else if in.wait.Since.IsZero() || in.received().covers(in.awaited) {
		in.awaited, in.wait = in.held(), c.beginWait()
	}
	return &in.wait
}

// takeDeliveries returns the deliveries for the next block. It stops once they fill its room, and they never encode to more than
// a limit.
func (c *carrier) takeDeliveries(limit int) (deliveries []*wire.Delivery, ends map[*peer]progress) {
	const framing = 8
	ends = map[*peer]progress{}
	room := min(c.links.room, limit*3/4)
	first := min(1, len(c.peers))
	for _, p := range c.peers {
		p.supply.bytes = p.supply.bytes * 7 / 8
	}
	for n, p := range c.peers {
		if room <= 0 || len(deliveries) == limits.Deliveries {
			first = n // Those that have had no turn begin the next block.
			break
		}
		delivery, end := p.in.delivery(p.in.proposed, room)
		if size := delivery.SizeVT() + framing; delivery != nil && size <= limit {
			room, limit = room-size, limit-size
			for _, batch := range delivery.GetBatches() {
				p.supply.bytes += len(batch) / 8
			}
			deliveries, ends[p], p.in.proposed = append(deliveries, delivery), end, end
		}
	}
	c.peers = append(c.peers[first:], c.peers[:first]...)
	return deliveries, ends
}

// observeDeliveries divides the time for which each stream has waited for a proposal at the moment when the block opened.
func (c *carrier) observeDeliveries(made proposal, openedAt time.Time) {
	for _, p := range c.peers {
		if _, taken := made.ends[p]; taken && !p.urgentSince.IsZero() {
			opened := later(p.urgentSince, openedAt)
			c.observe("wait", opened.Sub(p.urgentSince))
			c.observe("check", made.at.Sub(opened))
		}
		p.urgentSince = time.Time{}
		if i := slices.IndexFunc(p.arrivals, func(a *arrival) bool { return !a.patient }); i >= 0 {
			p.urgentSince = p.arrivals[i].at
		}
	}
}

// reoffer forgets how far the streams have been proposed.
func (c *carrier) reoffer() {
	for _, p := range c.peers {
		p.in.proposed = progress{}
	}
}
