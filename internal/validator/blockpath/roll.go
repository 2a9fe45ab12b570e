package blockpath

import (
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// roll is how a validator makes sure that it has executed every block that was certified by some moment, whatever its clock says
// and however late its messages come. Any five seats include an honest signer of such a block. So it asks them how far they
// have got, with a number that no earlier answer can have, and waits until it has passed five.
type roll struct {
	number    uint64
	askedAt   time.Time
	unreached [limits.Seats]uint64
}

const rollAgainAfter = 5 * retryEvery

// CallRoll begins anew, with a random number that is not zero.
func (m *Machine) CallRoll(number uint64) { m.roll = roll{number: number} }

// Level reports whether this validator has executed every block that had a certificate when the roll was last called. Until then,
// it asks the seats again.
func (m *Machine) Level(now time.Time) bool {
	m.now = now
	passed := 0
	for seat, unreached := range m.roll.unreached {
		if seat == m.seat || unreached != 0 && unreached <= m.view.Height+1 {
			passed++
		}
	}
	if passed < limits.Quorum && m.now.Sub(m.roll.askedAt) >= rollAgainAfter {
		m.roll.askedAt = m.now
		m.send(m.otherSeats(), mesh.Shares, &nodepb.Notice{RollCall: m.roll.number})
	}
	return passed >= limits.Quorum
}

// takeRoll keeps a seat's first answer, since a busy ledger could stay ahead of its later ones.
func (m *Machine) takeRoll(from mesh.Key, notice *nodepb.Notice) {
	if number := notice.GetRollCall(); number != 0 {
		m.send([]mesh.Key{from}, mesh.Shares, &nodepb.Notice{RollAnswer: number, Unreached: m.unreached()})
	}
	seat, r := m.view.Validators.Seat(from[:]), &m.roll
	if seat >= 0 && r.number != 0 && notice.GetRollAnswer() == r.number && r.unreached[seat] == 0 {
		r.unreached[seat] = notice.GetUnreached()
	}
}
