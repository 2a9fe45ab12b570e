package relay

import (
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// Certified sends what a block's certificate covers. The block has been shown to Executed. Heights may be skipped.
func (r *Relay) Certified(result *ledger.Result, certificate *wire.Certificate) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, epoch := r.certified, result.Header.GetEpoch()
	if result.View.Height > r.view.Height || last != nil && last.View.Height >= result.View.Height ||
		uint64(len(result.View.Handovers)) < epoch {
		return
	}
	r.certified = &certified{result, certificate}
	for _, p := range r.order {
		if last != nil && last.Header.GetEpoch() < epoch {
			// A destination drops what it holds under the old keys.
			for n := range p.out.seats {
				p.out.seats[n].pushed = 0
			}
		}
		if p.out.heads[0] != r.certified.head(p.name) {
			r.rouse()
		}
		r.carry(p)
	}
}

// carry is the fast path. Until the destination's leader is known, it goes to every seat.
func (r *Relay) carry(p *peer) {
	if r.seat < 0 || r.certified == nil || !carries(r.seat, p.name) || len(p.out.batches) == 0 {
		return
	}
	destination := r.config.Validators(p.name)
	for n := range limits.Seats {
		if p.out.leader == n || p.out.leader < 0 {
			r.push(p, p.out.seat(destination, n))
		}
	}
}

func (r *Relay) push(p *peer, to *seat) {
	if delivery := r.certified.delivery(p.name, &p.out, to); delivery != nil {
		r.send(to.key, &relaypb.Message{Body: &relaypb.Message_Delivery{Delivery: delivery}})
	}
}

// offer is one tick of the slow path. It reports whether more ticks are needed.
func (r *Relay) offer(p *peer) bool {
	if r.seat < 0 || r.certified == nil {
		return false
	}
	o := &p.out
	copy(o.heads[1:], o.heads[:])
	o.heads[0] = r.certified.head(p.name)
	if !o.arrived(o.heads[o.patience]) {
		o.unanswered++
		if o.unanswered <= limits.Seats || o.unanswered%silentEvery == 0 {
			o.turn++
			r.ask(p, (r.seat+o.turn)%limits.Seats)
		}
	}
	return !o.arrived(o.heads[0])
}

func (r *Relay) ask(p *peer, seat int) {
	position, overdue := r.position(p, false), p.out.heads[p.out.patience]
	position.Offer = &relaypb.Progress{Sequence: overdue.sequence, Epoch: overdue.epoch}
	r.tell(keyOf(r.config.Validators(p.name), seat), position)
}

func (r *Relay) tell(to mesh.Key, position *relaypb.Position) {
	r.send(to, &relaypb.Message{Body: &relaypb.Message_Position{Position: position}})
}

// hear takes the position of one of a peer's validators.
func (r *Relay) hear(from mesh.Peer, p *peer, position *relaypb.Position, shunned bool) {
	if !shunned && r.checkRollback(from, position.GetLatest()) {
		return
	}
	r.step(func(now time.Time) bool {
		destination := r.config.Validators(p.name)
		n := destination.Seat(from.Key[:])
		if n < 0 || r.seat < 0 || position.GetLeader() >= limits.Seats {
			return false
		}
		if offer := position.GetOffer(); offer != nil {
			lacks := !p.in.held().covers(progress{offer.GetSequence(), offer.GetEpoch()})
			r.tell(from.Key, r.position(p, lacks && !p.in.holding()))
		}

		s := p.out.seat(destination, n)
		s.heard, s.received = true, progress{position.GetReceived().GetSequence(), position.GetReceived().GetEpoch()}
		p.out.unanswered = 0
		if position.WantsAfter != nil {
			r.serve(p, s, position.GetWantsAfter(), now)
		}
		if p.out.back(s, int(position.GetLeader())) {
			r.carry(p)
		} else if s.backing && carries(r.seat, p.name) && len(p.out.batches) > 0 && now.Sub(p.out.polled) >= pollEvery {
			p.out.polled = now
			for n := range limits.Seats {
				r.ask(p, n)
			}
		}
		return false
	})
}

// serve sends a seat what it has asked for. A seat that is behind the acknowledgements will get it from its own ledger.
func (r *Relay) serve(p *peer, to *seat, after uint64, now time.Time) {
	if r.certified == nil || after < p.out.acknowledged {
		return
	}
	if after < to.pushed || to.received.epoch < r.certified.Header.GetEpoch() {
		if now.Sub(to.resent) < resendEvery {
			return
		}
		to.resent = now
	}
	to.pushed = min(after, r.certified.head(p.name).sequence)
	r.push(p, to)
}
