package blockpath

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
)

// Two followers learn of the election first, and then of the last leader's blocks, one at a time. One liar could join their
// complaint at any time.
func TestNobodyComplainsOfANewcomerWhoseElectionOvertookSeveralBlocks(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	newcomer := l.approveNewcomer()
	late := []*validator{l.seat(3), l.seat(5)}
	for _, v := range late {
		v.busy, v.trickles = true, true
	}
	l.pause = 0
	l.start(newcomer.GetName())
	w.until("the rest have executed the handover", 5*time.Second, func() bool {
		amiss := func(v *validator) bool { return (v.view.Validators.Epoch == 0) != slices.Contains(late, v) }
		return !slices.ContainsFunc(l.all, amiss)
	})
	if l.elect(6); l.complainers() > 0 {
		t.Fatal("there are complaints already")
	}
	w.run(ms)
	for _, v := range late {
		v.busy = false
		v.execute()
	}
	if w.run(50 * ms); late[0].view.Validators.Epoch != 1 || l.leader != 6 {
		t.Fatalf("seat %d leads, and a late follower is in epoch %d", l.leader, late[0].view.Validators.Epoch)
	}
	var verdict error
	if l.complainers() > 0 {
		verdict = fmt.Errorf("%d complain of the newcomer", l.complainers())
	}
	knownbug.Expect(t, verdict, "2 complain of the newcomer")
}

// Two honest seats have anticipated a block that was then abandoned. Two liars keep those shares, and later get a leaver's key.
func TestAKeptKeyCannotCompleteAnAbandonedBlockAndStopAValidator(t *testing.T) {
	w := newWorld(t)
	l, founders := w.cash, w.cash.View().Validators
	abandoned := proto.CloneOf(l.blocks[len(l.blocks)-1].Result.Header)
	abandoned.StateDigest[0]++
	l.rotate(4)
	w.settle()
	const misled, retired, liars = 1<<1 | 1<<2, 1 << 4, 1<<5 | 1<<6
	shown := &relaypb.Position{Latest: testbed.Certify(founders, misled|retired|liars, encode(abandoned))}
	v := l.seat(0)
	if v.err != nil {
		t.Fatal(v.err)
	}
	v.step(func() { v.rollback.checkPosition(w.fx.seat(0).peer, v.carrier.peer("fx"), shown, func() {}) })
	w.run(time.Second)
	knownbug.Expect(t, v.err, ErrRolledBack.Error())
}
