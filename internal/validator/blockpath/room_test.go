package blockpath

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// shape makes each block take as long as six copies of it do on an uplink, and returns the size of the largest.
func (l *toy) shape(mbit int) (largest *int) {
	largest = new(int)
	l.censor = func(p *wire.Payload) {
		*largest = max(*largest, p.SizeVT())
		l.pause = time.Duration(p.SizeVT()*(seven.Seats-1)*8/mbit) * time.Microsecond
		l.ordering = l.pause + ms
	}
	return largest
}

func TestABurstGoesInBlocksThatTheLinksCarryAndIsSentOnce(t *testing.T) {
	for name, c := range map[string]struct{ calls, bytes, mbit, least, most int }{
		"large calls":  {60, 60_000, 100, 60_000, 200_000},
		"small calls":  {1500, 1000, 100, 50_000, 200_000},
		"a fast link":  {1500, 1000, 10_000, 250_000, limits.PayloadBytes},
		"half as fast": {60, 60_000, 50, 60_000, 130_000},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			largest, ids, first := w.cash.shape(c.mbit), []string{}, len(w.cash.blocks)
			w.forget()
			for n := range c.calls {
				ids = append(ids, w.cash.seat(2+n%2).submit(members[n%3], "put "+strings.Repeat("x", c.bytes)))
			}
			w.until("all have outcomes", 6*time.Second, func() bool {
				return !slices.ContainsFunc(ids, func(id string) bool { return w.cash.outcomes[id] == nil })
			})
			ordered := 0
			for _, b := range w.cash.blocks[first:] {
				ordered += len(b.Payload)
			}
			if w.wantNoComplaint(); *largest < c.least || *largest > c.most || w.bytes[mesh.Pool] > ordered*3/2 {
				t.Errorf("blocks had up to %d bytes and %d in all, and %d were forwarded", *largest, ordered, w.bytes[mesh.Pool])
			}
		})
	}
}

func TestCertificatesMayWaitBehindTheProposalsOfABurst(t *testing.T) {
	w := newWorld(t)
	w.cash.shape(100)
	var last string
	for range 1500 {
		last = w.cash.seat(0).submit("alice", "put "+strings.Repeat("x", 2000))
	}
	w.run(300 * ms)
	w.tamper = func(from, to *validator, message proto.Message) bool {
		notice, late := message.(*nodepb.Notice)
		if late = late && from.leads(); late {
			w.after(from.patience()*5/4, func() { to.hearFrom(from, mesh.Shares, encode(notice)) })
		}
		return !late
	}
	w.cash.await(last, 3*time.Second)
	w.wantNoComplaint()
}

func TestPayloadsThatCompressWellEarnNoRoomForThoseThatDoNot(t *testing.T) {
	w := newWorld(t)
	v := w.cash.seat(0)
	for range 20 { // Six copies of each are sent at 100 Mbit/s.
		packed := v.links.room / 20
		took := v.links.latency + time.Duration(packed)*time.Microsecond/2
		v.links.measure(Block{Seen: w.now, Began: w.now.Add(took), Packed: packed}, v.links.room)
	}
	if v.links.room > 200_000 {
		t.Fatalf("a block may now have %d bytes", v.links.room)
	}
}

func TestABacklogOfBatchesCrossesOnceToALedgerWithSlowLinks(t *testing.T) {
	w := newWorld(t)
	w.fx.shape(100)
	w.forget()
	var last string
	for range 60 {
		last = w.cash.seat(0).submit("alice", "fx put "+noise(60_000))
	}
	w.cash.await(last, 4*time.Second)
	if w.wantNoComplaint(); w.bytes[mesh.Relay] > 60*60_000*3/2 {
		t.Errorf("%d bytes were carried", w.bytes[mesh.Relay])
	}
}

func TestWarningsOfLargeBlocksAreBelievedOnlyOfTheLeaderAndNotForEver(t *testing.T) {
	w := newWorld(t)
	v, warning := w.cash.seat(3), encode(&nodepb.Pulse{Large: limits.BatchBytes})
	if v.hearFrom(w.cash.seat(6), mesh.Clock, warning); v.Stretch() > leastGap {
		t.Fatal("a follower was believed")
	}
	if v.hearFrom(w.cash.seat(0), mesh.Clock, warning); v.Stretch() < greatestStretch || v.Gap() > leastGap {
		t.Fatalf("after a warning the stretch is %v, and the gap %v", v.Stretch(), v.Gap())
	}
	for range 5 {
		w.cash.load(time.Second, "put")
		v.hearFrom(w.cash.seat(0), mesh.Clock, warning)
	}
	if v.Stretch() > leastGap {
		t.Fatal("it is still believed")
	}
}

func TestALeaderThatReturnsStillOwesItsFalseWarnings(t *testing.T) {
	w := newWorld(t)
	v, warning := w.cash.seat(3), encode(&nodepb.Pulse{Large: limits.BatchBytes})
	for _, c := range []struct {
		seat     int
		believed bool
	}{{0, true}, {1, true}, {0, false}} {
		w.cash.elect(c.seat)
		w.run(5 * time.Second)
		if v.hearFrom(w.cash.seat(c.seat), mesh.Clock, warning); v.Stretch() > leastGap != c.believed {
			t.Fatalf("after a warning of seat %d, the stretch is %v", c.seat, v.Stretch())
		}
	}
}

func TestSmallWarningsDoNotProlongALargeOne(t *testing.T) {
	w := newWorld(t)
	v := w.cash.seat(3)
	v.hearFrom(w.cash.seat(0), mesh.Clock, encode(&nodepb.Pulse{Large: limits.BatchBytes}))
	for range 100 {
		w.run(50 * ms)
		v.hearFrom(w.cash.seat(0), mesh.Clock, encode(&nodepb.Pulse{Large: 1}))
	}
	if v.Stretch() > leastGap {
		t.Fatalf("the stretch is still %v", v.Stretch())
	}
}

func TestSmallerInputsDoNotBearOutALargeWarning(t *testing.T) {
	const bytes = 60_000
	w := newWorld(t)
	v := w.cash.seat(3)
	old, _ := w.cash.call("alice", "put "+strings.Repeat("x", bytes))
	w.cash.censor = func(p *wire.Payload) { p.Calls = append(p.Calls, old.Raw) }
	for range 50 {
		v.hearFrom(w.cash.seat(0), mesh.Clock, encode(&nodepb.Pulse{Large: 10 * bytes}))
		w.cash.load(150*ms, "put")
	}
	if v.Stretch() > leastGap {
		t.Fatalf("the stretch is still %v", v.Stretch())
	}
}

func TestOldCallsBesideLargeBatchesDoNotCostALeaderItsWarnings(t *testing.T) {
	w := newWorld(t)
	old, _ := w.fx.call("alice", "put")
	w.fx.censor = func(p *wire.Payload) { p.Calls = append(p.Calls, old.Raw) } // Any follower can forward it.
	leader, follower := w.fx.seat(0), w.fx.seat(3)
	for range 60 {
		leader.links.room = pool.LeastRoom
		w.cash.await(w.cash.seat(0).submit("alice", "fx put "+noise(60_000)), time.Second)
	}
	if follower.Stretch() < 60*ms {
		t.Fatalf("the leader is no longer believed: the stretch is %v, and its own is %v", follower.Stretch(), leader.Stretch())
	}
}

func TestSlowSyncsDoNotPassForSlowLinks(t *testing.T) {
	const sync, mbit = 40 * ms, 1000
	w := newWorld(t)
	v := w.cash.seat(0)
	v.links.latency = 0
	for offered := 1000; offered < 1<<20; offered += offered / 50 { // The load rises slowly.
		bytes := min(offered, v.links.room)
		took := sync + time.Duration(bytes*(seven.Seats-1)*8/mbit)*time.Microsecond
		v.links.measure(Block{Seen: w.now, Began: w.now.Add(took), Packed: bytes / 2}, bytes)
	}
	if v.links.room < 400_000 {
		t.Fatalf("a block may have only %d bytes", v.links.room)
	}
}

// Votes wait behind whatever a follower sends, and it takes them to replace a leader that has stalled.
func TestAStalledLeaderDoesNotMakeFollowersFillTheirUplinks(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	l.pause = time.Hour
	for n := range 60 {
		l.seat(1+n%6).submit(members[n/6%3], "put "+strings.Repeat("x", 60_000))
	}
	const every, uplink = 100 * ms, 1_250_000 // That is 100 Mbit/s.
	for range 10 {
		w.forget()
		if w.run(every); w.bytes[mesh.Pool]/6 > uplink/2 {
			t.Fatalf("each follower has sent %d bytes in %v", w.bytes[mesh.Pool]/6, every)
		}
	}
}

func TestANewLeaderIsNotSentAsMuchAsAFasterOneTook(t *testing.T) {
	w := newWorld(t)
	l, v := w.cash, w.cash.seat(3)
	w.cash.load(100*ms, "put")
	for range 3000 {
		v.submit("alice", "put "+strings.Repeat("x", 2000))
	}
	w.until("the window has grown", time.Second, func() bool { return v.pool.Proposed() > 1<<20 })
	l.elect(1)
	l.pause = time.Hour
	if w.run(5 * leastGap); v.pool.Proposed() > 5*pool.LeastRoom {
		t.Fatalf("%d bytes are on their way", v.pool.Proposed())
	}
}

// Each block is proposed while the one before is being sent, so it has no latency of its own to take off.
func TestBlocksThatFollowCloseOnEachOtherStayShortOnSlowMachines(t *testing.T) {
	const latency = 150 * ms
	w := newWorld(t)
	v := w.cash.seat(0)
	v.links.latency, v.pace.stretch = latency, greatestStretch
	var sending time.Duration
	for range 30 {
		sending, v.links.executedAt = time.Duration(v.links.room)*perLargeByte/2, w.now
		v.links.measure(Block{Seen: w.now.Add(-latency), Began: w.now.Add(sending)}, v.links.room)
	}
	if sending > limits.SuspectAfterMs*ms/5 {
		t.Fatalf("a block takes %v to send", sending)
	}
}

func TestAStallBeforeABurstIsNotTakenForTheLatencyOfItsBlocks(t *testing.T) {
	w := newWorld(t)
	v := w.cash.seat(0)
	v.links.latency = 150 * ms
	for range 10 {
		sending := time.Duration(v.links.room) * perLargeByte / 2
		if v.links.measure(Block{Seen: w.now, Began: w.now.Add(sending)}, v.links.room); sending > leastPatience {
			t.Fatalf("a block takes %v to send", sending)
		}
	}
}

func TestBlocksGrowOnFastLinksHoweverFarApartDistanceOrSyncsKeepThem(t *testing.T) {
	for name, c := range map[string]struct{ trip, sync, apart time.Duration }{
		"24 ms away": {24 * ms, 0, 26 * ms}, "80 ms away": {80 * ms, 0, 82 * ms}, "slow syncs": {0, 40 * ms, 42 * ms},
	} {
		w := newWorld(t)
		v := w.cash.seat(0)
		v.pace.trip, v.pace.stretch, v.links.executedAt = c.trip, 0, w.now
		for range 25 { // The calls have 60 kB each.
			block := Block{Seen: w.now.Add(-2 * c.apart), Began: w.now.Add(c.apart), Effort: c.sync}
			v.links.measure(block, max(v.links.room/60_000, 1)*60_000)
		}
		if v.links.room < 1<<20 {
			t.Errorf("%s: a block may have only %d bytes", name, v.links.room)
		}
	}
}

func TestADistantLeadersBlocksAreSentWellWithinTheLullThatItIsAllowed(t *testing.T) {
	w := newWorld(t)
	v := w.cash.seat(0)
	v.pace.trip, v.links.latency, v.links.executedAt = 80*ms, 120*ms, w.now
	var sending time.Duration
	for range 30 {
		sending = time.Duration(v.links.room) * perLargeByte / 2
		v.links.measure(Block{Seen: w.now.Add(-120 * ms), Began: w.now.Add(sending)}, v.links.room)
	}
	if sending > v.lull()*3/4 {
		t.Fatalf("a block takes %v to send, and followers allow %v", sending, v.lull())
	}
}
