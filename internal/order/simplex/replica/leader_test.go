package replica

import "testing"

func TestASeatThatHasHadNoTimeToAnswerIsNotPassedOver(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		hasty := w.seats[4]
		hasty.take(func(r *Replica) {
			r.now = r.host.Now()
			r.nudgeEveryone()
			r.Complain()
		})
		if w.order(); hasty.replica.wish != 1 {
			t.Errorf("it wishes for term %d, though seat 1 is alive", hasty.replica.wish)
		}
	})
}
