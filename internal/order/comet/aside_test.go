package comet

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/comet/cometpb"
	"harbourline.example/calltree/wire"
)

func keyAt(seat int) order.NodeKey { return order.NodeKey(validators.Validators[seat].NodeKey) }

// settle lets the state machine do all that needs no timeout, on a test's own clock.
func settle() {
	time.Sleep(time.Millisecond)
	synctest.Wait()
}

// waitingFollower returns a replica that votes, and is waiting for seat 0 to propose.
func waitingFollower(t *testing.T, height uint64, before func(*driven)) *driven {
	d := drive(t, height-1)
	before(d)
	d.answer(height, &cometpb.Status{Starting: true, Leader: new(uint32(0))}, 1, 2, 3, 4)
	settle()
	return d
}

func TestALeaderWhoseLinkHasBrokenIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if d := waitingFollower(t, 1, func(d *driven) { d.Lost(keyAt(0)) }); d.votes.Load() == 0 {
			t.Error("it waits, at a height that began after the link broke")
		}
	})
}

func TestAWaitEndsWhenTheLeadersLinkBreaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := waitingFollower(t, 1, func(*driven) {})
		for _, seat := range []int{1, 0} {
			d.Lost(keyAt(seat))
			must(t, d.step(t.Context()))
			if settle(); (d.votes.Load() > 0) != (seat == 0) {
				t.Fatalf("it sent %d votes once seat %d was lost", d.votes.Load(), seat)
			}
		}
	})
}

// replayer is an application that is stuck in the replay of its first block, and a network that keeps what is sent to our seat.
type replayer struct {
	done <-chan struct{}
	sent chan []byte
}

func (replayer) Propose(uint64) []byte { return nil }
func (replayer) Preview([]byte)        {}

func (r replayer) Deliver(order.Block) (*wire.ValidatorSet, error) {
	<-r.done
	return nil, context.Canceled
}

func (r replayer) Send(to order.NodeKey, data []byte) {
	if to == keyAt(ourSeat) {
		r.sent <- data
	}
}

func TestARestartedLeaderStepsAsideOnceBeforeItHasReplayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		log := openTestLog(t, dir)
		must(t, log.saveDecision(chainAt(1).decision("first")))
		must(t, log.close())
		ctx, cancel := context.WithCancel(t.Context())
		app := replayer{ctx.Done(), make(chan []byte, 10)}
		leader, err := New(order.Config{Dir: dir, Validators: validators, Key: keys[0], Network: app, Application: app, Log: quiet})
		must(t, err)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { _ = leader.Run(ctx) })

		d := waitingFollower(t, 9, func(*driven) {})
		d.Complain()
		must(t, d.step(ctx))
		if question, _ := decode(next(t, app.sent)); question.GetStatus().GetQuestion() == 0 {
			t.Fatalf("it began with %v", question)
		}
		leader.Receive(keyAt(ourSeat), d.status(0, 0))
		d.hearBytes(0, next(t, app.sent))
		settle()
		if cast := d.chain.decodeVotes(d.instance.votes()); len(cast) != 1 || !cast[0].BlockID.IsZero() {
			t.Errorf("the follower cast %v, and not one vote for no block", cast)
		}
		leader.Receive(keyAt(ourSeat), d.status(0, 0))
		if settle(); len(app.sent) > 0 {
			t.Error("it proposed again")
		}
	})
}
