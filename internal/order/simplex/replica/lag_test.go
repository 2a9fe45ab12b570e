package replica

import (
	"testing"
	"time"
)

// Two liars set the timeout of a replica that hears fewer than four honest others. That must not put off the question which
// would end that state.

// The five honest validators start one by one, and each is asked while it still replays the epoch before, when it cannot answer.
func TestLiarsCannotStallARestartAfterARotation(t *testing.T) {
	for apart := time.Duration(0); apart <= 400*time.Millisecond; apart += 50 * time.Millisecond {
		play(t, settledWorld(1, 5, 6), func(w *world) {
			leaver := w.seats[2]
			w.seats[2] = w.newNode(w.newKey())
			w.seats[2].start()
			w.run(time.Second)
			w.nameEpoch()
			for range 3 {
				w.order()
			}
			leaver.retire()
			w.latePings, w.blockCost = true, 20*time.Millisecond
			w.filter = func(from, _ *node, m *Message) *Message {
				if from.liar {
					return nil
				}
				return m
			}
			for i, n := range w.seats[:5] {
				n.kill()
				w.after(time.Duration(i)*apart, n.start)
			}
			w.run(4 * apart)
			w.load()
			if pause := w.timeToBlock(w.seats[3]); pause > 3*time.Second {
				t.Errorf("with starts %v apart, the ledger paused for %v", apart, pause)
			}
		})
	}
}

// A message for which a budget has no room is dropped, and no new link tells of that. Here each honest seat misses two others.
func TestLiarsCannotPutOffTheRepairOfLostMessages(t *testing.T) {
	play(t, settledWorld(1, 5, 6), func(w *world) {
		losing := true
		w.latePings = true
		w.filter = func(from, to *node, m *Message) *Message {
			neighbours := (from.replica.seat+1)%5 == to.replica.seat || (to.replica.seat+1)%5 == from.replica.seat
			if from.liar || losing && neighbours {
				return nil
			}
			return m
		}
		w.load()
		w.run(time.Second)
		losing = false
		if pause := w.timeToBlock(w.seats[3]); pause > greatestTimeout+time.Second {
			t.Errorf("the ledger paused for %v", pause)
		}
	})
}
