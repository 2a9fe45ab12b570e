package blockpath

import (
	"cmp"
	"slices"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/protocol/limits"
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

	found findings
	err   error
	// checks counts the checks of its certificate.
	checks int
}

func (m *Machine) takeRelayed(from mesh.Peer, message *relaypb.Message, size int) {
	source := from.Ledger
	if source == m.name && message.GetDelivery() != nil {
		source = message.GetSource()
	}
	a := &arrival{Delivery: message.GetDelivery(), from: from, at: m.now, size: size, patient: message.GetPatient()}
	p := m.peer(source)
	if p == nil {
		return
	}
	p.out.noteWord(m.now, from.Key)
	switch position := message.GetPosition(); {
	case position != nil:
		m.checkRollback(from, cmp.Or(position.GetHandover(), position.GetLatest()), func() { m.takePosition(from, p, position) })
	case message.GetShare() != nil:
		m.takeShortcut(p, message.GetShare(), a)
	case a.Delivery != nil:
		m.arrive(p, a)
	}
}

func (m *Machine) arrive(p *peer, a *arrival) {
	if m.out.Overheard = append(m.out.Overheard, Overheard{a.from.Ledger, a.Delivery}); p.in.full() {
		return
	}
	if len(a.GetHandovers()) == 0 && a.GetFirst()+uint64(len(a.GetBatches())) <= p.in.held().sequence+1 {
		m.answerCarrier(p, a, false)
		return
	}
	if m.Budget.Hold(a.from.Key, a.size) {
		// Handovers are each checked, where one certificate serves for all the batches of a stream.
		m.bill(budget.Cost(min(len(a.GetHandovers()), deliveryHandovers)) * budget.Certificate)
		if p.arrivals = append(p.arrivals, a); !a.patient && m.leads() {
			p.urgentSince = cmp.Or(p.urgentSince, m.now)
		}
	}
}

// deliverable reports whether a source has given a reason for a block.
func (m *Machine) deliverable(p *peer) bool {
	return p.in.unproposed() || !p.in.early() && m.pressing(p)
}

// pressing reports whether a source's deliveries belong in the next block. Patient ones are left for a while, and let at least
// one block go by, since each costs every validator a pairing unless a later delivery's certificate covers it.
func (m *Machine) pressing(p *peer) bool {
	return slices.ContainsFunc(p.arrivals, func(a *arrival) bool { return !a.patient }) || m.hasWaited(p, 1)
}

// hasWaited reports whether a source's oldest delivery has waited some multiple of the time for which a patient one is left.
// Crowding stretches that only to a tick, because a probe and its answer are both left while their sender counts the silence.
func (m *Machine) hasWaited(p *peer, times int) bool {
	most := max(limits.TickMs*time.Millisecond, 2*m.LeastGap)
	left := min(max(limits.PatienceMs*time.Millisecond, m.longestGap()), most)
	return len(p.arrivals) > 0 && m.due(p.arrivals[0].at.Add(time.Duration(times)*left))
}

// mustCheck reports whether a source's deliveries should be checked now. A leader with cores to spare checks pressing ones as
// they come. Any other leaves them until it is about to propose, when it can check them all in one batch. If it cannot propose,
// it checks them before their carriers would take it to have lost them.
//
// A root takes patient ones with a query, so that a client that has heard an acknowledgement, and then
// asks for the status, is not told that it is still awaited.
func (m *Machine) mustCheck(p *peer, proposing bool) bool {
	return len(p.arrivals) > 0 && (!m.leads() || (proposing || m.spare()) && m.pressing(p) ||
		proposing && m.pool.Asks() || m.hasWaited(p, 2))
}

func (m *Machine) takeArrivals(proposing bool) (streams []*streamCheck) {
	for _, p := range m.peers {
		if in := &p.in; m.mustCheck(p, proposing) {
			streams = append(streams, &streamCheck{
				peer: p, arrivals: p.arrivals, validators: in.validators, format: m.view.Format,
				executed: standing{in.executed.Received, in.executed.Chain}, held: standing{in.held().sequence, in.chain()},
			})
			p.arrivals = nil
		}
	}
	return streams
}

// keepFindings adds what has been checked to the inboxes, whose ledger may have moved on meanwhile.
func (m *Machine) keepFindings(streams []*streamCheck) {
	for _, s := range streams {
		p := s.peer
		for _, a := range s.arrivals {
			m.Budget.Release(a.from.Key, a.size)
			// One check for each block takes the ledger forward. An honest carrier could not pay for that with every short gap.
			if a.err == nil && a.checks > 0 && p.checkedAt < m.view.Height {
				a.checks, p.checkedAt = a.checks-1, m.view.Height
			}
			m.Budget.Charge(a.from.Key, budget.Cost(a.checks)*budget.Certificate)
			// A faulty source can give an honest follower a delivery that conflicts with the leader's.
			if a.err != nil && a.from.Ledger == p.name {
				m.shun(a.from, a.err)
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
				p.in.extend(found.after, found.batches, evidence{a.GetCertificate(), a.GetHead(), a.GetLater()})
			}
			news := p.in.held() != before
			m.answerCarrier(p, a, found.gap || news && len(a.GetLater()) > 0)
		}
	}
}

// answerCarrier tells a carrier if more is wanted, or if it is out of date about who leads or what has been followed.
func (m *Machine) answerCarrier(p *peer, a *arrival, more bool) {
	if a.from.Ledger == p.name && (more || !m.leads() || len(a.GetHandovers()) > 0) {
		m.tell(a.from.Key, m.position(p, more))
	}
}

func (m *Machine) position(p *peer, wants bool) *relaypb.Position {
	received := p.in.received()
	position := &relaypb.Position{
		Received: &relaypb.Progress{Sequence: received.sequence, Epoch: received.epoch},
		Leader:   uint32(m.leader),
		Latest:   p.in.latest(),
		Current:  m.Current(),
		Replayed: m.replayed(),
		Epoch:    m.view.Validators.GetEpoch(),
	}
	if wants {
		position.WantsAfter = new(p.in.held().sequence)
	}
	return position
}

// passOn gives the leader what a follower holds, once. It does so seldom, or else a faulty source could make the follower use
// up its own budget with the leader.
func (m *Machine) passOn(p *peer) {
	in := &p.in
	if m.leads() || !in.unproposed() || !m.due(in.passedAt.Add(retryEvery)) {
		return
	}
	if delivery, end := in.delivery(in.proposed, pushBytes); delivery != nil {
		in.proposed, in.passedAt = end, m.now
		m.after(retryEvery)
		m.send(m.toLeader(), mesh.Relay, &relaypb.Message{Body: &relaypb.Message_Delivery{Delivery: delivery}, Source: p.name})
	}
}

// announceLeader tells all the validators of a source who leads here, since any of them may come to lead there.
func (m *Machine) announceLeader(p *peer) {
	if m.seat >= 0 && p.in.executed.Received > 0 {
		m.send(m.others(m.Validators(p.name).GetValidators()), mesh.Relay,
			&relaypb.Message{Body: &relaypb.Message_Position{Position: m.position(p, false)}})
	}
}

// awaitStream returns the leader's wait for what is held of a stream.
func (m *Machine) awaitStream(in *inbox) *pool.Wait {
	if !in.holding() || in.early() {
		in.wait = pool.Wait{}
	} else if in.wait.Since.IsZero() || in.received().covers(in.awaited) {
		in.awaited, in.wait = in.held(), m.beginWait()
	}
	return &in.wait
}

// takeDeliveries returns the deliveries for the next block. It stops once they fill its room, and they never encode to more than
// a limit.
func (m *Machine) takeDeliveries(limit int) (deliveries []*wire.Delivery, ends map[*peer]progress) {
	const framing = 8
	ends = map[*peer]progress{}
	room := min(m.links.room, limit*3/4)
	first := min(1, len(m.peers))
	for _, p := range m.peers {
		p.usualBytes = p.usualBytes * 7 / 8
	}
	for n, p := range m.peers {
		if room <= 0 || len(deliveries) == limits.Deliveries {
			first = n // Those that have had no turn begin the next block.
			break
		}
		delivery, end := p.in.delivery(p.in.proposed, room)
		if size := delivery.SizeVT() + framing; delivery != nil && size <= limit {
			room, limit = room-size, limit-size
			for _, batch := range delivery.GetBatches() {
				p.usualBytes += len(batch) / 8
			}
			deliveries, ends[p], p.in.proposed = append(deliveries, delivery), end, end
		}
	}
	m.peers = append(m.peers[first:], m.peers[:first]...)
	return deliveries, ends
}
