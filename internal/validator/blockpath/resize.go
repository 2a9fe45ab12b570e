package blockpath

import (
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// A change of size waits for a block with readings of a quorum of the next set. The readings that a leader chooses for the time
// are too few for that, so each seat that stays shows one to everyone, as a newcomer does. Whoever holds a quorum of those is
// owed a block by the leader.
const (
	// A seat shows a reading every showEvery, and it counts for shownFor, since its seat may have died.
	showEvery = time.Second
	shownFor  = 3 * showEvery
	// linkedAfter is how long a newcomer may take to link to the other ledgers.
	linkedAfter = showEvery / 2
)

// resize is the readings of the seats that stay, while a change of size is waiting.
type resize struct {
	// from is the view's ResizingFrom for which they were heard.
	from    uint64
	bySeat  [limits.MostSeats]heard
	shownAt time.Time
	// quorum is those for the next block. It is nil while they and the newcomer's are too few.
	quorum []*wire.Reading
}

// awaitsSeats reports whether a change of size waits for nothing but the readings of the seats that stay.
func (r *rotation) awaitsSeats() bool {
	rotation := r.view.Rotation
	return rotation.Resizes() && !r.view.RotationHeld && (rotation.Newcomer == nil || r.newcomer != nil)
}

// showsReadiness reports whether this seat should now show the others a reading.
func (r *rotation) showsReadiness() bool {
	z := &r.resize
	if r.awaitsSeats() && r.seat >= 0 && r.caughtUp && r.due(z.shownAt.Add(showEvery)) {
		z.shownAt = r.now
		r.after(showEvery)
		return true
	}
	return false
}

// hearReadiness checks a seat's reading, unless it has lately checked another.
func (r *rotation) hearReadiness(seat int, from mesh.Peer, reading *wire.Reading) {
	h := &r.resize.bySeat[seat]
	if !r.view.Rotation.Resizes() || reading.GetHeight() < r.view.ResizingFrom || r.now.Sub(h.at) < showEvery/2 {
		return
	}
	h.at = r.now
	var genuine bool
	began := r.view.ResizingFrom
	r.bill(budget.Signature)
	r.start(func() { genuine = r.Verifier.Signatures([]identity.Claim{r.claimOf(reading)})[0] }, func() {
		if !genuine {
			r.shun(from, errFalseReading)
		} else if began == r.view.ResizingFrom {
			h.Reading, h.from = reading, from
			r.followRotation()
		}
	})
}

// followResize finds the readings that would end the epoch.
func (r *rotation) followResize() {
	z := &r.resize
	if z.from != r.view.ResizingFrom {
		*z = resize{from: r.view.ResizingFrom}
	}
	z.quorum = nil
	if !r.awaitsSeats() {
		return
	}
	next := r.view.Validators.After(r.view.Rotation)
	// The first seat is about to lead, and its batches would be lost if it had no links.
	if r.now.Sub(r.handedOverAt) < linkedAfter && r.view.Previous.Seat(next.Validators[0].NodeKey) < 0 {
		return
	}
	var ready []*wire.Reading
	for _, h := range z.bySeat {
		if h.Reading != nil && r.now.Sub(h.at) < shownFor && next.Seat(h.from.Key[:]) >= 0 {
			ready = append(ready, h.Reading)
		}
	}
	if r.newcomer != nil {
		ready = append(ready, r.newcomer)
	}
	if len(ready) >= next.Quorum() {
		z.quorum = ready
	}
}

// reseat moves what is known of each validator to its seat in a set of another size.
func (m *Machine) reseat(before, after *wire.ValidatorSet) {
	order.Reseat(m.clock.heard[:], before, after)
	order.Reseat(m.clock.late[:], before, after)
	order.Reseat(m.clock.proposed[:], before, after)
	order.Reseat(m.judge.heardAt[:], before, after)
	order.Reseat(m.fitness.handicaps[:], before, after)
	order.Reseat(m.pace.stretches[:], before, after)
	order.Reseat(m.pace.silentAt[:], before, after)
	order.Reseat(m.pace.away[:], before, after)
}

// announceResize shows a peer the latest handovers at once, if the size has just changed. The seat that led may have gone to
// the last validator. Its number would then be no news, and the peer would go on sending to the leaver until that was overdue.
func (c *carrier) announceResize(p *peer) {
	view := c.tip.View
	if !c.leads() || view.Previous.Seats() == view.Validators.Seats() {
		return
	}
	delivery := &wire.Delivery{Handovers: view.Handovers[max(len(view.Handovers)-deliveryHandovers, 0):]}
	to := c.others(c.Validators(p.name).GetValidators())
	c.send(to, mesh.Relay, &relaypb.Message{Body: &relaypb.Message_Delivery{Delivery: delivery}})
}

// withReadiness adds to a block's readings those that a rotation waits for. The ledger takes the last of a seat's readings for
// the time, so the block's own, which are fresh, come last.
func (r *rotation) withReadiness(readings []*wire.Reading) []*wire.Reading {
	if r.resize.from == 0 && r.newcomer != nil {
		return append(readings, r.newcomer)
	}
	return slices.Concat(r.resize.quorum, readings)
}
