package blockpath

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// These tests pin where each rule begins to apply: what is not yet censorship, waste or overload, and what already is.

func TestAnotherLedgersWordThrottlesNothing(t *testing.T) {
	w := newWorld(t)
	door := w.cash.seat(0)
	limit, gap := door.Load().Limit, door.Gap()
	reports := [][]byte{binary.BigEndian.AppendUint32(nil, 60e6), encode(&nodepb.Pulse{Contention: new(uint32(60e6))})}
	for range 20 {
		w.fx.each(func(from *validator) {
			for channel := range mesh.Channel(16) {
				for _, report := range reports {
					door.hearFrom(from, channel, report)
				}
			}
		})
		w.cash.await(door.submit("alice", "put"), crossing)
		w.run(50 * ms)
	}
	if after := door.Load(); after.Limit < limit || door.Gap() != gap {
		t.Errorf("the limit on calls went from %d to %d, and the gap from %v to %v", limit, after.Limit, gap, door.Gap())
	}
}

func TestASlowLedgerHoldsBackNoCallThatDoesNotNeedIt(t *testing.T) {
	w := newWorld(t)
	door := w.cash.seat(0)
	w.fx.work = 400 * ms
	for range 200 {
		for range 10 {
			door.submit("alice", "fx put")
		}
		w.run(10 * ms)
	}
	calls := make([]pool.Request, 200)
	for i := range calls {
		calls[i], _ = w.cash.call("bob", "put")
	}
	door.step(func() {
		if slices.Contains(door.Submit(w.now, calls), false) {
			t.Errorf("a bystander is refused, at a limit of %d", door.Load().Limit)
		}
	})
	w.cash.await(door.submit("carol", "put"), crossing)
}

// The second liar is silent, so the leader goes only if three honest validators complain.
func TestThreeHonestValidatorsComplainOfALeaderThatHoldsTheTimeBack(t *testing.T) {
	w := newWorld(t)
	w.cash.seat(1).dead = true
	w.cash.censor = func(p *wire.Payload) { p.Readings = nil }
	w.until("another leads", 7*time.Second, func() bool { return w.cash.changes > 0 })
}

func TestCensorshipNeedsTimeAndBlocks(t *testing.T) {
	for name, c := range map[string]struct {
		waited           time.Duration
		blocks           uint64
		spread, censored bool
	}{
		"just arrived":      {10 * ms, 0, false, false},
		"fast blocks":       {100 * ms, 50, false, false},
		"no blocks":         {200 * ms, 0, true, false},
		"slow blocks":       {5 * time.Second, 3, true, false},
		"left out of many":  {2 * time.Second, 20, true, true},
		"spread beforehand": {600 * ms, 20, true, false},
	} {
		w := newWorld(t)
		v := w.cash.seat(3)
		v.submit("alice", "put")
		view := *v.view
		view.Height += c.blocks
		v.view = &view
		now := w.now.Add(c.waited)
		spreads := func(out Output) bool {
			follower := w.cash.seat(6).Self
			return slices.ContainsFunc(out.Sends, func(m mesh.Message) bool { return m.Channel == mesh.Pool && m.To == follower })
		}
		if out := v.Advance(now); spreads(out) != c.spread || out.Complain != c.censored {
			t.Errorf("%s: spread %v, censored %v", name, spreads(out), out.Complain)
		}
		v.Follow(now, 1, true)
		if out := v.Advance(now.Add(ms)); spreads(out) || out.Complain {
			t.Errorf("%s: a new leader is blamed at once", name)
		}
	}
}

func TestCountTellsFreshInputsFromStale(t *testing.T) {
	call := func(submitter string) *request.Call {
		return &request.Call{Call: &wire.Call{Signers: []string{submitter}}}
	}
	view := func(cash, fx uint64) *ledger.View {
		return &ledger.View{Peers: map[string]*ledger.Peer{"cash": {Received: cash}, "fx": {Received: fx}}}
	}
	block := &ledger.Block{
		Calls:      []*request.Call{call("ann"), call("ann"), call("bob")},
		Queries:    make([]*request.Query, 1),
		Deliveries: []*wire.Delivery{{Batches: make([][]byte, 3)}, {Batches: make([][]byte, 4)}},
	}
	got := countInputs(Block{Decoded: block, Result: &ledger.Result{Started: 2, View: view(7, 9)}}, view(5, 9), view(5, 9))
	if want := (inputs{fresh: 5, stale: 6, staleBatches: 5, parties: 3}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestFewLeadersGoInAnHourIfAllSeemSlow(t *testing.T) {
	v := newWorld(t).cash.seat(3)
	const work, pause = 10 * ms, 140 * ms
	v.pace.effort = work
	changes := 0
	for range time.Hour / (work + pause) {
		v.now = v.now.Add(work + pause)
		if v.judge.charge(pause-v.lull(), dawdling); v.out.Complain {
			v.out.Complain, changes = false, changes+1
			v.judge.newTerm(0)
		}
	}
	if changes == 0 || changes > 13 {
		t.Errorf("%d leaders went", changes)
	}
}

func TestWorkThatIsLeftOverHasItsBlockAtOnce(t *testing.T) {
	w := newWorld(t)
	height := len(w.cash.blocks)
	for range 40 {
		w.cash.seat(0).submit("alice", "burn")
	}
	if w.run(5 * leastGap); len(w.cash.blocks)-height < 10 {
		t.Fatalf("%d blocks in five gaps", len(w.cash.blocks)-height)
	}
}

func TestTheSlowPathNeedsNoCarrier(t *testing.T) {
	w := newWorld(t)
	w.tamper = func(from, to *validator, _ proto.Message) bool {
		return from.l == to.l || from.l != w.cash || from.seat > seven.Faulty
	}
	w.cross(slowCrossing)
	w.tamper = nil
	w.settle()
}

func TestNobodyComplainsOfAnHonestLeaderWhoseBatchesCrossSlowLinks(t *testing.T) {
	w := newWorld(t)
	w.delay = 400 * ms
	w.cash.load(time.Second, "put") // A validator learns the round trip as it executes a block.
	w.fx.load(2*time.Second, "put")
	w.cash.load(3*time.Second, "fx put")
	if w.run(10 * time.Second); w.cash.changes+w.fx.changes > 0 || strings.Contains(w.log.String(), censoring) {
		t.Fatal(&w.log)
	}
}

func TestADeliveryIsTakenOnceAndOnlyIfItFits(t *testing.T) {
	w := newWorld(t)
	leader := w.fx.seat(0)
	w.fx.pause = time.Hour
	w.cash.seat(0).submit("alice", "fx put")
	w.run(crossing)
	taken := func(budget int) int {
		deliveries, _ := leader.carrier.takeDeliveries(budget)
		return len(deliveries)
	}
	if taken(100) != 0 || taken(deliveryBytes) != 1 || taken(deliveryBytes) != 0 {
		t.Fatal("a delivery should be taken once, and only if it fits")
	}
	if leader.proposer.reoffer(); taken(deliveryBytes) != 1 {
		t.Fatal("it was not offered again")
	}
}
