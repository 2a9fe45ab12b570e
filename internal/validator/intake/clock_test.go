package intake_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

func (s *seats) awaitHeartbeat() {
	for height := s.view.Height; s.view.Height == height; {
		s.order(blockEvery, nil)
	}
}

func seatOf(r *wire.Reading) int { return committee.Set.Seat(r.GetSignature().GetPublicKey()) }

func (s *seats) lag() time.Duration { return time.Since(time.UnixMilli(s.view.TimeMs)) }

func TestAnIdleLedgerKeepsTimeWithFewBlocksAndMessages(t *testing.T) {
	run(t, func(s *seats) {
		s.awaitHeartbeat()
		height, messages := s.view.Height, s.messages.Load()
		for range 600 {
			if s.order(100*time.Millisecond, nil); s.lag() > 2200*time.Millisecond {
				t.Fatalf("the time is %v old", s.lag())
			}
		}
		blocks, messages := int64(s.view.Height-height), s.messages.Load()-messages
		if blocks > 30 || messages > 3*limits.Seats*blocks || s.complainers() > 0 {
			t.Fatalf("a minute took %d blocks and %d messages, and %d complain", blocks, messages, s.complainers())
		}
	})
}

// A wrong clock whose reading was not among the first five asks for a block of its own.
func TestWrongClocksBlameNoHonestLeaderAndCostAtMostABlockEach(t *testing.T) {
	run(t, func(s *seats) {
		for seat, skew := range []time.Duration{time.Hour, -time.Hour, time.Minute, -time.Minute} {
			s.all[seat].skew.Store(int64(skew))
		}
		height := s.view.Height
		if s.order(time.Minute, nil); s.view.Height-height > 5*30 || s.complainers() > 0 {
			t.Fatalf("%d blocks in a minute, and %d complain", s.view.Height-height, s.complainers())
		}
	})
}

func TestALeaderThatHoldsTheTimeBackIsComplainedOf(t *testing.T) {
	var hoard []*wire.Reading
	hoarded := func(p *wire.Payload) []*wire.Reading {
		if hoard == nil {
			hoard = p.Readings
		}
		return hoard
	}
	for name, censor := range map[string]func(*wire.Payload){
		"no readings":      func(p *wire.Payload) { p.Readings = nil },
		"two readings":     func(p *wire.Payload) { p.Readings = p.Readings[:min(2, len(p.Readings))] },
		"hoarded readings": func(p *wire.Payload) { p.Readings = hoarded(p) },
		"two fresh readings among hoarded ones": func(p *wire.Payload) {
			old := slices.DeleteFunc(slices.Clone(hoarded(p)), func(r *wire.Reading) bool { return seatOf(r) < limits.Faulty })
			fresh := slices.DeleteFunc(slices.Clone(p.Readings), func(r *wire.Reading) bool { return seatOf(r) >= limits.Faulty })
			p.Readings = slices.Concat(old, fresh)
		},
	} {
		hoard = nil
		run(t, func(s *seats) {
			if s.order(7*time.Second, censor); s.complainers() < limits.Quorum {
				t.Errorf("%s: %d complain", name, s.complainers())
			}
		})
	}
}

func TestEveryEngineExpectsAWithheldHeartbeat(t *testing.T) {
	run(t, func(s *seats) {
		s.awaitHeartbeat()
		woken := func() (count int) {
			for _, one := range s.all {
				if one.woken.Swap(false) {
					count++
				}
			}
			return count
		}
		synctest.Wait()
		woken()
		time.Sleep(1900 * time.Millisecond)
		early := woken()
		time.Sleep(500 * time.Millisecond)
		if due := woken(); early > 0 || due != limits.Seats {
			t.Fatalf("%d expected a block early, and %d when it was due", early, due)
		}
	})
}

func TestATreeStartsOnReadingsOfTheLastTick(t *testing.T) {
	for pause := time.Duration(0); pause < time.Second; pause += 3 * blockEvery {
		run(t, func(s *seats) {
			s.all[0].Submit([]pool.Request{call("a", "alice")})
			s.order(pause+100*time.Millisecond, nil)
			submitted := time.Now()
			s.all[0].Submit([]pool.Request{call("b", "alice")})
			if payload := s.all[0].Propose(); payload != nil {
				s.deliver(payload)
			}
			s.order(2*blockEvery, nil)
			s.wantOrdered("a", "b")
			if early := submitted.Sub(time.UnixMilli(s.view.TimeMs)); early > 50*time.Millisecond {
				t.Errorf("after a pause of %v, a tree started %v before it was submitted", pause, early)
			}
		})
	}
}

func TestWorkThatIsLeftOverHasItsBlockAtOnce(t *testing.T) {
	run(t, func(s *seats) {
		s.awaitHeartbeat()
		time.Sleep(blockEvery)
		s.view.WakeAtMs = s.view.TimeMs
		if s.deliver(nil); s.all[0].Propose() == nil {
			t.Fatal("the leader waits")
		}
	})
}

func TestTimeThatGoesBackIsLogged(t *testing.T) {
	run(t, func(s *seats) {
		for _, skew := range []time.Duration{10 * time.Minute, 0} {
			for _, one := range s.all {
				one.skew.Store(int64(skew))
			}
			s.order(5*time.Second, nil)
		}
		log := s.log.String()
		if strings.Count(log, "level=WARN") != limits.Seats || !strings.Contains(log, "clock") || s.complainers() > 0 {
			t.Fatalf("%d complain, and they logged %q", s.complainers(), log)
		}
	})
}

func TestABatchFromTheFutureShowsItsLedgerAheadUntilTheNext(t *testing.T) {
	run(t, func(s *seats) {
		for n, ahead := range []time.Duration{time.Hour, 0} {
			latest := neighbour.Seal(consortium, &wire.Header{TimeMs: s.view.TimeMs + ahead.Milliseconds()})
			s.view.Peers = map[string]*ledger.Peer{"title": {Validators: neighbour.Set, Received: uint64(n + 1), Latest: latest}}
			if s.deliver(nil); s.all[3].Ahead()["title"] != ahead {
				t.Errorf("got %v, want %v", s.all[3].Ahead(), ahead)
			}
		}
	})
}
