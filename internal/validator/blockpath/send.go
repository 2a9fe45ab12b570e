package blockpath

import (
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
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

// peer is the two streams between this ledger and another.
type peer struct {
	name      string
	in        inbox
	arrivals  []*arrival
	shortcuts []*shortcut
	// spoiledUntil is when it may use shortcuts again.
	spoiledUntil time.Time
	// checkedAt is the height at which a check of its batches was last free of charge.
	checkedAt uint64
	// urgentSince is when the first delivery that a tree waits for came, since the last proposal. It is zero if none has.
	urgentSince time.Time
	// usualBytes is a moving average of the size of its batches in this validator's proposals.
	usualBytes int
	// compared is the digest of the last header of this ledger that it has shown, and that the archive did not contradict.
	compared   identity.Digest
	comparedAt time.Time
	out        outbox
}

func (m *Machine) peer(name string) *peer {
	if i := slices.IndexFunc(m.peers, func(p *peer) bool { return p.name == name }); i >= 0 {
		return m.peers[i]
	}
	return nil
}

func (m *Machine) adoptStreams(batches []ledger.Batch) {
	if len(m.peers) < len(m.view.Peers) {
		for _, name := range slices.Sorted(maps.Keys(m.view.Peers)) {
			if m.peer(name) == nil {
				m.peers = append(m.peers, &peer{name: name, out: outbox{leader: -1}})
			}
		}
	}
	for _, batch := range batches {
		p := m.peer(batch.Destination)
		p.out.batches = append(p.out.batches, batch)
	}
	for _, p := range m.peers {
		// A backlog that is being worked through is not overdue, at either end. The slow path would only send it again.
		acknowledged, held := p.out.advance(m.view.Peers[p.name]), p.in.bytes
		if p.in.advance(m.view.Peers[p.name]); !p.in.wait.Since.IsZero() {
			p.in.wait.Excuse(m.now, pool.Grace(held-p.in.bytes))
		}
		if acknowledged > 0 && m.Current() {
			p.out.noteAcknowledgement(m.now)
		}
		if o := &p.out; !o.offerAt.IsZero() && acknowledged > 0 {
			o.offerAt = o.offerAt.Add(max(min(pool.Grace(acknowledged), m.now.Add(m.offerAfter(p)).Sub(o.offerAt)), 0))
		}
	}
}

// carryFrom sends what a new certificate covers.
func (m *Machine) carryFrom(tip *certified) {
	last, epoch := m.tip, tip.Header.GetEpoch()
	if uint64(len(tip.View.Handovers)) < epoch {
		return
	}
	m.tip = tip
	for _, p := range m.peers {
		if last != nil && last.Header.GetEpoch() < epoch {
			// A destination drops what it holds under the old keys.
			for n := range p.out.seats {
				p.out.seats[n].pushed = 0
			}
			m.announceResize(p)
		}
		m.carry(p)
	}
}

// carries reports whether this validator pushes a stream's batches unasked.
func (m *Machine) carries(p *peer) bool {
	standsIn := m.seat >= 0 && mayCarry(m.view.Validators, m.leader, m.seat)
	return m.leads() || standsIn && m.now.Sub(p.out.neglectedAt) < standInFor
}

// mayCarry reports whether a seat is the leader's, or one of the f after it.
func mayCarry(set *wire.ValidatorSet, leader, seat int) bool {
	return (seat-leader+set.Seats())%set.Seats() <= set.Faulty()
}

// carry is the fast path. Until the destination's leader is known, it goes to every seat.
func (m *Machine) carry(p *peer) {
	if m.tip == nil || !m.carries(p) || len(p.out.batches) == 0 {
		return
	}
	destination := m.Validators(p.name)
	p.out.follow(destination)
	for n := range destination.Seats() {
		if p.out.leader == n || p.out.leader < 0 {
			m.push(p, p.out.seat(destination, n))
		}
	}
}

func (m *Machine) push(p *peer, to *seat) {
	if message := m.tip.message(p, to); message != nil {
		m.send([]mesh.Key{to.key}, mesh.Relay, message)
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
func (m *Machine) offerAfter(p *peer) time.Duration {
	return min(time.Duration(p.in.executed.RoundTripMs+limits.TickMs)*time.Millisecond+m.patience(), offerWithin)
}

// watchStream is the slow path.
func (m *Machine) watchStream(p *peer) {
	o := &p.out
	if m.seat < 0 {
		return
	}
	if m.askAboutRollback(p); m.tip == nil {
		return
	}
	m.watchBypass(p)
	if o.offerAt.IsZero() || o.arrived(o.awaited) {
		if o.awaited, o.offerAt = m.tip.head(p.name), (time.Time{}); o.arrived(o.awaited) {
			return
		}
		o.offerAt, o.turn = m.now.Add(m.offerAfter(p)), 0
	}
	if !m.due(o.offerAt) {
		return
	}
	// f + 1 answers are needed even for a batch that has arrived, if it is one that nobody acknowledges.
	if o.turn == 0 && o.leader >= 0 {
		m.offer(p, o.leader)
	}
	o.turn++
	o.rounds++
	m.offer(p, m.seat+o.rounds)
	if o.unanswered++; o.unanswered <= len(o.seats) {
		o.offerAt = m.after(retryEvery)
	} else {
		o.offerAt = m.after(silentEvery)
	}
}

// offer goes round the destination's seats, if it has fewer than that.
func (m *Machine) offer(p *peer, seat int) {
	destination := m.Validators(p.name)
	position := m.position(p, false)
	position.Offer = &relaypb.Progress{Sequence: p.out.awaited.sequence, Epoch: p.out.awaited.epoch}
	to := p.out.seat(destination, seat%destination.Seats())
	to.offeredAt = m.now
	m.tell(to.key, position)
}

func (m *Machine) tell(to mesh.Key, position *relaypb.Position) {
	m.send([]mesh.Key{to}, mesh.Relay, &relaypb.Message{Body: &relaypb.Message_Position{Position: position}})
}

// takePosition hears where one of a peer's validators stands.
func (m *Machine) takePosition(from mesh.Peer, p *peer, position *relaypb.Position) {
	destination := m.Validators(p.name)
	n := destination.Seat(from.Key[:])
	if n < 0 || m.seat < 0 || position.GetLeader() >= uint32(destination.Seats()) {
		return
	}
	if offer := position.GetOffer(); offer != nil {
		lacks := !p.in.held().covers(progress{offer.GetSequence(), offer.GetEpoch()})
		answer := m.position(p, lacks && !p.in.holding())
		answer.Handover = m.HandoverOf(p.name, position.GetEpoch())
		m.tell(from.Key, answer)
	}
	o := &p.out
	s := o.seat(destination, n)
	s.heard, s.received = true, progress{position.GetReceived().GetSequence(), position.GetReceived().GetEpoch()}
	// A seat that knows of a later epoch is asked until it shows the handover, or this validator gets there.
	if s.received.epoch <= m.view.Validators.GetEpoch() {
		s.informed = s.informed || position.GetCurrent()
		s.replayed = s.replayed || s.informed || position.GetReplayed()
	}
	o.unanswered = 0
	if position.WantsAfter != nil {
		if n == o.leader && n == int(position.GetLeader()) && position.GetWantsAfter() < o.awaited.sequence {
			o.neglectedAt = m.now
		}
		m.serve(p, s, position.GetWantsAfter())
	}
	if o.back(s, int(position.GetLeader())) {
		m.carry(p)
	} else if s.backing && m.carries(p) && len(o.batches) > 0 && m.now.Sub(o.polled) >= pollEvery {
		o.polled = m.now
		for n := range destination.Seats() {
			m.offer(p, n)
		}
	}
}

// serve sends a seat what it has asked for. A seat that is behind the acknowledgements will get it from its own ledger.
func (m *Machine) serve(p *peer, to *seat, after uint64) {
	if m.tip == nil || after < p.out.acknowledged {
		return
	}
	if after < to.pushed || to.received.epoch < m.tip.Header.GetEpoch() {
		if epoch := m.tip.Header.GetEpoch(); m.now.Sub(to.resent) < retryEvery {
			if to.resentIn >= epoch {
				return
			}
			to.resentIn = epoch // The last answer may have had the handover, at which a destination drops what it holds.
		}
		to.resent = m.now
	}
	to.pushed = min(after, m.tip.head(p.name).sequence)
	m.push(p, to)
}
