package replica

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/rule"
)

func TestLeadersArePlacedOnlyFromTheSwitch(t *testing.T) {
	w := newWorldOf(1, 7)
	for seat, n := range w.seats {
		n.site = "VVLLFFA"[seat]
	}
	w.delay, w.format = 200*time.Microsecond, uint32(rule.PlacedLeaders)-1
	w.startAll()
	w.load()
	play(t, w, func(w *world) {
		if got := w.leaders(w.seats[3], 8*time.Second); !slices.Equal(got, []int{0}) {
			t.Errorf("before the switch, seats %v led", got)
		}
		r := w.seats[3].replica
		r.receiveTransfer(0, &Message{Message: &simplexpb.Message{Transfer: &simplexpb.Transfer{To: 2, LastSlot: r.slot()}}})
		if r.Heir() != 0 { // The seats of an earlier release would not follow.
			t.Errorf("before the switch, a leader has named seat %d", r.Heir())
		}
		w.format++
		if got := w.leaders(w.seats[3], 4*time.Second); !slices.Equal(got, []int{0, 2}) {
			t.Errorf("after the switch, seats %v led", got)
		}
	})
}

// The seat's last survey still says that it is willing.
func TestASeatThatAbstainsIsNoHeir(t *testing.T) {
	play(t, worldAt("LLLLLLL"), func(w *world) {
		w.run(2 * time.Second)
		w.filter = func(from, _ *node, m *Message) *Message {
			if from != w.seats[1] {
				return m
			}
			return &Message{Message: &simplexpb.Message{Epoch: m.Epoch, Wish: m.Wish, Abstaining: true}}
		}
		w.seats[1].take(func(r *Replica) { r.greet = true })
		w.run(5 * time.Millisecond)
		for _, n := range w.seats[2:] {
			if r := n.replica; slices.Contains(r.successors(r.chart()), 1) || r.nextTerm() != 2 {
				t.Fatalf("seats %v may follow the leader", r.successors(r.chart()))
			}
		}
		w.seats[0].standAside(order.StoodAside)
		if got := w.leaders(w.seats[4], 30*time.Millisecond); got[len(got)-1] != 2 {
			t.Errorf("seats %v led", got)
		}
	})
}

// The others have gone on to eight seats, so their terms and the bits of their surveys name other seats here.
func TestAReplicaThatLacksAChangeOfSizeFollowsNoPlanFromAfterIt(t *testing.T) {
	play(t, worldAt("LLLLLLL"), func(w *world) {
		w.run(2 * time.Second)
		r := w.seats[6].replica
		later := &simplexpb.Message{
			Epoch: 1, Wish: termsOfEpoch + 1, Transfer: &simplexpb.Transfer{From: termsOfEpoch, To: termsOfEpoch + 1},
			Survey: &simplexpb.Survey{TripsMs: slices.Repeat([]byte{0, 1}, 8), Willing: true, Better: 1 << 2, Resting: 1 << 1},
		}
		for seat := range r.set.Quorum() {
			r.receive(r.keys[seat], seat, &Message{Message: proto.CloneOf(later)})
		}
		if r.Heir() != preferredSeat || r.isOwedTheLead(r.chart(), 2) || r.isResting(1) {
			t.Errorf("it expects seat %d, finds %d backers for another, and has seat 1 rest: %t", r.Heir(), r.backers(2), r.isResting(1))
		}
	})
}

// The lead would otherwise stop at the seat after the first, on its way to the one that the others wish for.
func TestANewcomerTakesTheOthersWordForWhoseTurnItIs(t *testing.T) {
	play(t, worldAt("LLLLLLL"), func(w *world) {
		w.seats[0].standAside(order.StoodAside)
		w.run(2 * time.Second)
		w.seats[0].standAside(order.Unchanged)
		r := w.seats[6].replica
		w.await("the first seat leads again", func() bool { return r.term > 0 && r.Leader() == preferredSeat })
		w.run(5 * time.Second)
		r.former = 0
		if got := r.seatOfTerm(r.nextTerm()); got != 2 {
			t.Errorf("it would wish for seat %d", got)
		}
	})
}

func TestAFounderThatStartsLateAbstainsInNoOpenSlot(t *testing.T) {
	play(t, newWorld(1), func(w *world) {
		for _, n := range w.seats[:6] {
			n.start()
		}
		w.filter = func(_, _ *node, m *Message) *Message {
			told := proto.CloneOf(m.Message)
			told.Finalize = nil
			return &Message{told, m.hash}
		}
		w.submit(w.seats[:6]...)
		w.await("a notarization", func() bool { return w.seats[0].replica.slot() > 1 })
		w.run(5 * time.Millisecond)
		late, slot := w.seats[6], w.seats[0].replica.slot()
		late.start()
		w.await("it has its proof", func() bool { return late.replica.rejoin.proved })
		if horizon := late.replica.horizon(); horizon != slot+1 {
			t.Errorf("with the others in slot %d, it abstains through %d", slot, horizon)
		}
	})
}
