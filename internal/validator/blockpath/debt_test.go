package blockpath

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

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

// Seats 1 and 2 stand in for the two liars, whose shares never come.
func TestALeaderThatKeepsBlocksFromTwoFollowersIsReplaced(t *testing.T) { keepBlocksFromTwo(t, 1, 2) }

func TestALeaderWithOneAccompliceThatKeepsBlocksFromTwoFollowersIsReplaced(t *testing.T) {
	keepBlocksFromTwo(t, 1)
}

// keepBlocksFromTwo gives seats 3 and 4 no block for 0.8 s in every 2 s, and loses the shares of some other seats.
func keepBlocksFromTwo(t *testing.T, silent ...int) {
	w := newWorld(t)
	l := w.cash
	w.tamper = func(from, _ *validator, m proto.Message) bool {
		return from.l != l || !slices.Contains(silent, from.seat) || sharesIn(m) == nil
	}
	w.must(l.staysFor(10*time.Second, func() {
		l.seat(3).busy, l.seat(4).busy = true, true
		l.load(800*ms, "put")
		for _, v := range []*validator{l.seat(3), l.seat(4)} {
			v.busy = false
			v.execute()
		}
		l.load(1200*ms, "put")
	}))
}

func TestALeaderMayTakeLongOverLargeCallsThatAreNew(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	l.ordering = 130 * ms
	for range 80 {
		call, id := l.call("alice", "put "+strings.Repeat("x", 60_000))
		l.seat(0).step(func() { l.seat(0).Submit(w.now, []pool.Request{call}) })
		l.await(id, time.Second)
	}
	w.wantNoComplaint()
}

func TestAFollowerThatStallsWhileTwoSeatsAreDownDeposesNobody(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	l.seat(1).dead, l.seat(2).dead = true, true
	for range 6 {
		l.seat(3).busy = true
		l.load(800*ms, "put")
		l.seat(3).busy = false
		l.seat(3).execute()
		l.load(1200*ms, "put")
	}
	if l.changes > 0 {
		t.Errorf("%d changes of leader\n%s", l.changes, &w.log)
	}
}

func TestDelaysThatNoLeaderEndsCauseFewChanges(t *testing.T) {
	d, changes, now := newDebts()[poorExcuse], 0, time.Unix(0, 0)
	for range 3600 {
		if now = now.Add(time.Second); d.charge(now, time.Second/2) {
			d.endTerm(true)
			changes++
		}
	}
	if changes < 2 || changes > 10 {
		t.Errorf("%d changes of leader in an hour", changes)
	}
}
