package fleet

import (
	"flag"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/geography"
)

var cutSeeds = flag.Uint64("cuts", 3, "how many sets of cut links to draw")

// newRelaying returns a ledger over four sites, whose validators go round cut links.
func newRelaying(t *testing.T, seed uint64) *survivors {
	return newSurvivorsWith(t, seed, func(config *Config) {
		config.Detours, config.Unit, config.Layout = true, leastUnit, geography.FourSites([]string{"cash"})
	})
}

// slowestCall sends calls one after another, each to any seat, and returns the longest that one took to be ordered.
func (s *survivors) slowestCall(lasts time.Duration) (slowest time.Duration) {
	s.t.Helper()
	for end := s.Now() + lasts; s.Now() < end; s.run(s.upTo(40 * time.Millisecond)) {
		call := s.submit()
		sent := s.requests[len(s.requests)-1]
		s.await("a seat takes a call", 5*time.Second, func() bool { return sent.holder != nil })
		began := s.Now()
		s.await("a call is ordered", 5*time.Second, func() bool { return s.ordered[string(call)] })
		slowest = max(slowest, s.Now()-began)
	}
	return slowest
}

// A ledger with a cut link used to tolerate one failure fewer.
func TestALedgerGoesOnWithACutLinkAndTwoSeatsDown(t *testing.T) {
	s := newRelaying(t, 1)
	s.slowestCall(2 * time.Second)
	seats := s.seated()
	for _, m := range seats[5:] {
		m.retired = true
		m.kill(true)
	}
	for i := range 2 { // Only the fifth seat reaches all the rest.
		s.sever(seats[2*i:2*i+1], seats[2*i+1:2*i+2], never)
		s.sever(seats[2*i+1:2*i+2], seats[2*i:2*i+1], never)
	}
	s.run(3 * time.Second)
	s.commit(time.Second)
	if s.Tally["relayed messages"] == 0 {
		t.Error("nothing was relayed")
	}
}

const never = time.Hour

// wires are the delays between seven seats.
type wires [7][7]time.Duration

// widest returns the longest delay among some seats, by the best chains of links.
func (w wires) widest(seats uint) (widest time.Duration) {
	for by := range w {
		for pair := range 7 * 7 {
			a, b := pair/7, pair%7
			w[a][b] = min(w[a][b], w[a][by]+w[by][b])
		}
	}
	for pair := range 7 * 7 {
		if a, b := pair/7, pair%7; seats>>a&(seats>>b)&1 == 1 {
			widest = max(widest, w[a][b])
		}
	}
	return widest
}

// ofACall returns the seats that are connected to a quorum, if any are, and the wires that a call of theirs waits for: one
// message from any of them, and three within the closest quorum that includes some seats.
func (w wires) ofACall(included uint) (connected uint, delay time.Duration) {
	closest := never
	for seats := range uint(1 << 7) {
		if widest := w.widest(seats); bits.OnesCount(seats) >= 5 && widest < never {
			connected |= seats
			if seats&included == included {
				closest = min(closest, widest)
			}
		}
	}
	return connected, w.widest(connected) + 3*closest
}

func TestCutLinksCostOnlyTheirAddedWires(t *testing.T) {
	calm := newRelaying(t, 0)
	calm.every(100*time.Millisecond, func() { calm.submit() })
	calm.run(2 * time.Second)
	usual := calm.slowestCall(15 * time.Second)
	for seed := range *cutSeeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			s := newRelaying(t, seed)
			s.every(100*time.Millisecond, func() { s.submit() })
			s.run(2 * time.Second)
			seats := s.seated()
			var whole, cut wires
			var connected uint
			var after time.Duration
			random := rand.New(rand.NewPCG(seed, 1))
			for percent := 10 + random.IntN(50); connected == 0; connected, after = cut.ofACall(0) {
				for a := range seats {
					for b := range a {
						whole[a][b], whole[b][a] = seats[a].delayTo(seats[b]), seats[a].delayTo(seats[b])
						if cut[a][b] = whole[a][b]; random.IntN(100) < percent {
							cut[a][b] = never
						}
						cut[b][a] = cut[a][b]
					}
				}
			}
			for a, m := range seats {
				m.outages = 1 - int(connected>>a&1) // Clients leave a seat that is cut off.
				for b := range seats {
					if cut[a][b] == never {
						s.sever(seats[a:a+1], seats[b:b+1], never)
					}
				}
			}
			s.run(5 * time.Second)
			_, before := whole.ofACall(0)
			_, led := cut.ofACall(1 << s.followed().index)
			slowest := s.slowestCall(2 * time.Second)
			t.Logf("usually %v, now %v, of which the wires add %v", usual, slowest, after-before)
			// Where the lead goes is the engine's affair, and the slowest of a few calls may just have missed a block.
			if slowest > usual+(led-before)*3/2+s.leastGap {
				t.Errorf("it is too slow, with the delays %v\n%s", cut, s.Fleet)
			}
		})
	}
}
