package blockpath

import (
	"fmt"
	"slices"
	"testing"
	"time"

<<<<<<< main
	"harbourline.example/calltree/internal/testing/knownbug"
||||||| base
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
=======
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
>>>>>>> theirs
)

<<<<<<< main
// Two followers learn of the election first, and then of the last leader's blocks, one at a time. One liar could join their
// complaint at any time.
func TestNobodyComplainsOfANewcomerWhoseElectionOvertookSeveralBlocks(t *testing.T) {
||||||| base
// staysFor is the verdict on a first leader that ought to go.
func (l *toy) staysFor(length time.Duration, work func()) error {
	for began := l.w.now; l.changes == 0; work() {
		if l.w.now.Sub(began) > length {
			return errors.New("the leader stays")
		}
	}
	return nil
}

func TestAnOldLargeCallBuysALeaderNoTime(t *testing.T) {
	const bytes = 60_000
	for _, warns := range []bool{false, true} {
		w := newWorld(t)
		l := w.cash
		old, _ := l.call("alice", "put "+strings.Repeat("x", bytes))
		l.pause, l.censor = 130*ms, func(p *wire.Payload) { p.Calls = append(p.Calls, old.Raw) }
		verdict := l.staysFor(8*time.Second, func() {
			for seat := 1; warns && seat < 7; seat++ {
				l.seat(seat).hearFrom(l.seat(0), mesh.Clock, encode(&nodepb.Pulse{Large: bytes}))
			}
			l.load(l.pause+10*ms, "put")
		})
		if warns {
			knownbug.Expect(t, verdict, "the leader stays")
		} else {
			w.must(verdict)
		}
	}
}

// Seats 1 and 2 stand in for the two liars, whose shares never come. Seats 3 and 4 get no block for 0.8 s in every 2 s.
func TestALeaderThatKeepsBlocksFromTwoFollowersIsReplaced(t *testing.T) {
=======
// staysFor is the verdict on a first leader that ought to go.
func (l *toy) staysFor(length time.Duration, work func()) error {
	for began := l.w.now; l.changes == 0; work() {
		if l.w.now.Sub(began) > length {
			return errors.New("the leader stays")
		}
	}
	return nil
}

func TestAnOldLargeCallBuysALeaderNoTime(t *testing.T) {
	const bytes = 60_000
	for _, warns := range []bool{false, true} {
		w := newWorld(t)
		l := w.cash
		old, _ := l.call("alice", "put "+strings.Repeat("x", bytes))
		l.pause, l.censor = 130*ms, func(p *wire.Payload) { p.Calls = append(p.Calls, old.Raw) }
		verdict := l.staysFor(8*time.Second, func() {
			for seat := 1; warns && seat < 7; seat++ {
				l.seat(seat).hearFrom(l.seat(0), mesh.Clock, encode(&nodepb.Pulse{Large: bytes}))
			}
			l.load(l.pause+10*ms, "put")
		})
		w.must(verdict)
	}
}

// The leader's one accomplice is seat 1, whose shares never come. Seats 3 and 4 get no block for 0.8 s in every 2 s.
func TestALeaderThatKeepsBlocksFromTwoFollowersIsReplaced(t *testing.T) {
>>>>>>> theirs
	w := newWorld(t)
	l := w.cash
<<<<<<< main
	newcomer := l.approveNewcomer()
	late := []*validator{l.seat(3), l.seat(5)}
	for _, v := range late {
		v.busy, v.trickles = true, true
||||||| base
	w.tamper = func(from, _ *validator, m proto.Message) bool {
		return from != l.seat(1) && from != l.seat(2) || sharesIn(m) == nil
=======
	w.tamper = func(from, _ *validator, m proto.Message) bool {
		return from != l.seat(1) || sharesIn(m) == nil
>>>>>>> theirs
	}
<<<<<<< main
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
||||||| base
	knownbug.Expect(t, l.staysFor(10*time.Second, func() {
		l.seat(3).busy, l.seat(4).busy = true, true
		l.load(800*ms, "put")
		for _, v := range []*validator{l.seat(3), l.seat(4)} {
			v.busy = false
			v.execute()
		}
		l.load(1200*ms, "put")
	}), "the leader stays")
=======
	w.must(l.staysFor(10*time.Second, func() {
		l.seat(3).busy, l.seat(4).busy = true, true
		l.load(800*ms, "put")
		for _, v := range []*validator{l.seat(3), l.seat(4)} {
			v.busy = false
			v.execute()
		}
		l.load(1200*ms, "put")
	}))
>>>>>>> theirs
}
