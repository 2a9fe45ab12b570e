package courier

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

var start = time.Unix(1_800_000_000, 0)

func atSeatZero() (*seats, *certifytest.Committee) {
	committee := certifytest.New("cash", wire.Scheme_SCHEME_ED25519)
	return &seats{set: committee.Set}, committee
}

func TestARepeatOffenderIsAvoidedForLonger(t *testing.T) {
	s, _ := atSeatZero()
	now := start
	for _, seconds := range []int{2, 4, 8, 16, 32, 60, 60} {
		s.shun(now, 0)
		s.shun(now, 0)
		if now = now.Add(time.Duration(seconds) * time.Second); !s.shunned(now.Add(-1), 0) || s.shunned(now, 0) {
			t.Fatalf("not shunned for %d s", seconds)
		}
	}
	now = now.Add(2 * forgiveAfter)
	if s.shun(now, 0); s.shunned(now.Add(shunFirst), 0) {
		t.Error("old offences still count")
	}
}

func TestAnOutageBlamesNobody(t *testing.T) {
	s, _ := atSeatZero()
	s.shun(start, 0)
	s.shun(start, 1)
	if s.proved(start, 2); s.choose(start) != 2 {
		t.Fatalf("two faulty seats were forgiven, and seat %d chosen", s.current)
	}
	for seat := range seven.Seats {
		s.shun(start, seat)
	}
	s.proved(start, 2)
	if s.shun(start, 2); s.choose(start) != 3 || s.shunned(start, 0) {
		t.Errorf("after an outage, seat %d is chosen", s.current)
	}
}

func TestANewcomerStartsWithACleanRecord(t *testing.T) {
	s, committee := atSeatZero()
	s.shun(start, 0)
	s.shun(start, 1)
	leaver := &session{}
	s.records[0].session = leaver
	if retired := s.update(committee.Rotate(0).Set); len(retired) != 1 || retired[0] != leaver {
		t.Errorf("retired %v", retired)
	}
	if s.shunned(start, 0) || !s.shunned(start, 1) {
		t.Error("the wrong seat was cleared")
	}
}

func TestEndlessBusyIsNotBelieved(t *testing.T) {
	s, _ := atSeatZero()
	for after := time.Duration(0); after <= 2*busyPatience; after += 2 * busyGap {
		s.busy(start.Add(after), 0)
		if s.choose(start.Add(after)) != 0 {
			t.Fatal("left a validator that was busy now and then")
		}
	}
	now := start.Add(time.Minute)
	for ; s.choose(now) == 0 && now.Before(start.Add(time.Hour)); now = now.Add(busyGap / 2) {
		s.busy(now, 0)
	}
	if s.current == 0 {
		t.Error("never left a validator that was always busy")
	}
}
