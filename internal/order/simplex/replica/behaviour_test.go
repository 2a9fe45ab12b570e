package replica

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/testing/seven"
)

// All times here are simulated, and so exact.

// load submits an input to everyone at a steady rate.
func (w *world) load() { w.every(20*time.Millisecond, func() { w.submit(w.nodes...) }) }

// timeToBlock returns how long it is until a node executes an input that has yet to be submitted.
func (w *world) timeToBlock(n *node) time.Duration {
	start, input := w.now, w.input
	w.await("a block", func() bool { return n.state.input > input })
	return w.now - start
}

func TestBlockCostsOneSyncAndThirtyMessages(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		const blocks = 5
		w.run(copyFor)
		n := w.seats[3]
		syncs, checks, sent, files := n.disk.syncs, n.checks, w.sent, len(n.disk.listed)
		for range blocks {
			w.order()
		}
		w.run(time.Second)
		syncs += 2 * (len(n.disk.listed) - files) // Starting a file syncs the old one and the new.
		if got := n.disk.syncs - syncs; got > blocks {
			t.Errorf("%d blocks took %d syncs", blocks, got)
		}
		if got := n.checks - checks; got != 8*blocks {
			t.Errorf("%d blocks took %d signature checks", blocks, got)
		}
		if got, want := w.sent-sent, blocks*5*(seven.Seats-1); got != want {
			t.Errorf("%d blocks took %d messages, want %d", blocks, got, want)
		}
	})
}

func TestDeadLeaderAndDeadSuccessorCostOneTimeout(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.load()
		w.run(time.Second)
		w.seats[0].kill()
		w.seats[1].kill()
		if pause := w.timeToBlock(w.seats[3]); pause > 250*time.Millisecond {
			t.Errorf("the ledger paused for %v", pause)
		}
		if w.run(10 * time.Second); w.seats[3].replica.term != 2 {
			t.Errorf("the term is %d, want 2", w.seats[3].replica.term)
		}
	})
}

func TestOneFollowerWakesAnIdleLedgerWithADeadLeader(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.seats[0].kill()
		start, height := w.now, w.seats[3].state.height
		w.seats[5].take((*Replica).Wake)
		w.await("a block", func() bool { return w.seats[3].state.height > height })
		if pause := w.now - start; pause > 300*time.Millisecond {
			t.Errorf("the first block took %v", pause)
		}
	})
}

func TestSlowLinksSettleOnOneLeader(t *testing.T) {
	for _, delayMs := range []int{40, 100, 400, 1000} {
		play(t, settledWorld(1), func(w *world) {
			w.load()
			w.delay = time.Duration(delayMs) * time.Millisecond
			w.jitter = w.delay / 2
			w.run(30 * time.Second)
			n := w.seats[3]
			term, height := n.replica.term, n.state.height
			w.run(100 * w.delay)
			if blocks := n.state.height - height; n.replica.term != term || blocks < 33 {
				t.Errorf("with %v links: %d leader changes and %d blocks in 100 delays", w.delay, n.replica.term-term, blocks)
			}
		})
	}
}

func TestSlowLinksFallSilent(t *testing.T) {
	for delay := 20 * time.Millisecond; delay < time.Second; delay += delay / 2 {
		play(t, settledWorld(1), func(w *world) {
			w.delay = delay
			w.order()
			w.awaitSilence()
		})
	}
}

func TestSlowExecutionDeposesNobody(t *testing.T) {
	const slow, underTimeout = 400 * time.Millisecond, leastTimeout * 9 / 10
	for name, times := range map[string]struct{ least, leader, others time.Duration }{
		"everyone is slow":        {slow, slow, slow},
		"everyone is uneven":      {0, underTimeout, underTimeout},
		"the leader alone stalls": {0, underTimeout, 0},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, settledWorld(1), func(w *world) {
				w.load()
				w.blockCost = times.least
				for _, n := range w.nodes {
					n.slowness = times.others
				}
				w.seats[0].slowness = times.leader
				for range 300 {
					w.run(100 * time.Millisecond)
					if r := w.seats[0].replica; r.notarized.height > r.delivered+leadWindow || r.term != 0 {
						t.Fatalf("term %d, with block %d notarized and %d executed", r.term, r.notarized.height, r.delivered)
					}
				}
			})
		})
	}
}

func TestTwoCannotDeposeALeaderAndThreeCan(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		for complaints, want := range []int{0, 0, 1} {
			w.seats[3+complaints].take((*Replica).Complain)
			if w.order(); w.seats[6].leader() != want {
				t.Errorf("after %d complaints seat %d leads", complaints+1, w.seats[6].leader())
			}
		}
	})
}

func TestStreamOfComplaintsDoesNotStopTheLedger(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.delay = 40 * time.Millisecond
		w.every(100*time.Millisecond, func() {
			for _, n := range w.nodes {
				n.take((*Replica).Complain)
			}
		})
		for range 20 {
			w.order()
		}
	})
}

func TestLiarGetsFewBlocksMadeOrServed(t *testing.T) {
	play(t, settledWorld(1, 6), func(w *world) {
		liar, leader := w.seats[6], w.seats[0]
		height, served := leader.state.height, 0
		w.filter = func(_, to *node, m *Message) *Message {
			if to == liar && m.Fetched != nil {
				served += cost(m.Fetched)
			}
			return m
		}
		w.every(100*time.Microsecond, func() {
			w.tell(liar, leader, &simplexpb.Message{Nudge: &simplexpb.Nudge{Due: math.MaxUint64}, Fetch: &simplexpb.Fetch{From: 1}})
		})
		w.run(time.Second)
		if blocks := leader.state.height - height; blocks > 50 {
			t.Errorf("it forced %d blocks in a second", blocks)
		}
		const share = int(time.Second / time.Duration(budget.Seat) / time.Duration(budget.ByteOut))
		if served == 0 || served > share*11/10+answerBytes {
			t.Errorf("it was served %d bytes in a second", served)
		}
	})
}

func TestLiarGetsFewSignaturesChecked(t *testing.T) {
	play(t, settledWorld(1, 6), func(w *world) {
		liar, mark := w.seats[6], w.seats[3]
		liar.retire()
		forged := w.certify(said{0, statement{kind: finalize, slot: 99, height: 99}})
		checks := mark.checks
		w.every(time.Millisecond, func() { w.tell(liar, mark, &simplexpb.Message{Finalized: forged}) })
		w.run(5 * time.Second)
		if got := mark.checks - checks; got != 5*seven.Quorum {
			t.Errorf("5,000 forged certificates cost %d checks", got)
		}
	})
}

func TestLeaderCannotWinPatienceByDrawingOutVotes(t *testing.T) {
	play(t, settledWorld(1, 0), func(w *world) {
		early, late := w.seats[1], w.seats[4:]
		timeout := early.replica.timeout()
		w.filter = func(_, to *node, m *Message) *Message {
			if m.Proposal != nil && slices.Contains(late, to) && !to.replica.nudged {
				return nil
			}
			return m
		}
		w.load()
		w.run(time.Second)
		if pause := w.timeToBlock(early) + w.timeToBlock(early); pause < leastTimeout/2 {
			t.Fatalf("two blocks took only %v", pause)
		}
		if w.run(10 * time.Second); early.replica.timeout() > timeout {
			t.Errorf("the timeout has grown to %v", early.replica.timeout())
		}
	})
}

func TestLongRunOfUnfinalizedBlocksIsFetchedInParts(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		late, height := w.seats[6], w.seats[6].state.height
		late.kill()
		w.padding = answerBytes
		w.filter = func(_, _ *node, m *Message) *Message { return without(m, withheld{finalizations: true}) }
		for range leadWindow {
			w.submit(w.seats[0])
			w.run(10 * time.Millisecond)
		}
		if r := w.seats[0].replica; r.notarized.height != height+leadWindow || r.finalized.height != height {
			t.Fatalf("block %d is notarized and %d final, from %d", r.notarized.height, r.finalized.height, height)
		}
		w.padding = 0
		w.heal()
		w.order()
		late.start()
		w.order()
	})
}

func TestBlockThatRotsOnDiskIsFetchedAgain(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		n := w.seats[3]
		n.kill()
		n.start() // It replays from height 0, and has read its log but no block.
		w.rot(n, w.chain[1])
		w.order()
	})
}

func (w *world) rot(n *node, payload []byte) {
	for _, file := range n.disk.listed {
		if at := bytes.Index(file.data, payload); at >= 0 && len(payload) > 0 {
			file.data[at]++
			return
		}
	}
	violate("script: the payload is not on the disk")
}

// TestLiarsCannotSkipSlotsForEver has the leader propose nothing, and both liars second the least patient validator's
// skips, which the others then join before their own timeouts.
func TestLiarsCannotSkipSlotsForEver(t *testing.T) {
	play(t, settledWorld(1, 0, 6), func(w *world) {
		liars, hasty, distant := []*node{w.seats[0], w.seats[6]}, w.seats[1], w.seats[2:6]
		for _, liar := range liars {
			liar.retire()
		}
		for _, n := range distant {
			n.gap = 20 * time.Millisecond
		}
		w.every(w.delay, func() {
			if vote := hasty.replica.signed[skip]; vote != nil {
				for _, n := range w.seats[1:6] {
					w.tell(liars[0], n, &simplexpb.Message{Skip: &simplexpb.Vote{Statement: vote.Statement}})
					w.tell(liars[1], n, &simplexpb.Message{Skip: &simplexpb.Vote{Statement: vote.Statement}})
				}
			}
		})
		w.load()
		if pause := w.timeToBlock(hasty); pause > 2*leastTimeout {
			t.Errorf("the ledger paused for %v", pause)
		}
	})
}

// TestNewLeaderIsNotBlamedForTheSlotThatItInherits has the old leader show its last block to too few, and fall silent.
func TestNewLeaderIsNotBlamedForTheSlotThatItInherits(t *testing.T) {
	for shown := range 5 {
		play(t, settledWorld(1, 0, 6), func(w *world) {
			liar, honest := w.seats[0], w.seats[1:6]
			w.filter = func(from, to *node, m *Message) *Message {
				if from.liar && (m.Proposal == nil || slices.Index(honest, to) < len(honest)-shown) {
					return nil
				}
				return m
			}
			w.submit(liar)
			w.run(5 * w.delay)
			for _, n := range honest {
				n.take((*Replica).Complain)
			}
			w.load()
			if pause := w.timeToBlock(honest[1]); pause > leastTimeout/2 {
				t.Errorf("with the block shown to %d, the ledger paused for %v", shown, pause)
			}
		})
	}
}

// TestLiarsCannotKeepAValidatorWaitingForBlocks has the leader show one validator none of its blocks, and both liars
// ignore its fetches. If they also withhold their shares, every certificate waits for that validator.
func TestLiarsCannotKeepAValidatorWaitingForBlocks(t *testing.T) {
	play(t, settledWorld(1, 0, 1), func(w *world) {
		starved := w.seats[4]
		w.jitter = w.delay
		w.filter = func(from, to *node, m *Message) *Message {
			return without(m, withheld{proposals: from.liar && to == starved})
		}
		w.load()
		const samples = 500
		late := 0
		for range samples {
			if w.timeToBlock(starved) > leastTimeout/2 {
				late++
			}
		}
		if late > samples/50 {
			t.Errorf("it waited long for %d blocks of %d", late, samples)
		}
	})
}
