package blockpath

import (
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// roll is how a validator makes sure that it has executed every proposal, handover and batch that was certified by some moment,
// whatever its clock says and however late its messages come. Any five seats include an honest signer of such a block. So it asks
// how many they have executed, with a number that no earlier answer can have, and waits until it has as many as five.
type roll struct {
	number  uint64
	askedAt time.Time
	// changes has each seat's first answer.
	changes map[int]uint64
}

const rollAgainAfter = 5 * retryEvery

// CallRoll begins anew, with a random number that is not zero.
func (m *Machine) CallRoll(number uint64) { m.roll = roll{number: number, changes: map[int]uint64{}} }

// Level reports whether this validator has executed every proposal, handover and batch that had a certificate when the roll was
// last called. Until then, it asks the seats again.
func (m *Machine) Level(now time.Time) bool {
	m.now = now
	passed := 0
	for seat := range limits.Seats {
		if changes, answered := m.roll.changes[seat]; seat == m.seat && m.pastLog() || answered && changes <= m.view.Changes() {
			passed++
		}
	}
	if passed < limits.Quorum && m.now.Sub(m.roll.askedAt) >= rollAgainAfter {
		m.roll.askedAt = m.now
		m.send(m.otherSeats(), mesh.Shares, &nodepb.Notice{RollCall: m.roll.number})
	}
	return passed >= limits.Quorum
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
