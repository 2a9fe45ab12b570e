package blockpath

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// progress is a point in a stream, and in its source's epochs.
type progress struct{ sequence, epoch uint64 }

func (p progress) covers(other progress) bool {
	return p.sequence >= other.sequence && p.epoch >= other.epoch
}

// outbox is one outgoing stream, and what the destination's validators have said about it.
type outbox struct {
	acknowledged uint64
	batches      []ledger.Batch // all those after it
	// awaited is how far the stream was certified when this validator began to wait for it to arrive, and offerAt is
	// when the wait is overdue. It is zero while nothing is awaited.
	awaited progress
	offerAt time.Time
	// neglectedAt is when the destination's leader last lacked something overdue.
	neglectedAt time.Time
	bypass      bypass

	// seats are those of the destination, as this validator last knew its set.
	destination *wire.ValidatorSet
	seats       []seat
	leader      int // -1 until enough seats have named one
	polled      time.Time
	// askedWhoLeads is when some seats were last asked that for the shortcut, and asks counts those that were asked in turn.
	askedWhoLeads time.Time
	asks          int
	// turn counts the offers of what is awaited, rounds all offers, and unanswered those since the last answer.
	turn, rounds int
	unanswered   int
	// askAt is when the next seat is asked what it has seen of this ledger, and asked counts those questions.
	askAt time.Time
	asked int
}

// seat is one validator of the destination.
type seat struct {
	key    mesh.Key
	pushed uint64
	resent time.Time
	// resentIn is the latest epoch of this ledger in which it was sent batches again without the usual wait.
	resentIn uint64
	// It was last sent an offer at offeredAt, and last said anything at spokeAt.
	offeredAt, spokeAt time.Time

	heard    bool
	received progress
	// informed says that it has shown all that it can of this ledger's history, and replayed all that its own log has of it.
	informed, replayed bool
	// backs is the leader that it names, if that is news.
	backs   int
	backing bool
}

// advance drops what the destination has acknowledged, and returns its size.
func (o *outbox) advance(executed *ledger.Peer) (bytes int) {
	o.acknowledged = executed.Acknowledged
	done := 0
	for done < len(o.batches) && o.batches[done].Sequence <= o.acknowledged {
		done, bytes = done+1, bytes+len(o.batches[done].Bytes)
	}
	clear(o.batches[:done])
	o.batches = o.batches[done:]
	return bytes
}

// follow forgets what was known of a seat when it has changed hands or gone. A newcomer does not inherit the lead.
func (o *outbox) follow(destination *wire.ValidatorSet) {
	if destination == o.destination {
		return
	}
	seats := make([]seat, destination.Seats())
	for n := range seats {
		seats[n].key = keyOf(destination, n)
		if n < len(o.seats) && o.seats[n].key == seats[n].key {
			seats[n] = o.seats[n]
		}
	}
	if o.leader >= 0 && keyOf(destination, o.leader) != keyOf(o.destination, o.leader) {
		o.leader = -1
	}
	o.destination, o.seats = destination, seats
}

func (o *outbox) seat(destination *wire.ValidatorSet, n int) *seat {
	o.follow(destination)
	return &o.seats[n]
}

// arrived reports whether an honest seat has executed the stream up to a point. Seats are asked even when there is an
// acknowledgement, until some have answered.
func (o *outbox) arrived(point progress) bool {
	count := 0
	for _, s := range o.seats {
		if s.heard && (progress{max(s.received.sequence, o.acknowledged), s.received.epoch}).covers(point) {
			count++
		}
	}
	return point == progress{} || count >= o.destination.Witnesses()
}

// informed reports whether an honest seat has shown all that it can of this ledger's history.
func (o *outbox) informed() bool {
	seats := 0
	for n := range o.seats {
		if o.seats[n].informed {
			seats++
		}
	}
	return seats > 0 && seats >= o.destination.Witnesses()
}

// back counts a seat's word on who leads, and reports whether that has changed the leader.
func (o *outbox) back(from *seat, leader int) bool {
	from.backs, from.backing = leader, leader != o.leader
	count := 0
	for _, s := range o.seats {
		if s.backing && s.backs == leader {
			count++
		}
	}
	if count < o.destination.Witnesses() {
		return false
	}
	o.leader = leader
	for n := range o.seats {
		o.seats[n].backing = false
	}
	return true
}

// between returns the batches after one sequence number, up to and including another.
func (o *outbox) between(after, through uint64) []ledger.Batch {
	if after >= through {
		return nil
	}
	return o.batches[after-o.acknowledged : through-o.acknowledged]
}

// certified is this ledger's newest certified block. Its leaves cover the whole backlog of every stream.
type certified struct {
	*ledger.Result
	certificate *wire.Certificate
}

func (c *certified) head(destination string) progress {
	if c == nil {
		return progress{}
	}
	if peer := c.View.Peers[destination]; peer != nil {
		return progress{peer.Sent, c.Header.GetEpoch()}
	}
	return progress{}
}

// delivery returns what a seat should be sent next, or nil, and marks it as pushed.
func (c *certified) delivery(destination string, o *outbox, to *seat) *wire.Delivery {
	head := c.head(destination)
	d := &wire.Delivery{}
	if to.heard && to.received.epoch < c.View.CutEpoch { // Its ledger has yet to accept the cut.
		return nil
	}
	if to.heard && to.received.epoch < head.epoch {
		d.Handovers = c.View.Handovers[to.received.epoch:head.epoch]
	}
	if len(d.Handovers) > deliveryHandovers {
		d.Handovers = d.Handovers[:deliveryHandovers]
		return d
	}
	batches := o.between(max(to.pushed, o.acknowledged), head.sequence)
	if len(batches) == 0 {
		if len(d.Handovers) == 0 {
			return nil
		}
		return d
	}
	d.Certificate, d.Head, d.First = c.certificate, c.proof(destination), batches[0].Sequence
	size := 0
	for _, batch := range batches {
		if size >= pushBytes {
			d.Later = append(d.Later, batch.Digest[:])
			continue
		}
		size += len(batch.Bytes)
		d.Batches, to.pushed = append(d.Batches, batch.Bytes), batch.Sequence
	}
	return d
}

func (c *certified) proof(destination string) *wire.Proof {
	for n, leaf := range slices.Backward(c.Leaves) {
		if leaf.GetStreamHead().GetDestination() == destination {
			return c.Proof(n)
		}
	}
	panic("a block has no head for the stream to " + destination)
}
