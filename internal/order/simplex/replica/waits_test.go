package replica

import (
	"math"
	"testing"
	"time"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

func TestATimeoutThatGrowsWhileItRunsIsWaitedOut(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.seats[0].kill()
		w.submit(w.nodes...)
		w.run(leastTimeout * 3 / 4)
		for _, n := range w.nodes {
			n.gap = time.Second
		}
		if w.run(time.Second); w.seats[3].replica.wish != 0 {
			t.Error("it wishes for another leader")
		}
	})
}

func TestABlockThatThreeHaveSkippedGetsAChildAtOnce(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		r := w.seats[0].replica
		slot := r.slot()
		w.filter = func(_, _ *node, m *Message) *Message {
			if m.Finalize.GetStatement().GetSlot() == slot {
				return without(m, withheld{finalizations: true}) // The vote for the child may share its message.
			}
			return m
		}
		w.submit(w.nodes...)
		w.await("a notarization", func() bool { return r.notarized.slot == slot })
		w.seats[0].take(func(r *Replica) {
			for seat := 1; seat <= 3; seat++ {
				r.tally(seat, &simplexpb.Vote{Statement: &simplexpb.Statement{Kind: skip, Slot: slot, Since: slot - 1}})
			}
		})
		if w.run(2 * forcedGap); r.finalized.slot <= slot {
			t.Error("it is still not final")
		}
	})
}

func TestANotarizationDoesNotWaitForTheLargeProposalAfterIt(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.padding = largePayload
		known, large := w.seats[3].replica.notarized.slot, 0
		w.filter = func(from, to *node, m *Message) *Message {
			if from != w.seats[0] || to != w.seats[3] {
				return m
			}
			slot := max(m.Notarized.GetStatement().GetSlot(), m.Finalized.GetStatement().GetSlot())
			if len(m.Proposal.GetPayload()) < largePayload {
				known = max(known, slot)
			} else if large++; slot > known {
				t.Errorf("the notarization of slot %d comes with the next proposal", slot)
			}
			return m
		}
		w.every(100*time.Microsecond, func() { w.submit(w.nodes...) })
		w.await("ten proposals", func() bool { return large >= 10 })
	})
}

func TestANewcomerSoonPassesOverSourcesThatSendNothing(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		newcomer := w.newNode(w.newKey())
		newcomer.start()
		w.load()
		w.await("it has caught up", func() bool { return newcomer.replica.CaughtUp() })
		var askedAt []time.Duration
		w.filter = func(from, _ *node, m *Message) *Message {
			if from == newcomer && m.Fetch != nil {
				askedAt = append(askedAt, w.now)
				return nil
			}
			return m
		}
		w.await("three requests", func() bool { return len(askedAt) >= 3 })
		if took := askedAt[2] - askedAt[0]; took > newcomer.replica.usualTimeout() {
			t.Errorf("two silent sources cost it %v", took)
		}
	})
}

// A lying leader can stretch every wait for a moment, by warning of a large block.
func TestARequestForBlocksIsRepeatedInANewTerm(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		n, asked := w.seats[4], false
		n.gap = time.Second
		w.filter = func(from, to *node, m *Message) *Message {
			if asked = asked || m.Fetch != nil; to == n && m.Proposal != nil || from == n && m.Fetch != nil {
				return nil
			}
			return m
		}
		w.submit(w.nodes...)
		w.await("a request", func() bool { return asked })
		n.gap, w.filter = 0, nil
		w.depose()
		if w.run(leastTimeout); n.state.input != w.input {
			t.Error("it still waits for the answer")
		}
	})
}

func TestALeaderThatMustFetchALargeBlockKeepsItsTerm(t *testing.T) {
	const bytes, fetching = 4 << 20, 700 * time.Millisecond // That is 50 Mbit/s.
	play(t, settledWorld(1), func(w *world) {
		successor, watcher := w.seats[1], w.seats[3]
		arrives, slot := time.Duration(math.MaxInt64), watcher.replica.slot()
		w.padding = bytes
		w.filter = func(_, to *node, m *Message) *Message {
			lacks := to == successor && (m.Proposal != nil || m.Fetched != nil) && w.now < arrives
			if lacks || m.Finalize.GetStatement().GetSlot() == slot {
				return nil
			}
			return m
		}
		w.submit(w.nodes...)
		w.await("the large block", func() bool { return watcher.replica.notarized.slot == slot })
		w.padding, arrives = 0, w.now+fetching
		w.depose()
		w.seats[0].kill()
		if w.order(); watcher.leader() != successor.replica.seat {
			t.Errorf("seat %d leads", watcher.leader())
		}
	})
}
