package replica

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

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

// Everyone times out, and sees a finalization just after it has said so. The wishes and their withdrawals then cross.
func TestWishesThatCrossTheirWithdrawalsSettle(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.delay = 40 * time.Millisecond
		for _, input := range []func(*Replica){(*Replica).wishForNextLeader, (*Replica).withdrawWish} {
			for _, n := range w.seats {
				n.take(input)
			}
			w.run(w.delay / 2)
		}
		changes, leader := 0, 0
		for range 400 {
			if w.run(5 * time.Millisecond); w.seats[3].leader() != leader {
				changes, leader = changes+1, w.seats[3].leader()
			}
		}
		if changes > 3 {
			t.Errorf("the leader changed %d times", changes)
		}
	})
}

// The others have gone on to eight seats. Their term names the first of those, and the fifth of seven.
func TestAReplicaThatLacksAChangeOfSizeKeepsItsLeader(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		r := w.seats[6].replica
		for seat := range r.set.Quorum() {
			r.hear(seat, &Message{Message: &simplexpb.Message{Epoch: 1, Wish: termsOfEpoch}})
		}
		if r.Leader() != preferredSeat || r.preference.removals != 0 {
			t.Errorf("it follows seat %d, and holds %d removals against the first", r.Leader(), r.preference.removals)
		}
	})
}
