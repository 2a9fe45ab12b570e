package blockpath

import (
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
)

// roll is how a validator makes sure that it has executed every proposal, handover and batch that was certified by some moment,
// whatever its clock says and however late its messages come. Any quorum includes an honest signer of such a block. So it asks
// how many they have executed, with a number that no earlier answer can have, and waits until it has as many as a quorum.
//
// A batch that another ledger has certified will be acknowledged in a block of this one, however long that takes. So the seats of
// each peer are asked in the same way how many batches they have sealed for this ledger.
type roll struct {
	number                          uint64
	calledAt, askedAt, peersAskedAt time.Time
	// changes has each seat's first answer.
	changes map[int]uint64
	// sent has the first answer of each validator of another ledger.
	sent map[peerSeat]uint64
}

type peerSeat struct {
	ledger string
	key    mesh.Key
}

const rollAgainAfter = 5 * retryEvery

// CallRoll begins anew, with a random number that is not zero.
func (m *Machine) CallRoll(now time.Time, number uint64) {
	m.now, m.roll = now, roll{number: number, calledAt: now, changes: map[int]uint64{}, sent: map[peerSeat]uint64{}}
}

// Level reports whether this validator has executed every proposal, handover and batch that had a certificate when the roll was
// last called. Until then, it asks the seats again.
func (m *Machine) Level(now time.Time) bool {
	m.now = now
	passed := 0
	for seat := range m.view.Validators.Seats() {
		if changes, answered := m.roll.changes[seat]; seat == m.seat && m.pastLog() || answered && changes <= m.view.Changes() {
			passed++
		}
	}
	if passed < m.view.Validators.Quorum() && m.now.Sub(m.roll.askedAt) >= rollAgainAfter {
		m.roll.askedAt = m.now
		m.send(m.otherSeats(), mesh.Shares, &nodepb.Notice{RollCall: m.roll.number})
	}
	return passed >= m.view.Validators.Quorum()
}

// Unread names the peers that may have certified a batch before the roll was last called which this validator has yet to consume,
// and asks those again. An expelled ledger is left out, since it may be gone for good, or lying.
func (m *Machine) Unread(now time.Time) (ledgers []string) {
	m.now = now
	r := &m.roll
	var silent []mesh.Key
	for _, name := range slices.Sorted(maps.Keys(m.view.Peers)) {
		peer := m.view.Peers[name]
		var unheard []mesh.Key
		passed := 0
		for _, key := range m.others(m.Validators(name).GetValidators()) {
			switch sent, answered := r.sent[peerSeat{name, key}]; {
			case answered && sent <= peer.Received, !answered && m.Unregistered != nil && m.Unregistered(name, key, r.calledAt):
				passed++
			case !answered:
				unheard = append(unheard, key)
			}
		}
		if passed < m.Validators(name).Quorum() && !peer.Expelled {
			ledgers, silent = append(ledgers, name), append(silent, unheard...)
		}
	}
	if m.now.Sub(r.peersAskedAt) >= rollAgainAfter {
		r.peersAskedAt = m.now
		m.send(silent, mesh.Relay, &relaypb.Message{Body: &relaypb.Message_Roll{Roll: &relaypb.Roll{Call: r.number}}})
	}
	return ledgers
}

// pastLog reports whether this validator has executed every block that it may have signed before it started.
func (m *Machine) pastLog() bool { return m.unreached() == m.view.Height+1 }

func (m *Machine) takeRoll(from mesh.Key, notice *nodepb.Notice) {
	if number := notice.GetRollCall(); number != 0 && m.pastLog() {
		m.send([]mesh.Key{from}, mesh.Shares, &nodepb.Notice{RollAnswer: number, Changes: m.view.Changes()})
	}
	if r := &m.roll; r.number != 0 && notice.GetRollAnswer() == r.number {
		seat := m.view.Validators.Seat(from[:])
		if _, answered := r.changes[seat]; seat >= 0 && !answered {
			r.changes[seat] = notice.GetChanges()
		}
	}
}

// takePeersRoll hears from a validator of a registered ledger. It gives no count while probes may follow, since each of those
// will be acknowledged too.
func (m *Machine) takePeersRoll(from mesh.Peer, heard *relaypb.Roll) {
	if number := heard.GetCall(); number != 0 && m.pastLog() && !m.view.Doubting {
		answer := &relaypb.Roll{Answer: number, Sent: m.view.Peers[from.Ledger].Sent}
		m.send([]mesh.Key{from.Key}, mesh.Relay, &relaypb.Message{Body: &relaypb.Message_Roll{Roll: answer}})
	}
	r, seat := &m.roll, peerSeat{from.Ledger, from.Key}
	if _, answered := r.sent[seat]; r.number != 0 && heard.GetAnswer() == r.number && !answered {
		r.sent[seat] = heard.GetSent()
	}
}
