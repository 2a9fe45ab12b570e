package blockpath

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
)

// sever loses all messages between those validators of cash and of fx that a rule picks.
func (w *world) sever(picks func(cash, fx *validator) bool) {
	w.tamper = func(from, to *validator, _ proto.Message) bool {
		if from.l == w.fx {
			from, to = to, from
		}
		return from.l == to.l || !picks(from, to)
	}
}

// dealFor has one ledger call the other, one call after another.
func (w *world) dealFor(length time.Duration, root *toy, args string) {
	w.t.Helper()
	for began := w.now; w.now.Sub(began) < length; w.run(200 * ms) {
		root.await(root.seat(5).submit("alice", args), 10*time.Second)
	}
}

func TestALeaderThatIsCutOffFromALedgerResigns(t *testing.T) {
	for _, c := range []struct {
		silentSeats int
		isRoot      bool
	}{{7, true}, {7, false}, {6, true}, {3, true}} {
		w := newWorld(t)
		first := w.cash.seat(0)
		w.sever(func(cash, fx *validator) bool { return cash == first && fx.seat < c.silentSeats })
		if c.isRoot {
			w.dealFor(10*time.Second, w.cash, "fx put")
		} else {
			w.dealFor(10*time.Second, w.fx, "cash put")
		}
		if w.cash.changes != 1 || w.fx.changes != 0 || !slices.Equal(first.CutOffFrom(w.now), []string{"fx"}) {
			t.Fatalf("%v: %d and %d changes of leader\n%s", c, w.cash.changes, w.fx.changes, &w.log)
		}
		w.cross(crossing)

		w.cash.elect(0)
		w.until("it has resigned again", 100*ms, func() bool { return w.cash.leader == 1 })
		w.tamper = nil
		w.run(2 * hailEvery)
		w.cash.elect(0)
		if w.dealFor(5*time.Second, w.cash, "fx put"); w.cash.leader != 0 || first.CutOffFrom(w.now) != nil {
			t.Errorf("%v: it still counts as cut off", c)
		}
	}
}

func TestALeaderThatReachesTooFewSeatsToLearnWhoLeadsResigns(t *testing.T) {
	for _, believed := range []int{-1, 4} {
		for _, silentSeats := range []int{5, 6} {
			w := newWorld(t)
			first := w.cash.seat(0)
			first.carrier.peer("fx").out.leader = believed
			w.sever(func(cash, fx *validator) bool { return cash == first && fx.seat < silentSeats })
			if w.dealFor(15*time.Second, w.cash, "fx put"); w.cash.changes != 1 || first.CutOffFrom(w.now) == nil {
				t.Errorf("%d changes of leader, with %d seats silent and seat %d believed to lead", w.cash.changes, silentSeats, believed)
			}
			w.tamper = nil
			if w.run(2 * hailEvery); first.CutOffFrom(w.now) != nil {
				t.Error("it still counts as cut off")
			}
		}
	}
}

func TestALeaderStaysIfAnotherWouldReachALedgerNoBetter(t *testing.T) {
	w := newWorld(t)
	w.sever(func(cash, fx *validator) bool { return cash.seat == 0 && fx.seat == 0 })
	w.dealFor(10*time.Second, w.cash, "fx put")

	w.sever(func(_, _ *validator) bool { return true })
	w.cash.seat(0).submit("alice", "fx put")
	w.run(15 * time.Second)
	linkedAt := w.now.Add(2 * time.Second) // The leader is the last to dial again.
	w.sever(func(cash, _ *validator) bool { return cash.seat == 0 && w.now.Before(linkedAt) })
	for range 30 {
		w.cash.seat(5).submit("alice", "fx put")
		w.run(200 * ms)
	}
	w.wantNoComplaint()
}

func TestLeadersStopResigningOnceMoreHaveThanCanBeAtFault(t *testing.T) {
	w := newWorld(t)
	w.sever(func(_, fx *validator) bool { return fx.seat < 3 })
	w.fx.each(func(v *validator) { v.judge.resignations.nextAt = w.now.Add(time.Hour) }) // Earlier releases never resign.
	if w.dealFor(40*time.Second, w.cash, "fx put"); w.cash.changes != 3 {
		t.Errorf("%d changes of leader", w.cash.changes)
	}
}

func TestALedgerThatShunsEveryLeaderCausesEverFewerChanges(t *testing.T) {
	var r resignations
	count, now := 0, time.Unix(0, 0)
	for range 3600 {
		if now = now.Add(time.Second); r.take(now) {
			count++
		}
	}
	if count < 2 || count > 12 {
		t.Errorf("%d resignations in an hour", count)
	}
}

// The engine would otherwise hand the lead back to it. Most of the other ledger's seats still answer its pings.
func TestAValidatorThatIsCutOffFromTheCarriersOfALedgerLimpsFromFormat7(t *testing.T) {
	for format, limps := range map[uint32]bool{6: false, 7: true, limits.Format: true} {
		w := newWorldIn(t, format)
		first := w.cash.seat(0)
		w.sever(func(cash, fx *validator) bool { return cash == first && fx.seat < 3 })
		w.dealFor(10*time.Second, w.cash, "fx put")
		if w.cash.changes != 1 || strings.Contains(first.Limp(), "cannot reach fx") != limps {
			t.Errorf("in format %d there are %d changes of leader, and the first limps for %q", format, w.cash.changes, first.Limp())
		}
	}
}
