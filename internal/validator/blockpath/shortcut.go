package blockpath

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// Distant validators save a delay between ledgers. Each sends its share straight to the destination's leader, and their own
// leader adds the block's batches. The destination's leader then has the certificate as soon as the source has, and treats
// the result like any other delivery. Nothing relies on this, since the certified batches follow as usual.

// leaderKnownFor is how long a validator sends shares to another ledger before it asks again who leads there. Nothing answers a
// share, so a follower that had missed a change of leader would otherwise never find out.
const leaderKnownFor = 2 * time.Second

// sendShortcuts leaves out a share that the certified batches have outpaced, unless it has a shorter way to go.
func (c *carrier) sendShortcuts(result *ledger.Result, share []byte, outpaced bool) {
	block, digest := certified{result, &wire.Certificate{Header: result.HeaderBytes}}, certify.HeaderDigest(result.HeaderBytes)
	for _, p := range c.peers {
		var own outbox
		for _, batch := range result.Batches {
			if batch.Destination == p.name {
				own.batches = append(own.batches, batch)
			}
		}
		if len(own.batches) == 0 {
			continue
		}
		c.askWhoLeads(p)
		if p.out.leader < 0 {
			continue
		}
		to, message := keyOf(c.Validators(p.name), p.out.leader), &relaypb.Message{}
		if outpaced && 2*c.RoundTrip(to) >= c.tripToLeader() {
			continue
		}
		if c.leads() || c.outrunsLeader(to) {
			own.acknowledged = own.batches[0].Sequence - 1
			message = block.message(&peer{name: p.name, out: own}, &seat{})
		}
		if message != nil {
			message.Share = &relaypb.Share{Digest: digest[:], Signature: share}
			c.deliver(p, to, message)
		}
	}
}

// outrunsLeader reports whether a follower should add the batches too. It does if it is beside their destination, and its own
// leader is so far from the nearest quorum that the shares would have to wait for it.
func (c *carrier) outrunsLeader(to mesh.Key) bool {
	trip := c.RoundTrip(to)
	return 0 < trip && trip < order.FarTrip && c.tripToLeader() > c.pace.trip+order.FarTrip
}

// askWhoLeads asks two seats in turn. It asks all of them if it knows of no leader, or once one of them has named another.
func (c *carrier) askWhoLeads(p *peer) {
	o, destination := &p.out, c.Validators(p.name)
	doubted := o.leader < 0 || slices.ContainsFunc(o.seats, func(s seat) bool { return s.backing })
	var to []mesh.Key
	switch {
	case doubted && c.now.Sub(o.polled) >= leaderKnownFor:
		o.polled, to = c.now, c.others(destination.GetValidators())
	case c.now.Sub(o.askedWhoLeads) >= leaderKnownFor:
		for range 2 {
			o.asks++
			to = append(to, keyOf(destination, (c.seat+o.asks)%destination.Seats()))
		}
	default:
		return
	}
	o.askedWhoLeads = c.now
	position := c.position(p, false)
	position.Offer = &relaypb.Progress{}
	c.tell(p, position, to...)
}

// takeShortcut keeps a share, and the delivery that may have come with it. A follower does so too, since it may be about to lead.
func (c *carrier) takeShortcut(p *peer, share *relaypb.Share, a *arrival) {
	// Shares of a later epoch would join under the set that is known, and fail under their own if that has another size.
	header, _ := certify.ParseHeader(c.Consortium, p.name, a.GetCertificate().GetHeader())
	if header.GetEpoch() != p.in.validators.GetEpoch() {
		a.Delivery = nil
	}
	p.shortcuts.take(p.in.validators, share, a)
}

// followShortcuts joins the shares that make a quorum, and lets the joined deliveries arrive in order. Each has only its own
// block's batches, and can overtake the certified ones of earlier blocks. If it were dropped for that gap, so would every later
// one be.
func (c *carrier) followShortcuts(p *peer) {
	for len(p.shortcuts.open) > 0 && c.due(p.shortcuts.open[0].seen.Add(shortcutLasts)) {
		p.shortcuts.dropOldest(c.now)
	}
	if !c.leads() {
		return
	}
	for _, s := range p.shortcuts.open {
		if s.certificate == nil {
			c.joinShortcut(s, c.now.Before(p.shortcuts.carefulUntil))
			continue
		}
		s.deliveries = slices.DeleteFunc(s.deliveries, func(a *arrival) bool {
			if a.GetFirst() > p.expected() {
				return false
			}
			a.Certificate, a.at, a.joined = s.certificate, c.now, true
			if s.summed {
				a.summed = s
			}
			c.arrive(p, a)
			return true
		})
	}
}

// joinShortcut does no work until a quorum has spoken, so liars alone can cause none. It usually only adds the shares up. The
// sum is then checked in one batch with the other deliveries of a block, which costs a fraction of a check by itself.
func (c *carrier) joinShortcut(s *shortcut, careful bool) {
	if s.joining || !s.news || s.header == nil {
		return
	}
	s.news = false
	j, _ := s.join() // All its shares are for one digest, so none can diverge.
	if j == nil {
		return
	}
	s.joining = true
	for _, w := range s.words {
		c.Budget.Charge(w.from, budget.Certificate/budget.Cost(s.set.Quorum()))
	}
	summed := !careful && slices.ContainsFunc(s.deliveries, func(a *arrival) bool { return len(a.GetBatches()) > 0 })
	c.start(func() {
		summed = summed && j.sum(c.Gather)
		if !summed {
			j.run(c.Gather)
		}
	}, func() {
		j.finish()
		s.joining, s.failed, s.summed = false, s.certificate == nil, summed
	})
}

// expected is the first batch that has not come, whether or not those before it have been checked.
func (p *peer) expected() uint64 {
	next := p.in.held().sequence + 1
	for _, a := range p.arrivals {
		next = max(next, a.GetFirst()+uint64(len(a.GetBatches())))
	}
	return next
}
