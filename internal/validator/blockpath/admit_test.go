package blockpath

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/internal/validator/throttle"
	"harbourline.example/calltree/wire"
)

// pass shows a validator's intake a block every 100 ms, each with so many calls, after which so many are undecided.
func (v *validator) pass(length time.Duration, calls, undecided int, closed bool) {
	view := *v.view
	view.Cut, view.Undecided = &wire.CutState{Closed: closed}, map[string]int{"alice": undecided / 2, "bob": undecided / 2}
	block := &ledger.Block{}
	for range calls {
		block.Calls = append(block.Calls, &request.Call{Raw: make([]byte, 300), Call: &wire.Call{Signers: []string{"alice"}}})
	}
	for range length / (100 * ms) {
		v.now, v.view = v.now.Add(100*ms), &view
		v.intake.admit(Block{Began: v.now, Decoded: block, Result: &ledger.Result{View: &view}})
	}
}

// burst returns how many of some calls that come at once find room.
func (v *validator) burst(calls int) (taken int) {
	for n := range calls {
		if r := (pool.Request{Kind: pool.Call, Submitter: fmt.Sprint("member", n%30)}); v.intake.admits(r) {
			v.intake.admission.take(r)
			taken++
		}
	}
	return taken
}

// The trees that were undecided at the cut stay so until it opens, and then all end in one block.
func TestALedgerThatHasBeenClosedIsNotTakenForOverloaded(t *testing.T) {
	for _, format := range []uint32{6, 7} {
		v := newWorldIn(t, format).cash.seat(0)
		view := *v.view
		view.Limits, v.view = &wire.Limits{Trees: 460_000}, &view // An idle ledger then takes a burst of 20,000.
		v.pass(5*time.Minute, 0, 2400, true)
		v.pass(400*ms, 0, 0, false)
		for range 100 {
			if v.pass(200*ms, 0, 0, false); v.Load().Limit < 20_000 {
				t.Fatalf("once it is open in format %d, it takes only %d calls", format, v.Load().Limit)
			}
		}
	}
}

// A client that loses its validator sends all its undecided calls to the next.
func TestCallsThatAreSentAgainNeedNoRoomAndTakeNone(t *testing.T) {
	w := newWorld(t)
	var ordered []pool.Request
	for range 100 {
		call, _ := w.cash.call("member0", "put")
		ordered = append(ordered, call)
	}
	leader, next := w.cash.seat(0), w.cash.seat(1)
	leader.step(func() { leader.Submit(w.now, ordered) })
	w.run(100 * ms)
	room := w.cash.seat(2).burst(100_000)
	if slices.Contains(next.Submit(next.now, ordered[:50]), false) || next.burst(100_000) != room {
		t.Error("they have taken the room of new calls")
	}
	fresh, _ := w.cash.call("member0", "put")
	if next.Submit(next.now, []pool.Request{fresh})[0] || slices.Contains(next.Submit(next.now, ordered[50:]), false) {
		t.Error("with no room left, it takes a new call, or refuses one that is sent again")
	}
}

// A stopped contract refuses each call in the block that has it, and clients then send the next attempt.
func TestCallsThatAreRefusedAtOnceAreNotTakenForOverload(t *testing.T) {
	v := newWorld(t).cash.seat(0)
	for range 300 {
		if taken := v.burst(1000); taken < 1000 {
			t.Fatalf("it takes %d calls of 1000", taken)
		}
		v.pass(100*ms, 1000, 0, false)
	}
}

func TestWithdrawalsAreTakenWhileQueriesAreHeldBack(t *testing.T) {
	w := newWorld(t)
	v := w.cash.seat(0)
	v.pass(time.Second, 100, 0, false)
	takes := func(query *wire.Query) bool {
		query.Ledger, query.Signer, query.ExpiresMs = "cash", "alice", w.now.Add(time.Minute).UnixMilli()
		parsed, ok := v.intake.parse(pool.Query, testbed.SignQuery(query), v.view)
		if !ok {
			t.Fatal("a query is malformed")
		}
		return v.Submit(v.now, []pool.Request{parsed.Request})[0]
	}
	for n := 0; takes(&wire.Query{Keys: []string{fmt.Sprint("s/", n)}}); n++ {
		if n > 1000 {
			t.Fatal("no read is held back")
		}
	}
	for n := range 400 { // The pool has room for these.
		call, _ := w.cash.call("alice", "put")
		var signed wire.SignedCall
		w.must(signed.UnmarshalVT(call.Raw))
		if !takes(&wire.Query{Inbox: &wire.InboxQuery{Action: &wire.InboxQuery_Withdraw{Withdraw: signed.Call}}}) {
			t.Fatalf("withdrawal %d is held back", n)
		}
	}
}

// All of fx's validators say, on every channel, that they are a minute behind, shed load, and have received nothing.
func TestAnotherLedgersWordCannotLowerTheLimitOnCalls(t *testing.T) {
	claims := [][]byte{
		binary.BigEndian.AppendUint32(nil, 60e6),
		encode(&nodepb.Pulse{Sheds: true}),
		encode(&relaypb.Message{Body: &relaypb.Message_Position{Position: &relaypb.Position{
			Received: &relaypb.Progress{}, Offer: &relaypb.Progress{Sequence: math.MaxUint64}, Leader: math.MaxUint32,
		}}}),
	}
	loadAfter := func(claims [][]byte) Load {
		w := newWorld(t)
		door := w.cash.seat(w.cash.leader)
		for range 10 {
			for channel := range mesh.Channel(math.MaxUint8) {
				for _, claim := range claims {
					w.fx.each(func(liar *validator) { door.hearFrom(liar, channel, claim) })
				}
			}
			w.cash.load(throttle.Period, "put")
		}
		return door.Load()
	}
	if alone, told := loadAfter(nil), loadAfter(claims); told.Limit < alone.Limit || told.Strain > alone.Strain {
		t.Errorf("the load went from %+v to %+v", alone, told)
	}
}
