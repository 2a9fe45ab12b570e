package replica

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// inBothFormats plays a script where the first seat is welcomed back, and where the leader hands the lead to it.
func inBothFormats(t *testing.T, prepare, script func(*world)) {
	t.Helper()
	for _, format := range []uint32{limits.SharedFormat, limits.Format} {
		t.Log("format", format)
		w := newWorld(1)
		w.format = format
		prepare(w)
		play(t, w, script)
	}
}

// depose has every validator complain, and waits for another leader.
func (w *world) depose() {
	watcher := w.seats[3]
	term := watcher.replica.term
	for _, n := range w.nodes {
		n.take((*Replica).Complain)
	}
	w.await("another leader", func() bool { return watcher.replica.term > term })
}

// timeToReturn returns how long it is until the preferred seat leads, and not just in passing, or a limit.
func (w *world) timeToReturn(limit time.Duration) time.Duration {
	start := w.now
	for (w.seats[3].leader() != preferredSeat || w.seats[3].replica.passing) && w.now < start+limit {
		w.run(10 * time.Millisecond)
	}
	return w.now - start
}

func TestThePreferredSeatLeadsAfterAStaggeredStart(t *testing.T) {
	inBothFormats(t, func(*world) {}, func(w *world) {
		for _, n := range w.nodes[1:] {
			n.start()
		}
		w.load()
		if w.run(5 * time.Second); w.seats[3].leader() == preferredSeat {
			t.Fatal("a seat that is down leads")
		}
		w.seats[0].start()
		if took := w.timeToReturn(time.Minute); took < steadyFor || took > 3*time.Second {
			t.Errorf("it led after %v", took)
		}
		term := w.seats[3].replica.term
		if w.run(10 * time.Second); w.seats[3].replica.term != term {
			t.Errorf("the term went on from %d to %d", term, w.seats[3].replica.term)
		}
	})
}

func TestGivingTheLeadBackTakesNoTimeout(t *testing.T) {
	inBothFormats(t, settled(), func(w *world) {
		w.load()
		w.depose()
		w.run(time.Second)
		for end := w.now + 3*time.Second; w.now < end; {
			if pause := w.timeToBlock(w.seats[3]); pause > leastTimeout/2 {
				t.Errorf("the ledger paused for %v", pause)
			}
		}
		if leader := w.seats[3].leader(); leader != preferredSeat {
			t.Errorf("seat %d leads", leader)
		}
	})
}

// The liar bids all the time, and behaves until it leads.
func TestEachRemovalDoublesTheWaitOfAPreferredLiar(t *testing.T) {
	inBothFormats(t, settled(0), func(w *world) {
		liar := w.seats[0]
		w.load()
		w.filter = func(from, _ *node, m *Message) *Message {
			if from == liar && m.Proposal != nil {
				return nil
			}
			return m
		}
		w.every(100*time.Millisecond, func() {
			for _, n := range w.nodes[1:] {
				w.tell(liar, n, &simplexpb.Message{Welcome: n.replica.preferredTerm()})
			}
		})
		for wait := 2 * time.Second; wait <= 16*time.Second; wait *= 2 {
			w.await("its removal", func() bool { return w.seats[3].leader() != preferredSeat })
			if took := w.timeToReturn(time.Minute); (took - wait).Abs() > 300*time.Millisecond {
				t.Fatalf("it led again after %v, want %v", took, wait)
			}
		}
	})
}

func TestThePreferredSeatStaysAway(t *testing.T) {
	for name, hinder := range map[string]func(*world){
		"while it is down":           func(w *world) { w.seats[0].kill() },
		"while it cannot keep up":    func(w *world) { w.seats[0].slowness = time.Second },
		"while only four welcome it": func(w *world) { distrust(w.nodes[4:]) },
		"after a forgery, though two liars want it": func(w *world) {
			distrust(w.nodes[2:6])
			w.every(100*time.Millisecond, func() {
				for _, n := range w.nodes[1:6] {
					term := n.replica.preferredTerm()
					w.tell(w.seats[0], n, &simplexpb.Message{Welcome: term, Wish: term})
					w.tell(w.seats[6], n, &simplexpb.Message{Welcome: term, Wish: term})
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBothFormats(t, settled(0, 6), func(w *world) {
				w.load()
				w.depose()
				hinder(w)
				if took := w.timeToReturn(10 * time.Second); took < 10*time.Second {
					t.Errorf("it led after %v", took)
				}
			})
		})
	}
}

// Two liars could join such a wish at any time. Seat 1 has not seen the forgery, and the liars show it enough welcomes.
func TestWelcomesThatLeadNowhereLeaveNoWish(t *testing.T) {
	for _, distrusting := range []int{4, 2} {
		play(t, newWorld(1), func(w *world) {
			w.format = limits.SharedFormat
			settled(0, 6)(w)
			w.filter = func(from, to *node, m *Message) *Message {
				if m.Welcome+m.Welcomed != 0 && (from == w.seats[6] || from == w.seats[0] && m.Welcomed != 0) && to != w.seats[1] {
					return nil
				}
				return m
			}
			w.load()
			w.depose()
			distrust(w.nodes[6-distrusting : 6])
			w.run(4 * time.Second)
			w.depose()
			w.run(time.Second)
			for _, n := range w.nodes[1:6] {
				if r := n.replica; r.wish != r.term || r.term != 2 {
					t.Errorf("with %d against, seat %d is in term %d, and wishes for %d", distrusting, r.seat, r.term, r.wish)
				}
			}
		})
	}
}

func distrust(nodes []*node) {
	for _, n := range nodes {
		n.take(func(r *Replica) { r.Distrust(preferredSeat) })
	}
}

func TestALongTimeInTheLeadUndoesRemovals(t *testing.T) {
	inBothFormats(t, settled(), func(w *world) {
		w.every(time.Second, func() { w.submit(w.nodes...) })
		for range 4 {
			w.depose()
			w.timeToReturn(time.Minute)
			w.run(3 * time.Second)
		}
		w.run(4 * forgivenAfter)
		w.depose()
		if took := w.timeToReturn(time.Minute); took > 4*time.Second {
			t.Errorf("it led after %v", took)
		}
	})
}
