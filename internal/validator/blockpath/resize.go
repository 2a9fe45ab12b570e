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
func (m *Machine) awaitsSeats() bool {
	rotation := m.view.Rotation
	return rotation.Resizes() && !m.view.RotationHeld && (rotation.Newcomer == nil || m.rotation.newcomer != nil)
}

func (m *Machine) showReadiness() {
	r := &m.rotation.resize
	if m.awaitsSeats() && m.seat >= 0 && m.caughtUp && m.due(r.shownAt.Add(showEvery)) {
		r.shownAt = m.now
		m.after(showEvery)
		m.report(m.otherSeats(), false)
	}
}

// hearReadiness checks a seat's reading, unless it has lately checked another.
func (m *Machine) hearReadiness(seat int, from mesh.Peer, reading *wire.Reading) {
	h := &m.rotation.resize.bySeat[seat]
	if !m.view.Rotation.Resizes() || reading.GetHeight() < m.view.ResizingFrom || m.now.Sub(h.at) < showEvery/2 {
		return
	}
	h.at = m.now
	var genuine bool
	began := m.view.ResizingFrom
	m.bill(budget.Signature)
	m.start(func() { genuine = m.Verifier.Signatures([]identity.Claim{m.claimOf(reading)})[0] }, func() {
		if !genuine {
			m.shun(from, errFalseReading)
		} else if began == m.view.ResizingFrom {
			h.Reading, h.from = reading, from
			m.followRotation()
		}
	})
}

// followResize finds the readings that would end the epoch.
func (m *Machine) followResize() {
	r := &m.rotation.resize
	if r.from != m.view.ResizingFrom {
		*r = resize{from: m.view.ResizingFrom}
	}
	r.quorum = nil
	if !m.awaitsSeats() {
		return
	}
	next := m.view.Validators.After(m.view.Rotation)
	// The first seat is about to lead, and its batches would be lost if it had no links.
	if m.now.Sub(m.rotation.handedOverAt) < linkedAfter && m.view.Previous.Seat(next.Validators[0].NodeKey) < 0 {
		return
	}
	var ready []*wire.Reading
	for _, h := range r.bySeat {
		if h.Reading != nil && m.now.Sub(h.at) < shownFor && next.Seat(h.from.Key[:]) >= 0 {
			ready = append(ready, h.Reading)
		}
	}
	if m.rotation.newcomer != nil {
		ready = append(ready, m.rotation.newcomer)
	}
	if len(ready) >= next.Quorum() {
		r.quorum = ready
	}
}

// reseat moves what is known of each validator to its seat in a set of another size.
func (m *Machine) reseat(before, after *wire.ValidatorSet) {
	order.Reseat(m.clock.heard[:], before, after)
	order.Reseat(m.clock.late[:], before, after)
	order.Reseat(m.clock.proposed[:], before, after)
	order.Reseat(m.pace.stretches[:], before, after)
}

// announceResize shows a peer the latest handovers at once, if the size has just changed. The seat that led may have gone to
// the last validator. Its number would then be no news, and the peer would go on sending to the leaver until that was overdue.
func (m *Machine) announceResize(p *peer) {
	view := m.tip.View
	if !m.leads() || view.Previous.Seats() == view.Validators.Seats() {
		return
	}
	delivery := &wire.Delivery{Handovers: view.Handovers[max(len(view.Handovers)-deliveryHandovers, 0):]}
	to := m.others(m.Validators(p.name).GetValidators())
	m.send(to, mesh.Relay, &relaypb.Message{Body: &relaypb.Message_Delivery{Delivery: delivery}})
}

// withReadiness adds to a block's readings those that a rotation waits for. The ledger takes the last of a seat's readings for
// the time, so the block's own, which are fresh, come last.
func (r *rotation) withReadiness(readings []*wire.Reading) []*wire.Reading {
	if r.resize.from == 0 && r.newcomer != nil {
		return append(readings, r.newcomer)
	}
	return slices.Concat(r.resize.quorum, readings)
}
