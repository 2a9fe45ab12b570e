package lobby_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/validator/lobby"
)

func TestAFloodOfHandshakesIsBoundedAndKeepsNoOtherHostOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(street)
		l := lobby.Listen(s, lobby.Room{Places: 64, Bytes: 1 << 20})
		var begun [2]atomic.Int64
		var handlers sync.WaitGroup
		for n := range 10_000 { // in one second of the test's own clock
			host := min(byte(n%100), 1)
			s.guests = append(s.guests, &guest{host: host})
			conn, _ := l.Accept()
			handlers.Go(func() {
				if _, err := conn.Read(make([]byte, 1)); err == nil {
					begun[host].Add(1)
					conn.Close()
				}
			})
			time.Sleep(100 * time.Microsecond)
			synctest.Wait()
		}
		if flood := begun[1].Load(); flood > lobby.Burst+lobby.TurnsPerSecond || flood < lobby.Burst {
			t.Errorf("the flood got %d handshakes", flood)
		}
		if handlers.Wait(); begun[0].Load() != 100 {
			t.Errorf("the other host got %d handshakes of 100", begun[0].Load())
		}
	})
}

func TestConnectionsThatShowAKeyUseUpNoTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := new(street), time.Now()
		l := lobby.Listen(s, lobby.Room{Places: 64, Bytes: 1 << 20})
		for range 3 * lobby.Burst {
			s.arrive(l, 1, 1).Admit()
		}
		if waited := time.Since(began); waited > 0 {
			t.Errorf("they waited for %v", waited)
		}
	})
}

func TestConnectionsThatAreOnlyToleratedUseUpTheirTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := new(street), time.Now()
		l := lobby.Listen(s, lobby.Room{Places: 64, Bytes: 1 << 20})
		for range lobby.Burst + 2*lobby.TurnsPerSecond {
			conn := s.arrive(l, 1, 1)
			conn.Tolerate()
			conn.Admit()
		}
		if waited := time.Since(began); waited < time.Second {
			t.Errorf("they waited for only %v", waited)
		}
	})
}
