package replica

import "testing"

func TestASeatThatHasHadNoTimeToAnswerIsNotPassedOver(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		hasty := w.seats[4]
		hasty.take(func(r *Replica) {
			r.now = r.host.Now()
			r.nudgeEveryone(false)
			r.Complain()
		})
		if w.order(); hasty.replica.wish != 1 {
			t.Errorf("it wishes for term %d, though seat 1 is alive", hasty.replica.wish)
		}
	})
}

func TestTwoLiarsCannotJoinAWishThatATimeoutLeftBehind(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.seats[4].take(func(r *Replica) { r.wishForNextLeader() })
		w.order()
		w.order()
		w.seats[5].take((*Replica).Complain)
		w.seats[6].take((*Replica).Complain)
		if w.order(); w.seats[3].leader() != 0 {
			t.Errorf("seat %d leads", w.seats[3].leader())
		}
	})
}
