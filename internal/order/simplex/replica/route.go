package replica

import (
	"fmt"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// A vote is signed, so its route cannot affect safety. It usually goes to the leader alone, who sends everyone the
// certificate. That takes a third of the messages that sending every vote to everyone takes, and two more delays.
//
// A validator that has waited for half its timeout nudges the others, and they then send it their votes directly. So a
// leader that keeps certificates to itself is bypassed, and one late validator does not make everyone talk to everyone.
const copyFor = time.Second

// standing is what every message says of its sender. Everyone is told when it changes.
type standing struct {
	wish       uint64
	abstaining bool
	syncMs     uint32
}

func (r *Replica) standing() standing {
	return standing{r.wish, !r.maySign(r.slot()), r.reportedSyncMs()}
}

func (r *Replica) far() bool {
	return r.roundTrip() >= order.FarTrip
}

// route sends this replica's votes to those who count them. Everyone counts skips, since the leader is then in doubt.
func (r *Replica) route(m *simplexpb.Message) {
	switch {
	case m.Skip == nil && r.quiet():
		r.routeQuietly(m)
	case m.Skip != nil || r.far():
		r.broadcast(m)
	default:
		r.sendTo(m, 0, r.countsVotes)
	}
}

// countsVotes reports whether a seat leads, or has lately nudged.
func (r *Replica) countsVotes(seat int) bool {
	return seat == r.Leader() || r.now < r.peers[seat].copyUntil
}

// sendTo sends a message to some of the other seats, at once or within a time.
func (r *Replica) sendTo(m *simplexpb.Message, within time.Duration, includes func(seat int) bool) {
	var encoded []byte
	for seat, key := range r.keys {
		if seat == r.seat || !includes(seat) {
			continue
		}
		if encoded == nil {
			encoded = r.encode(m)
		}
		r.host.SendWithin(key, encoded, within)
	}
}

// spread has the leader send out the certificates that did not go with a proposal, and will not go with the next. It comes before
// the leader's own sync, so that everyone syncs at the same time.
func (r *Replica) spread() {
	if r.hasUnspread() && !r.lulled() {
		m := r.unspread()
		m.Finalize, r.unsentFinalize = r.unsentFinalize, nil
		r.broadcast(m)
	}
}

func (r *Replica) hasUnspread() bool {
	return r.Leader() == r.seat && (r.notarized.slot > r.spreadNotarized || r.finalized.slot > r.spreadFinalized)
}

// unspread returns the certificates that the leader has yet to send to everyone, and takes them as sent.
func (r *Replica) unspread() *simplexpb.Message {
	m := new(simplexpb.Message)
	if r.notarized.slot > max(r.spreadNotarized, r.finalized.slot) {
		m.Notarized = r.notarized.proof
	}
	if r.finalized.slot > r.spreadFinalized {
		m.Finalized = r.finalized.proof
	}
	r.spreadNotarized, r.spreadFinalized = r.notarized.slot, r.finalized.slot
	return m
}

func (r *Replica) send(to order.NodeKey, m *simplexpb.Message) {
	encoded := r.encode(m)
	r.spent += budget.Sent(len(encoded))
	r.host.Send(to, encoded)
}

func (r *Replica) broadcast(m *simplexpb.Message) {
	encoded := r.encode(m)
	for seat, key := range r.keys {
		if seat != r.seat {
			r.host.Send(key, encoded)
		}
	}
	r.announced = r.standing()
}

func (r *Replica) encode(m *simplexpb.Message) []byte {
	own := r.standing()
	m.Version, m.Epoch, m.Wish, m.Abstaining, m.SyncMs = limits.OrderVersion, r.number, own.wish, own.abstaining, own.syncMs
	encoded, err := m.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("simplex: encoding a message: %v", err))
	}
	return encoded
}
