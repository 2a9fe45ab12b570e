package replica

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/order"
)

// flap has some seats away for half a second, and back for one and a half, so many times.
func (w *world) flap(times int, seats []*node, whileBack func()) {
	for range times {
		w.filter = apart(seats...)
		w.run(500 * time.Millisecond)
		w.heal()
		w.run(1500 * time.Millisecond)
		whileBack()
	}
}

func TestASiteThatFlapsSetsNoPaceUntilItHasBeenSteady(t *testing.T) {
	play(t, quietWorld("LLFFAVV"), func(w *world) {
		r := w.seats[1].replica
		w.flap(3, w.seats[2:4], func() {
			if r.roundTrip() < 80*time.Millisecond || r.term != 0 {
				t.Errorf("the round trip is %v, in term %d", r.roundTrip(), r.term)
			}
		})
		if w.run(5 * time.Second); r.roundTrip() < 80*time.Millisecond {
			t.Error("the third probation was as short as the second")
		}
		if w.run(2 * time.Second); r.roundTrip() > 20*time.Millisecond {
			t.Errorf("the round trip stays at %v", r.roundTrip())
		}
	})
}

func TestASiteThatFlapsIsPassedOverForTheLead(t *testing.T) {
	for name, end := range map[string]func(*world){
		"planned": func(w *world) { w.seats[0].standAside(order.StoodAside) },
		"crash":   func(w *world) { w.crash(w.seats[0]) },
	} {
		play(t, quietWorld("LFFLAVV"), func(w *world) {
			w.flap(2, w.seats[1:3], func() {})
			w.run(time.Second)
			end(w)
			if got := w.leaders(w.seats[4], time.Second); got[len(got)-1] != 3 || slices.Contains(got, 1) {
				t.Errorf("%s: seats %v led", name, got)
			}
		})
	}
}

// A lost packet holds its link up until it is sent again.
func TestTheFirstSeatDoesNotGetTheLeadBackWhileItsLinkLosesPackets(t *testing.T) {
	play(t, worldAt("LLLLLLL"), func(w *world) {
		w.run(2 * time.Second)
		lossy, losing := w.seats[0], true
		w.filter = func(from, to *node, m *Message) *Message {
			if link := [2]*node{from, to}; losing && (from == lossy || to == lossy) && w.chance(30) {
				w.arrivals[link] = max(w.arrivals[link], w.now+200*time.Millisecond)
			}
			return m
		}
		w.depose()
		if got := w.leaders(w.seats[4], 10*time.Second); !slices.Equal(got, []int{1}) {
			t.Errorf("seats %v led", got)
		}
		losing = false
		w.await("the first seat to lead again", func() bool { return w.seats[4].leader() == 0 })
	})
}

func TestAValidatorThatWasAwayItselfPutsNobodyOnProbation(t *testing.T) {
	play(t, quietWorld("LLFFAVV"), func(w *world) {
		n := w.seats[4]
		n.pausedUntil = w.now + 500*time.Millisecond
		w.run(time.Second)
		for seat := range w.seats {
			if !n.replica.isSteady(seat) {
				t.Errorf("it doubts seat %d", seat)
			}
		}
	})
}

func TestANewLedgerIsPlacingItsLeaderUntilThatIsWellPlaced(t *testing.T) {
	const ms = time.Millisecond
	for sites, most := range map[string]time.Duration{"VVLLFFA": 2000 * ms, "LLFFAVV": 500 * ms, "LLLLLLL": 250 * ms} {
		play(t, worldAt(sites), func(w *world) {
			r, began := w.seats[3].replica, w.now
			w.await("it has caught up, and placed its leader", func() bool { return r.CaughtUp() && !r.Lead().Placing })
			if sites[r.Leader()] == 'V' || w.now-began > most {
				t.Errorf("%s: after %v seat %d leads", sites, w.now-began, r.Leader())
			}
		})
	}
}

func TestALeaderThatStoodInForALateFounderSoonLeavesACrowdedHost(t *testing.T) {
	w := newWorldOf(1, 7)
	for seat, n := range w.seats {
		n.site = "VLLFFAV"[seat]
		w.after(time.Duration(max(1-seat, 0))*1500*time.Millisecond, n.start)
	}
	w.crowds[1] = 3
	w.every(time.Second, func() { w.submit(w.nodes...) })
	play(t, w, func(w *world) {
		if w.run(9 * time.Second); w.seats[3].leader() != 2 || w.seats[3].replica.Lead().Cause != order.LessCrowded {
			t.Errorf("seat %d leads, with %+v", w.seats[3].leader(), w.seats[3].replica.Lead())
		}
	})
}
