package relay

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// take checks a delivery outside the relay's lock, and keeps what is new in it.
func (r *Relay) take(from mesh.Peer, p *peer, delivery *wire.Delivery) {
	p.checking.Lock()
	defer p.checking.Unlock()
	r.mu.Lock()
	own, validators := r.view.Validators.GetLedger(), p.in.validators
	executed := standing{p.in.executed.Received, p.in.executed.Chain}
	held := standing{p.in.held().sequence, p.in.chain()}
	full := p.in.bytes >= inboxBytes || len(p.in.handovers) >= deliveryHandovers
	r.mu.Unlock()
	if full {
		return
	}
	found, err := r.check(delivery, own, validators, executed, held)

	r.step(func(now time.Time) bool {
		if err != nil {
			r.shun(from, err)
			return false
		}
		before := p.in.held()
		if len(found.handovers) > 0 && before.epoch == validators.GetEpoch() {
			p.in.handOver(found.handovers, found.validators)
		}
		if len(found.batches) > 0 && p.in.held().epoch == found.validators.GetEpoch() {
			p.in.extend(found.after, found.batches, evidence{delivery.GetCertificate(), delivery.GetHead(), delivery.GetLater()})
		}
		news := p.in.held() != before
		if news {
			r.rouse()
			if p.in.received().covers(p.in.awaited) {
				p.in.awaited, p.in.awaitedAt = p.in.held(), now
			}
		}
		if from.Ledger != p.name {
			return false
		}
		if news {
			r.forward(p)
		}
		more := found.gap || len(delivery.GetLater()) > 0 && news
		if more || r.seat != r.leader || len(delivery.GetHandovers()) > 0 {
			r.tell(from.Key, r.position(p, more))
		}
		return false
	})
}

func (r *Relay) position(p *peer, wants bool) *relaypb.Position {
	received := p.in.received()
	position := &relaypb.Position{
		Received: &relaypb.Progress{Sequence: received.sequence, Epoch: received.epoch},
		Leader:   uint32(r.leader),
		Latest:   p.in.executed.Latest,
	}
	if wants {
		position.WantsAfter = new(p.in.held().sequence)
	}
	return position
}

// forward passes what is held to this ledger's leader.
func (r *Relay) forward(p *peer) {
	if r.seat == r.leader {
		return
	}
	if delivery, _ := p.in.delivery(progress{}, limits.PayloadBytes/2); delivery != nil {
		message := &relaypb.Message{Body: &relaypb.Message_Delivery{Delivery: delivery}, Source: p.name}
		r.send(keyOf(r.view.Validators, r.leader), message)
	}
}

// followLeader gives a new leader what is held and a fresh allowance of time, and points the carriers at it.
func (r *Relay) followLeader(now time.Time) {
	for _, p := range r.order {
		p.in.proposed, p.in.awaitedAt = progress{}, now
		r.forward(p)
		if r.seat < 0 || p.in.executed.Received == 0 {
			continue
		}
		source := r.config.Validators(p.name)
		for seat := range limits.Seats {
			if carries(seat, r.view.Validators.GetLedger()) {
				r.tell(keyOf(source, seat), r.position(p, false))
			}
		}
	}
}

// watch reports whether the leader has been leaving a stream out. The ledger's time must have passed as well as this
// validator's, so that the blame is not put on the leader when links are slow or this validator is behind.
func (r *Relay) watch(p *peer, now time.Time) (censored bool) {
	in := &p.in
	if !in.holding() || in.early() {
		in.awaited = progress{}
		return false
	}
	if now.Sub(in.proposedAt) >= reproposeAfter {
		in.proposed = progress{}
	}
	if in.received().covers(in.awaited) {
		in.awaited, in.awaitedAt = in.held(), now
	}
	due := in.awaitedAt.Add(censoredAfter)
	if now.Before(due) || r.view.TimeMs < due.UnixMilli() || r.seat == r.leader {
		return false
	}
	r.config.Log.Warn("the leader is leaving out a stream", "leader", r.leader, "source", p.name)
	in.awaited, in.awaitedAt = in.held(), now
	r.forward(p)
	return true
}

// Take returns the deliveries for the next block, which encode to at most a budget of bytes.
func (r *Relay) Take(budget int) []*wire.Delivery {
	const framing = 8
	r.mu.Lock()
	defer r.mu.Unlock()
	var deliveries []*wire.Delivery
	for _, p := range r.order {
		delivery, end := p.in.delivery(p.in.proposed, budget*3/4)
		if delivery == nil {
			continue
		}
		if size := proto.Size(delivery) + framing; size <= budget {
			budget -= size
			deliveries = append(deliveries, delivery)
			p.in.proposed, p.in.proposedAt = end, time.Now()
		}
	}
	if len(r.order) > 1 {
		r.order = append(r.order[1:], r.order[0])
	}
	return deliveries
}

// Pending reports whether Take has something to return.
func (r *Relay) Pending() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pending()
}

func (r *Relay) pending() bool {
	return slices.ContainsFunc(r.order, func(p *peer) bool { return p.in.unproposed() })
}

// Reoffer makes Take return again whatever has not been executed, after a proposal was lost.
func (r *Relay) Reoffer() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.order {
		p.in.proposed = progress{}
	}
}
