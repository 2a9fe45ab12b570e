package blockpath

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/pool"
)

func TestALeaderAddsNothingToABacklogOfLargeProposals(t *testing.T) {
	w := newWorld(t)
	w.delay = 20 * ms
	w.cash.load(time.Second, "put")
	w.run(time.Second)
	v := w.cash.seat(0)
	v.step(func() {})
	v.proposer.pool.Add(w.now, pool.Client, pool.Request{Submitter: "alice", Raw: []byte("a call")})
	mayPropose := func(bytes int) bool {
		requests := slices.Repeat([]pool.Request{{Raw: make([]byte, bytes)}}, 1+v.links.room/bytes)
		v.proposer.proposals = slices.Repeat([]proposal{{largeBytes: largeBytes(requests), at: v.proposer.now}}, 2)
		return v.proposer.mayPropose()
	}
	if !mayPropose(1000) {
		t.Error("it waits for blocks of small calls")
	}
	if mayPropose(60_000) {
		t.Error("it proposes behind two blocks that are full of large calls")
	}
}

func TestALeaderThatStaysThroughAHandoverKeepsItsRoom(t *testing.T) {
	w := newWorld(t)
	w.delay = 5 * ms
	w.cash.load(time.Second, "put")
	l := w.cash.seat(0).links
	measured := l.room
	l.ordered = 1 << 20
	l.newLeader()
	if l.room != measured {
		t.Errorf("its room has gone from %d bytes to %d", measured, l.room)
	}
}

func TestALeaderDoesNotInheritTheRoomOfAShortBurst(t *testing.T) {
	w := newWorld(t)
	w.delay = 5 * ms
	w.cash.load(3*time.Second, "put")
	l := w.cash.seat(1).links
	for range 10 {
		l.now = l.now.Add(50 * ms)
		l.followLinks(Block{Payload: make([]byte, 1<<20)}, nil, inputs{})
	}
	l.newLeader()
	if sending := time.Duration(l.room) * perLargeByte; sending > longestSending {
		t.Errorf("its first block may take %v to send", sending)
	}
}
