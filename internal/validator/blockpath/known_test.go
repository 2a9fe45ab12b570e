package blockpath

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/knownbug"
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
