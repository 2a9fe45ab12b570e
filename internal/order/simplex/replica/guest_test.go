package replica

import (
	"slices"
	"testing"
	"time"
)

// While three seats do not answer, the liar is the fourth quickest of those that do.
func TestALiarCannotMakeANewcomerStopAsking(t *testing.T) {
	play(t, settledWorld(1, 6), func(w *world) {
		w.latePings = true
		newcomer := w.newNode(w.newKey())
		w.filter = func(from, to *node, m *Message) *Message {
			if to == newcomer && slices.Contains(w.seats[:3], from) {
				return nil
			}
			return m
		}
		newcomer.start()
		w.run(2 * time.Second)
		w.filter = nil
		if w.run(2 * time.Second); !newcomer.replica.CaughtUp() {
			t.Errorf("it has not caught up, and its timeout is %v", newcomer.replica.timeout())
		}
	})
}
