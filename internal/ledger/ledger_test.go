package ledger_test

import (
	"crypto"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func (w *world) state() (all []map[string]string) {
	for _, l := range w.ledgers {
		all = append(all, l.State())
	}
	return all
}

func (w *world) wantIdle() {
	w.t.Helper()
	for _, l := range w.ledgers {
		if in := l.Inspect(); len(in.Roots) > 0 || in.Undecided+in.Unacknowledged > 0 || l.View().WakeAtMs != 0 {
			w.t.Errorf("ledger %s is not idle: %v", l.Name, in)
		}
	}
}

func TestFailureAtEachNodeRestoresEverything(t *testing.T) {
	const shape = `put k0 x add f -1 emit e %s
		start b [ put k1 x add f -1 %s call c [ put k2 x add f 1 %s call a [ put k3 x add f 1 %s ] %s ] %s ]
		start d [ put k4 x %s forward b [ add f -2 %s ] ] wait 0 wait 1 %s`
	const state = "a f 10\nb f 10\nc f 10\nb k1 \"old\""
	for place := range strings.Count(shape, "%s") {
		for _, failure := range []string{"reject no", "crash", "add f -100", "call b/s.missing [ ]"} {
			fills := slices.Repeat([]any{""}, strings.Count(shape, "%s"))
			fills[place] = failure
			w := newWorld(t, state, nil)
			before := w.state()
			w.insistIn(0, w.call("t", "a", fmt.Sprintf(shape, fills...)))
			if w.outcomes["t"].GetStatus() != wire.Status_STATUS_REJECTED || !slices.EqualFunc(before, w.state(), maps.Equal) ||
				slices.Contains(w.log, "a: event e of t") {
				t.Errorf("%q at place %d:\n%s\n%v", failure, place, strings.Join(w.log, "\n"), w.state())
			}
			w.wantIdle()
		}
	}
}

func TestAnOutcomeStatesAnExpiryThatTheLedgerOutlasts(t *testing.T) {
	w := newWorld(t, "a f 10", &wire.Limits{IdRetentionMs: 1000})
	call := w.call("t", "a", "add f -1 call b [ ]")
	want := func(status wire.Status) {
		t.Helper()
		if got := w.outcomes["t"]; got.GetStatus() != status || got.ExpiresMs != call.ExpiresMs || w.state()[0]["s/f"] != "9" {
			t.Fatalf("for an expiry of %d, got %v and %v", call.ExpiresMs, got, w.state())
		}
	}
	w.submit(call)
	call.ExpiresMs += 60_000 // Signed afresh while it runs, and then again.
	w.submit(call)
	w.settle()
	want(wire.Status_STATUS_COMMITTED)
	call.ExpiresMs += 60_000
	w.submit(call)
	want(wire.Status_STATUS_COMMITTED)
	w.pass(call.ExpiresMs - w.nowMs)
	w.submit(call)
	want(wire.Status_STATUS_COMMITTED)
	w.pass(5000)
	w.submit(call)
	want(wire.Status_STATUS_COMMITTED)
}

func TestADryRunShowsOnlyHoldsThatEverySignerMayRead(t *testing.T) {
	for signers, want := range map[string]string{"alice": "[a/s/k a/s/own-alice] 2", "alice bob": "[a/s/k] 3"} {
		w := newWorld(t, "a k 1", nil)
		call := w.call("t", "a", "add k 1 get own-alice get own-bob get secret")
		call.Signers, call.DryRun = strings.Fields(signers), true
		w.submit(call)
		var trace wire.Trace
		if err := proto.Unmarshal(w.outcomes["t"].GetTrace(), &trace); err != nil {
			t.Fatal(err)
		}
		var keys []string
		for _, h := range trace.Spans[0].Holds {
			keys = append(keys, h.Key)
		}
		if got := fmt.Sprint(keys, trace.Spans[0].HiddenHolds); got != want {
			t.Errorf("%s saw %s, want %s", signers, got, want)
		}
	}
}

func TestThousandDebitsAgainstFundsForSixHundred(t *testing.T) {
	w := newWorld(t, "c funds 6000", nil)
	for _, root := range []string{"a", "b"} {
		var calls []*wire.Call
		for n := range 500 {
			calls = append(calls, w.call(fmt.Sprint(root, n), root, "call c [ add funds -10 ]"))
		}
		w.submit(calls...)
	}
	w.deliver(w.ledger("a"), w.ledger("c"))
	w.deliver(w.ledger("b"), w.ledger("c"))
	w.settle()
	counts := map[string]int{}
	for _, outcome := range w.outcomes {
		counts[outcome.GetFault().GetCode()]++
	}
	if !maps.Equal(counts, map[string]int{"": 600, contract.Insufficient: 400}) || w.ledger("c").State()["s/funds"] != "0" {
		t.Errorf("outcomes by code %v, state %v", counts, w.state())
	}
	w.wantIdle()
}

func TestCallsOfOneBlockAreAsOldAsTheirOrder(t *testing.T) {
	w := newWorld(t, "", nil)
	var calls []*wire.Call
	for n := range 20 {
		calls = append(calls, w.call(fmt.Sprint("t", n), "a", "put k x call b [ put j x ]"))
	}
	w.submit(calls...)
	w.settle()
	for n, call := range calls[1:] {
		if before, outcome := w.outcomes[calls[n].Id], w.outcomes[call.Id]; outcome.GetHeight() <= before.GetHeight() {
			t.Errorf("%s got the lock before %s", call.Id, before.Id)
		}
	}
}

func TestOnlyACallsFirstCopyCountsAsStarted(t *testing.T) {
	w := newWorld(t, "", nil)
	call := testbed.SignCall(w.call("once", "a", `[]`), 1)
	for _, want := range []int{1, 0} {
		if got := w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{call, call}}).Started; got != want {
			t.Errorf("%d calls started, want %d", got, want)
		}
	}
}

func TestBadDeliveriesAreRefused(t *testing.T) {
	recertify := func(d *wire.Delivery, set *wire.ValidatorSet, change func(*wire.Header)) {
		header := &wire.Header{}
		if err := proto.Unmarshal(d.Certificate.Header, header); err != nil {
			t.Fatal(err)
		}
		change(header)
		d.Certificate = testbed.Certify(set, testbed.Quorum, testbed.Encode(header))
	}
	for name, spoil := range map[string]func(*world, *wire.Delivery, *wire.ValidatorSet){
		"four signatures": func(_ *world, d *wire.Delivery, set *wire.ValidatorSet) {
			d.Certificate = testbed.Certify(set, 0b1111, d.Certificate.Header)
		},
		"another ledger's validators": func(w *world, d *wire.Delivery, _ *wire.ValidatorSet) {
			recertify(d, w.ledger("c").View().Validators, func(*wire.Header) {})
		},
		"a wrong epoch": func(_ *world, d *wire.Delivery, set *wire.ValidatorSet) {
			recertify(d, set, func(h *wire.Header) { h.Epoch++ })
		},
		"another consortium": func(_ *world, d *wire.Delivery, set *wire.ValidatorSet) {
			recertify(d, set, func(h *wire.Header) { h.Consortium = make([]byte, 32) })
		},
		"a changed byte in the batch":  func(_ *world, d *wire.Delivery, _ *wire.ValidatorSet) { d.Batches[1][20] ^= 1 },
		"a changed byte in the head":   func(_ *world, d *wire.Delivery, _ *wire.ValidatorSet) { d.Head.Leaf[12] ^= 1 },
		"a changed byte in the header": func(_ *world, d *wire.Delivery, _ *wire.ValidatorSet) { d.Certificate.Header[60] ^= 1 },
		"a gap": func(_ *world, d *wire.Delivery, _ *wire.ValidatorSet) {
			d.First, d.Batches = 2, d.Batches[1:]
		},
		"swapped batches": func(_ *world, d *wire.Delivery, _ *wire.ValidatorSet) { slices.Reverse(d.Batches) },
		"another destination": func(w *world, d *wire.Delivery, _ *wire.ValidatorSet) {
			proto.Reset(d)
			proto.Merge(d, w.pending(w.ledger("a"), w.ledger("c")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "", nil)
			a, b := w.ledger("a"), w.ledger("b")
			w.submit(w.call("t1", "a", "start c [ ] call b [ put k1 x ]"))
			w.submit(w.call("t2", "a", "start c [ ] call b [ put k2 x ]"))
			delivery := proto.CloneOf(w.pending(a, b))
			spoil(w, delivery, a.View().Validators)
			w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{delivery}})
			if b.Received("a") != 0 || len(w.holds()) > 0 {
				t.Fatalf("the delivery was consumed: %v", w.holds())
			}
			if w.settle(); len(b.State()) != 2 {
				t.Errorf("the real delivery did not follow: %v", w.log)
			}
		})
	}
}

func TestDecisionDeliveredTwiceIsAppliedOnce(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	a, b := w.ledger("a"), w.ledger("b")
	w.submit(w.call("t", "a", "call b [ add f 5 ]"))
	w.deliver(a, b)
	w.deliver(b, a)
	decision, whole := w.pending(a, b), a.Delivery(b, 1, 2)
	w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{decision, decision}})
	w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{whole, decision}})
	if w.settle(); b.State()["s/f"] != "5" {
		t.Errorf("state %v", b.State())
	}
	w.wantIdle()
}

func TestBacklogIsDeliveredInParts(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	a, b := w.ledger("a"), w.ledger("b")
	for n := range 3 {
		w.submit(w.call(fmt.Sprint("t", n), "a", "call b [ add f 5 ]"))
	}
	for last := range uint64(3) {
		w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{a.Delivery(b, max(last, 1), last+1)}})
		if b.Received("a") != last+1 || len(w.holds()) != int(last+1) {
			t.Fatalf("after batch %d, b has received %d and holds %v", last+1, b.Received("a"), w.holds())
		}
	}
}

func TestRetiredKeysCertifyNothing(t *testing.T) {
	w := newWorld(t, "", nil)
	a, b := w.ledger("a"), w.ledger("b")
	retired := a.View().Validators
	for seat := range uint32(seven.Seats) {
		w.rotate(a, seat)
	}
	w.submit(w.call("t1", "a", "call b [ put k1 x ]"))
	w.settle()
	w.submit(w.call("t2", "a", "call b [ put k2 x ]"))
	received := b.Received("a")
	for _, epoch := range []uint64{0, seven.Seats} {
		forged, header := w.pending(a, b), &wire.Header{}
		if err := proto.Unmarshal(forged.Certificate.Header, header); err != nil {
			t.Fatal(err)
		}
		header.Epoch = epoch
		forged.Certificate = testbed.Certify(retired, 1<<seven.Seats-1, testbed.Encode(header))
		w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{forged}})
	}
	if len(b.State()) != 1 || b.Received("a") != received {
		t.Errorf("b has %v, and has received %d batches after %d", b.State(), b.Received("a"), received)
	}
}

func TestNewEpochWaitsForItsHandover(t *testing.T) {
	w := newWorld(t, "", nil)
	a, newcomer := w.ledger("a"), testbed.Validator("newcomer")
	w.decree(a, &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Newcomer: newcomer}}})
	last := w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(newcomer, w.nowMs)}})
	calls := [][]byte{testbed.SignCall(w.call("t", "a", "put k x"), 1)}
	byNewSet := testbed.Certify(last.Header.Next, testbed.Quorum, last.HeaderBytes)
	early := w.block(a, &wire.Payload{Handover: byNewSet, Calls: calls})
	if !early.Skipped || early.Checkpoint || len(a.State()) > 0 {
		t.Fatal("the new epoch began without the old set's certificate")
	}
	if w.block(a, &wire.Payload{Calls: calls}); len(a.State()) != 1 {
		t.Errorf("the new epoch did not begin: %v", w.log)
	}
}

func TestForgedRequestsGetNoAnswer(t *testing.T) {
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	call := w.call("t", "a", "put k x")
	call.Signers = []string{"alice", "bob"}
	genuine := testbed.SignCall(call, 1)
	altered := slices.Clone(genuine)
	altered[len(altered)-1] ^= 1
	alice, bob, mallory := testbed.KeyOf("alice"), testbed.KeyOf("bob"), testbed.KeyOf("mallory")
	query := &wire.Query{Ledger: "a", Signer: testbed.Auditor, Nonce: make([]byte, 16), ExpiresMs: w.nowMs, Keys: []string{"s/k"}}
	testbed.SignQuery(query)
	proposal := &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "bob"}}}
	a.Decree(proposal)
	approvers := []crypto.Signer{mallory}
	for _, validator := range a.View().Validators.Validators[:seven.Quorum-1] {
		approvers = append(approvers, testbed.Key(validator.NodeKey))
	}
	w.block(a, &wire.Payload{
		Calls: [][]byte{
			altered, must(request.SignCall(call, 1, mallory, bob)), must(request.SignCall(call, 1, alice, mallory)), []byte("junk"),
		},
		Queries: [][]byte{must(request.SignQuery(query, mallory))},
		Decrees: [][]byte{must(request.SignDecree(proposal, approvers...))},
	})
	if len(w.log) > 0 {
		t.Fatalf("forgeries were answered: %v", w.log)
	}
	if w.block(a, &wire.Payload{Calls: [][]byte{genuine}}); len(a.State()) != 1 {
		t.Errorf("the genuine call did not commit: %v", w.log)
	}
}

func TestTwoLiarsCannotMoveTime(t *testing.T) {
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	seats := a.View().Validators.Validators
	for _, lie := range []int64{math.MinInt64, 0, math.MaxInt64} {
		w.nowMs += 1000
		w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(seats[5], lie), a.Reading(seats[6], lie)}})
		if a.View().TimeMs != w.nowMs {
			t.Errorf("with two readings of %d, the time is %d and not %d", lie, a.View().TimeMs, w.nowMs)
		}
	}
}

func TestLiarsCannotReplayAReadingFromAWrongClock(t *testing.T) {
	const hour = 3600_000
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	seats := a.View().Validators.Validators
	wrong := a.Reading(seats[4], w.nowMs+hour)
	w.block(a, &wire.Payload{Readings: []*wire.Reading{wrong}})
	w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(seats[4], w.nowMs)}})
	lies := []*wire.Reading{a.Reading(seats[5], w.nowMs+hour), a.Reading(seats[6], w.nowMs+hour)}
	w.block(a, &wire.Payload{Readings: append(lies, wrong)})
	if a.View().TimeMs != w.nowMs {
		t.Errorf("the time is %d and not %d", a.View().TimeMs, w.nowMs)
	}
}

func TestAClockThatWasPutRightIsNoLongerAFault(t *testing.T) {
	const hour = 3600_000
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	for _, seat := range a.View().Validators.Validators[3:] {
		w.nowMs += 1000
		w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(seat, w.nowMs+hour)}})
		w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(seat, w.nowMs)}})
		if a.View().TimeMs != w.nowMs {
			t.Fatalf("after %s was an hour ahead, the time is %d and not %d", seat.Name, a.View().TimeMs, w.nowMs)
		}
	}
}

func TestTreesPastALimitAreRejected(t *testing.T) {
	for name, within := range map[string]func(extra int) string{
		"depth": func(n int) string {
			return strings.Repeat("call b [ ", limits.Depth+n) + strings.Repeat("] ", limits.Depth+n)
		},
		"fan-out":    func(n int) string { return strings.Repeat("start b [ ] ", limits.FanOut+n) },
		"operations": func(n int) string { return strings.Repeat("peek k ", limits.Operations+n) },
		"key":        func(n int) string { return "get " + strings.Repeat("k", limits.KeyBytes-len("s/")+n) },
	} {
		for extra, want := range []wire.Status{wire.Status_STATUS_COMMITTED, wire.Status_STATUS_REJECTED} {
			w := newWorld(t, "", nil)
			w.submit(w.call("t", "a", within(extra)))
			if w.settle(); w.outcomes["t"].GetStatus() != want {
				t.Errorf("%s, %d over the limit: %v", name, extra, w.outcomes["t"].GetFault())
			}
			w.wantIdle()
		}
	}
}

func TestExportedStateImportsUnchanged(t *testing.T) {
	first, second := testbed.Store{}, testbed.Store{}
	for key, value := range map[string]string{"s/balance": "5", "s/record": `{"a":1}`, "s/count": "5.0", "s/ratio": "0.5"} {
		if err := ledger.Import(first, key, []byte(value)); err != nil {
			t.Fatal(err)
		}
	}
	ledger.Export(first, func(key string, value []byte) bool { return ledger.Import(second, key, value) == nil })
	if !maps.EqualFunc(first, second, slices.Equal) || slices.Equal(first["s/balance"], first["s/count"]) {
		t.Errorf("%q became %q", first, second)
	}
	for _, bad := range []string{"-1", "9223372036854775808", "{", ""} {
		if ledger.Import(second, "s/k", []byte(bad)) == nil {
			t.Errorf("%q was imported", bad)
		}
	}
}

func TestAForwardedResultMayNotRepeatAField(t *testing.T) {
	for fields, want := range map[string]string{
		`"fee":{"tax":1}`: `t#1 committed {"fee":{"tax":1},"tax":2}`,
		`"t\u0061x":1`:    `t#1 rejected failed at a: a forwarded call's result and the fields added to it both have "tax"`,
	} {
		w := newWorld(t, "", nil)
		w.submit(w.call("t", "a", `say `+fields+` forward b [ forward c [ say "tax":2 ] ]`))
		if w.settle(); describe(w.outcomes["t"]) != want {
			t.Errorf("got %s, want %s", describe(w.outcomes["t"]), want)
		}
	}
}

func TestADeliveryWithNoBatchesHidesNoForgery(t *testing.T) {
	w := newWorld(t, "", nil)
	w.submit(w.call("t", "a", "call b [ ]"))
	payload := &wire.Payload{Version: limits.Format, Deliveries: []*wire.Delivery{w.ledger("a").Delivery(w.ledger("b"), 1, 0)}}
	for _, want := range []bool{false, true} {
		if got := ledger.Decode(testbed.Consortium, "b", testbed.Encode(payload), testbed.Verifier{}).Forged; got != want {
			t.Errorf("with the calls %q, Forged is %t", payload.Calls, got)
		}
		payload.Calls = [][]byte{[]byte("junk")}
	}
}
