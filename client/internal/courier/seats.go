package courier

import (
	"math/rand/v2"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

const (
	redialFirst = 50 * time.Millisecond // doubled for each failure since the seat last proved something
	redialCap   = time.Second

	shunFirst = 2 * time.Second // doubled for each offence within forgiveAfter of the last
	shunCap   = time.Minute
	// forgiveAfter also bounds how often a validator that is always dead or lying gets another chance.
	forgiveAfter = 2 * time.Minute
	// A validator that keeps saying busy, with no gap of busyGap, is left after busyPatience, in case it is lying.
	busyGap      = time.Second
	busyPatience = 5 * time.Second
)

// record is what a courier knows about the validator in one seat.
type record struct {
	session           *session
	redialAt          time.Time
	failures          int
	shunnedUntil      time.Time
	offences          int
	busySince, busyAt time.Time
}

func (r *record) failed(now time.Time) {
	r.redialAt = now.Add(min(redialFirst<<min(r.failures, 8), redialCap))
	r.failures++
}

// seats decides which validator to talk to.
type seats struct {
	set     *wire.ValidatorSet
	records [limits.MostSeats]record
	current int
}

func newSeats(set *wire.ValidatorSet) seats {
	return seats{set: set, current: rand.IntN(set.Seats())}
}

// update takes in a newer set, and returns the sessions with validators that have left their seats.
func (s *seats) update(set *wire.ValidatorSet) (retired []*session) {
	if set == s.set {
		return nil
	}
	for seat, validator := range s.set.Validators {
		if set.Seat(validator.NodeKey) == seat {
			continue
		}
		if old := s.records[seat].session; old != nil {
			retired = append(retired, old)
		}
		s.records[seat] = record{}
	}
	s.set, s.current = set, s.current%set.Seats()
	return retired
}

func (s *seats) shunned(now time.Time, seat int) bool {
	return now.Before(s.records[seat].shunnedUntil)
}

func (s *seats) shun(now time.Time, seat int) {
	r := &s.records[seat]
	if s.shunned(now, seat) {
		return
	}
	if now.Sub(r.shunnedUntil) > forgiveAfter {
		r.offences = 0
	}
	r.shunnedUntil = now.Add(min(shunFirst<<min(r.offences, 8), shunCap))
	r.offences++
}

// pardon takes back the last shunning.
func (s *seats) pardon(now time.Time, seat int) {
	if r := &s.records[seat]; s.shunned(now, seat) {
		r.shunnedUntil = now
		r.offences--
	}
}

// proved takes note that the ledger is making blocks. If a quorum of seats is shunned, the fault was an outage of the
// ledger or of this client's network, and says nothing about who is to be avoided now.
func (s *seats) proved(now time.Time, seat int) {
	s.records[seat].failures = 0
	shunned := 0
	for seat := range s.records {
		if s.shunned(now, seat) {
			shunned++
		}
	}
	if shunned < s.set.Quorum() {
		return
	}
	for seat := range s.records {
		s.records[seat].shunnedUntil = time.Time{}
	}
}

func (s *seats) busy(now time.Time, seat int) {
	r := &s.records[seat]
	if now.Sub(r.busyAt) > busyGap {
		r.busySince = now
	}
	r.busyAt = now
	if now.Sub(r.busySince) > busyPatience {
		r.busySince = now
		s.shun(now, seat)
	}
}

// choose returns the seat for new errands. If all are shunned, it stays with one that still answers.
func (s *seats) choose(now time.Time) int {
	if s.shunned(now, s.current) {
		if next := s.next(now, 0, s.current); !s.shunned(now, next) || !s.answers(s.current) {
			s.current = next
		}
	}
	return s.current
}

func (s *seats) answers(seat int) bool {
	session := s.records[seat].session
	return session != nil && session.greeted && !session.silent
}

// other returns the current seat or, if that is in the bitmap to avoid, the best one that follows after.
func (s *seats) other(now time.Time, avoid uint32, after int) int {
	if seat := s.choose(now); avoid&(1<<seat) == 0 {
		return seat
	}
	return s.next(now, avoid, after)
}

// next returns the first seat after one that is neither avoided nor shunned. Failing that, it returns the first that
// answers, or else the one that was last tried longest ago.
func (s *seats) next(now time.Time, avoid uint32, after int) int {
	best := -1
	for step := 1; step <= s.set.Seats(); step++ {
		seat := (after + step) % s.set.Seats()
		switch {
		case avoid&(1<<seat) != 0:
		case !s.shunned(now, seat):
			return seat
		case best < 0, !s.answers(best) && (s.answers(seat) || s.records[seat].redialAt.Before(s.records[best].redialAt)):
			best = seat
		}
	}
	return best
}
