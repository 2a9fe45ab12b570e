package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

func TestAValidatorThatWasCutOffDoesNotBlameItsLeaderForWhatItHeld(t *testing.T) {
	w := newWorld(t)
	l, v := w.cash, w.cash.seat(3)
	l.load(time.Second, "put")
	w.run(100 * ms)
	w.tamper, v.busy = func(from, to *validator, _ proto.Message) bool { return from != v && to != v }, true
	id := v.submit("alice", "put")
	w.run(4 * time.Second)
	l.load(12*leastGap, "put")
	w.tamper, v.busy = nil, false
	v.execute()
	w.run(5 * ms)
	v.step(func() { v.Connected(w.now, l.seat(0).peer.Key) })
	l.await(id, time.Second)
	w.wantNoComplaint()
}

func TestADistantLedgersNextLeaderHasRoomForTheBacklogOfItsSteadyLoad(t *testing.T) {
	const perSecond = 1 << 20
	w := newWorld(t)
	w.delay = 5 * ms
	l, payload := w.cash, noise(perSecond/400)
	for range 1600 {
		l.seat(0).submit("alice", "put "+payload)
		w.run(time.Second / 400)
	}
	l.elect(1)
	l.seat(1).step(func() {})
	l.seat(2).step(func() {})
	if room, window := l.seat(1).links.room, l.seat(2).links.window(); min(room, window) < perSecond/5 || room > perSecond/2 {
		t.Errorf("it has room for %d bytes, and a follower may forward %d", room, window)
	}
}

func TestALeaderIsNotBlamedForASlowFollowerThatEveryQuorumNeeds(t *testing.T) {
	w := newWorld(t)
	w.delay = 5 * ms
	l := w.cash
	l.load(time.Second, "put")
	l.seat(5).dead, l.seat(6).dead = true, true
	l.load(3*time.Second, "put")
	l.seat(4).slow = 300 * ms
	if l.load(10*time.Second, "put"); l.leader != 0 {
		t.Errorf("seat %d leads\n%s", l.leader, &w.log)
	}
}
