package replica

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

func TestRestartedLeaderKeepsLeading(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.seats[0].kill()
		w.seats[0].start()
		w.run(time.Second)
		if r := w.seats[0].replica; r.term != 0 || !r.maySign(r.slot()) || r.rejoin.resumed {
			t.Errorf("term %d, %+v", r.term, r.rejoin)
		}
	})
}

func TestWipedValidatorAbstainsWhereverItMayHaveVoted(t *testing.T) {
	for format, slots := range map[uint32]uint64{uint32(rule.OpenSlots) - 1: 2, limits.Format: 2 + 2*mostAhead} {
		w := newWorld(1)
		w.format = format
		settled()(w)
		play(t, w, func(w *world) {
			n, tip := w.seats[3], w.seats[3].replica.finalized.slot
			w.forget(n)
			n.kill()
			n.disk = newDisk()
			n.start()
			w.run(time.Second)
			w.order()
			if first := w.votes[n][0]; first.slot != tip+slots+1 {
				t.Errorf("in format %d, with the tip at slot %d, its first vote was in slot %d", format, tip, first.slot)
			}
		})
	}
}

// The ledger is idle. If all start together, each resumes at once, and nobody else has a reason to ask for blocks.
func TestAForgetfulValidatorAsksForABlockInEverySlotThatWasOpen(t *testing.T) {
	for _, starters := range []int{1, 7} {
		play(t, settledWorld(1), func(w *world) {
			n, tip := w.seats[0], w.seats[0].replica.finalized.slot
			for _, starter := range w.seats[:starters] {
				starter.kill()
			}
			for _, starter := range w.seats[:starters] {
				starter.start()
			}
			n.replica.config.Forgetful = func() bool { return true }
			began := w.now
			w.await("it is past what it has forgotten", func() bool { return n.replica.othersMayBeAhead() && n.replica.PastForgotten() })
			if final := n.replica.finalized.slot; final < tip+2+2*mostAhead || w.now-began > time.Second {
				t.Errorf("of %d starters, it took %v to get from slot %d to %d", starters, w.now-began, tip, final)
			}
		})
	}
}

func TestStarterResumesIfNoQuorumFormsWithoutIt(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		for _, n := range w.seats[4:] {
			n.kill()
		}
		w.submit(w.nodes...)
		w.run(5 * time.Minute)
		w.seats[4].start()
		w.load()
		if pause := w.timeToBlock(w.seats[3]); pause > 2*time.Second {
			t.Errorf("the first block took %v", pause)
		}
	})
}

// TestStarterOutwaitsVotesThatOnlyAQuorumSaw is the worst case for abstaining. The starter voted in a slot that only it
// and a liar had entered, and of those who answer it, two never saw even the slot before that begin.
func TestStarterOutwaitsVotesThatOnlyAQuorumSaw(t *testing.T) {
	play(t, settledWorld(1, 0), func(w *world) {
		liar, starter, witnesses, ignorant := w.seats[0], w.seats[1], w.seats[2:5], w.seats[5:]
		first := starter.replica.slot()
		w.filter = func(_, to *node, m *Message) *Message {
			if slices.Contains(ignorant, to) {
				return nil
			}
			late := max(m.Notarize.GetStatement().GetSlot(), m.Notarized.GetStatement().GetSlot()) > first
			return without(m, withheld{notarizations: late && slices.Contains(witnesses, to), finalizations: true})
		}
		for range 3 {
			w.submit(liar)
			w.run(10 * time.Millisecond)
		}
		if voted, entered := starter.replica.voted, witnesses[0].replica.slot(); voted != first+2 || entered != first+1 {
			t.Fatalf("from slot %d, the starter voted in %d and the witnesses entered %d", first, voted, entered)
		}

		liar.retire()
		starter.kill()
		starter.disk = newDisk()
		w.filter = apart(witnesses...)
		starter.start()
		w.tell(liar, starter, &simplexpb.Message{Echo: starter.replica.config.Nonce})
		if w.run(10 * time.Millisecond); starter.replica.rejoin.proved {
			t.Fatal("a liar and two validators that are behind were enough proof")
		}
		w.filter = apart(witnesses[1:]...)
		connect(starter, witnesses[0])
		if w.run(10 * time.Millisecond); starter.replica.rejoin.horizon != first+2 {
			t.Errorf("it abstains through slot %d, having voted in %d", starter.replica.rejoin.horizon, first+2)
		}
	})
}

func TestStarterAsksAgainWhileBlocksFlow(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		n := w.seats[3]
		w.load()
		n.kill()
		n.start()
		w.filter = apart(n)
		w.run(10 * time.Millisecond)
		w.filter = nil
		w.await("the starter to catch up", n.replica.CaughtUp)
	})
}

func TestStaleAnswersProveNothing(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		n := w.seats[3]
		nonce := n.replica.config.Nonce
		n.kill()
		w.filter = func(_, to *node, m *Message) *Message {
			if to == n {
				m.Echo = nonce
			}
			return m
		}
		n.start()
		if w.run(10 * time.Second); n.replica.CaughtUp() {
			t.Error("it took answers to its earlier life for fresh ones")
		}
	})
}

// TestValidatorReplayingAnOldEpochIsNoWitness has a validator restart from before a handover. Until it is past that, it
// can show nothing of the votes that it has since cast beside the starter's.
func TestValidatorReplayingAnOldEpochIsNoWitness(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		starter, witness := w.seats[1], w.seats[2]
		w.nameEpoch()
		w.order()
		w.order()
		starter.checkpoint = starter.state
		starter.kill()
		starter.disk = newDisk()
		witness.kill()
		w.blockCost = time.Second
		witness.start()
		w.filter = apart(w.seats[5:]...)
		starter.start()
		if w.run(w.blockCost); witness.replica.number != 0 || starter.replica.rejoin.proved {
			t.Fatalf("with its fourth answer from epoch %d, the starter has %+v", witness.replica.number, starter.replica.rejoin)
		}
		w.await("the witness to answer from the present epoch", starter.replica.CaughtUp)
	})
}

// A guest may have had a seat in a later epoch. Four of seven could be two liars and two who were left behind.
func TestGuestNeedsFiveAnswers(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		guest := w.newNode(w.newKey())
		w.filter = apart(w.seats[4:]...)
		guest.start()
		if w.run(time.Second); guest.replica.rejoin.proved {
			t.Fatal("four answers were enough")
		}
		w.filter = apart(w.seats[5:]...)
		w.await("five answers to be enough", guest.replica.CaughtUp)
	})
}

// TestLongReplayDoesNotLengthenTheTimeout restarts five validators, who can make no block until the slowest has replayed.
func TestLongReplayDoesNotLengthenTheTimeout(t *testing.T) {
	for replay := time.Second; replay < 20*time.Second; replay *= 2 {
		play(t, settledWorld(1), func(w *world) {
			for _, n := range w.seats {
				n.kill()
			}
			slow := w.seats[2]
			for _, seat := range []int{0, 2, 4, 5, 6} {
				w.seats[seat].start()
			}
			w.load()
			slow.busyUntil = w.now + replay
			w.await("the replay", slow.replica.CaughtUp)
			if pause := w.timeToBlock(slow); pause > time.Second {
				t.Errorf("after a replay of %v, the first block took %v", replay, pause)
			}
		})
	}
}

// Its first nudges are lost, since nobody else is up yet.
func TestTheFirstToStartDoesNotAbstainAlone(t *testing.T) {
	play(t, newWorld(1), func(w *world) {
		w.filter = func(*node, *node, *Message) *Message { return nil }
		w.seats[2].start()
		w.run(time.Millisecond)
		w.filter = func(from, _ *node, m *Message) *Message {
			if from == w.seats[2] && m.Echo == 0 {
				return nil
			}
			return m
		}
		for _, n := range w.nodes {
			if n != w.seats[2] {
				n.start()
			}
		}
		w.run(leastTimeout / 4)
		if r := w.seats[2].replica; !r.maySign(r.slot()) {
			t.Errorf("it abstains: %+v", r.rejoin)
		}
	})
}

func TestStartersWaitLongerForTheirFirstBlock(t *testing.T) {
	play(t, newWorld(1), func(w *world) {
		w.filter = func(_, _ *node, m *Message) *Message {
			if m.Proposal != nil {
				return nil
			}
			return m
		}
		for _, n := range w.nodes {
			n.start()
		}
		w.submit(w.nodes...)
		if w.run(3 * leastTimeout / 2); w.seats[3].replica.wish != 0 {
			t.Error("it wishes for another leader")
		}
	})
}

// The liars help each slot to pass only at its timeout, and none to become final.
func TestLiarsCannotKeepAStarterAbstainingBySkippingItsSlots(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		starter, liars := w.seats[4], w.seats[5:]
		starter.kill()
		w.filter = func(from, _ *node, m *Message) *Message {
			if slices.Contains(liars, from) && (m.Skip == nil || m.Nudge != nil || m.Echo != 0) {
				return nil
			}
			return m
		}
		starter.start()
		w.await("it has its answers", func() bool { return starter.replica != nil && starter.replica.rejoin.resumeAt != 0 })
		r := starter.replica
		slot, finalized := r.slot(), r.finalized.slot
		w.run(r.rejoin.resumeAt - r.now - time.Millisecond)
		if r.slot() == slot || r.finalized.slot != finalized {
			t.Fatalf("it has gone from slot %d to %d, and the last final one from %d to %d", slot, r.slot(), finalized, r.finalized.slot)
		}
		w.run(10 * time.Millisecond)
		if !r.rejoin.resumed {
			t.Error("it still abstains")
		}
	})
}
