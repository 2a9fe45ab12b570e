package blockpath

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

func TestCallSurvivesALostProposalAndADeadLeader(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	l.censor = func(p *wire.Payload) { p.Calls, l.censor = nil, nil }
	l.await(l.seat(1).submit("alice", "put"), crossing)

	l.seat(0).dead, l.seat(6).wakes = true, 0
	l.pause = time.Hour
	id := l.seat(2).submit("alice", "put")
	if w.run(200 * ms); l.seat(6).wakes == 0 {
		t.Fatal("the other validators do not expect a block")
	}
	l.elect(1)
	l.await(id, crossing)
}

func TestTheFollowersOfABusyLedgerSoonMissADeadLeader(t *testing.T) {
	w := newWorld(t)
	w.cash.load(time.Second, "fx put")
	w.cash.seat(0).dead = true
	w.until("another leads", 200*ms, func() bool { return w.cash.changes > 0 })
}

func TestEveryoneComplainsOfCensorshipAndOfNothingElse(t *testing.T) {
	for name, censor := range map[string]func(*wire.Payload){
		"no calls":    func(p *wire.Payload) { p.Calls = nil },
		"no readings": func(p *wire.Payload) { p.Readings = nil },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.cash.censor = censor
			if took := w.cash.await(w.cash.seat(3).submit("alice", "put"), 1500*ms); w.cash.changes != 1 || took < 500*ms {
				t.Errorf("%d changes of leader in %v", w.cash.changes, took)
			}
			for range 30 {
				w.cash.await(w.cash.seat(3).submit("alice", "put"), crossing)
			}
		})
	}
}

func TestSlowBlocksAreNotCensorship(t *testing.T) {
	w := newWorld(t)
	w.cash.work = 2 * time.Second
	w.cash.block()
	w.cash.block()
	w.cash.await(w.cash.seat(3).submit("alice", "put"), 5*time.Second)
	w.run(10 * time.Second)
	w.wantNoComplaint()
}

func TestForwardedForgeriesAreNeitherOrderedNorMissed(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	spoiled, _ := l.call("alice", "put")
	spoiled.Raw[len(spoiled.Raw)-5] ^= 1
	impostor, _ := l.call("mallory", "put")
	good, id := l.call("alice", "put")
	offer := encode(&nodepb.Offer{Calls: [][]byte{spoiled.Raw, impostor.Raw, {1, 2}, good.Raw}})
	l.each(func(v *validator) { v.hearFrom(l.seat(6), mesh.Pool, offer) })
	l.await(id, crossing)
	w.run(crossing)
	l.seat(0).hearFrom(l.seat(6), mesh.Pool, offer)
	w.run(3 * time.Second)
	if waiting := l.seat(2).Load().Waiting; waiting > 0 || l.outcomes[id].GetRepeated() {
		t.Fatalf("%d wait, or one was ordered twice", waiting)
	}
	w.wantNoComplaint()
}

func TestACallWhoseKeyIsReplacedOnItsWayIsNotMissed(t *testing.T) {
	w := newWorld(t)
	l, v := w.cash, w.cash.seat(3)
	member := &wire.Member{Name: "alice", PublicKey: testbed.KeyOf("a new key")}
	decree := l.Decree(&wire.Proposal{Change: &wire.Proposal_Member{Member: member}})
	v.step(func() { v.Submit(w.now, []pool.Request{{Kind: pool.Decree, Raw: decree}}) })
	w.run(crossing)
	v.submit("alice", "put")
	v.submit("alice", "put")
	if w.run(3 * time.Second); v.Load().Waiting > 0 || len(v.dropped) != 2 {
		t.Fatalf("%d calls wait for ever, and the senders of %d were told", v.Load().Waiting, len(v.dropped))
	}
	w.wantNoComplaint()
}

func TestQueuedWorkGoesOneBlockAtATimeWithNoGap(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	l.work = 50 * ms
	for range 100 {
		l.seat(0).submit("alice", "burn")
	}
	w.run(300 * ms)
	for range 20 {
		if under := len(l.blocks) - l.seat(0).next; under > 1 {
			t.Fatalf("%d blocks are under way", under)
		}
		l.await(l.seat(0).submit("bob", "put"), l.work+leastGap)
		w.run(7 * ms)
	}
	w.wantNoComplaint()
}

// The leader checks one offer after another, and a follower's votes wait behind them.
func TestCallsThatComeCloseTogetherShareOffers(t *testing.T) {
	const calls, gaps = 100, 2
	w := newWorld(t)
	w.cash.await(w.cash.seat(3).submit("alice", "put"), crossing)
	w.run(time.Second)
	w.forget()
	var last string
	for n := range calls {
		if last = w.cash.seat(3).submit("alice", "put"); n == 0 && w.messages[mesh.Pool] != 1 {
			t.Error("the first call was held back")
		}
		w.run(gaps * leastGap / calls)
	}
	if w.cash.await(last, crossing); w.messages[mesh.Pool] > 16 {
		t.Errorf("%d calls went in %d offers", calls, w.messages[mesh.Pool])
	}
}

func TestAProposalBesideASwitchIsRefusedOrOrdered(t *testing.T) {
	w := newWorldIn(t, limits.SharedFormat)
	l := w.cash
	l.each(func(v *validator) { v.TakesAll, v.Speaks = true, func([]byte) uint32 { return limits.Format } })
	leader := l.seat(l.leader)
	upgrade := l.Decree(&wire.Proposal{Change: &wire.Proposal_Upgrade{Upgrade: &wire.Upgrade{Format: uint32(rule.OpenProposals)}}})
	next := l.Decree(&wire.Proposal{
		ExpiresMs: w.now.Add(time.Hour).UnixMilli(), Change: &wire.Proposal_Limits{Limits: &wire.Limits{Trees: 900}},
	})
	submit := func(decree []byte) (taken bool) {
		leader.step(func() { taken = leader.Submit(w.now, []pool.Request{{Kind: pool.Decree, Raw: decree}})[0] })
		return taken
	}
	if submit(next) || !submit(upgrade) {
		t.Fatal("before the switch, the leader must take the switch and not the proposal that needs it")
	}
	// A follower executes the switch first, and passes the proposal on.
	leader.hearFrom(l.seat(3), mesh.Pool, encode(&nodepb.Offer{Height: l.View().Height + 1, Decrees: [][]byte{next}}))
	if w.run(time.Second); l.View().Enacted != 2 {
		t.Fatalf("the ledger is in format %d, and has enacted %d proposals", l.View().Format, l.View().Enacted)
	}
}
