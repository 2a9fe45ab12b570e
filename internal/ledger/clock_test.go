package ledger_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const year = 365 * 24 * 3600_000

func TestOneStampCannotPartTwoLedgersForGood(t *testing.T) {
	w := newWorld(t, "", nil)
	if newRogue(w).offer("b", &ledgerpb.Batch{Stamp: math.MaxInt64}) {
		t.Error("the batch was consumed")
	}
	for n, gap := range []int64{20_000, 1000, 60_000, 3600_000, year} {
		w.nowMs += gap
		id := fmt.Sprint("t", n)
		w.submit(w.fresh(id, "a", "call b [ put k x ]"))
		w.settle()
		w.wantCommitted(id)
	}
}

func TestOneStampCannotBreakSerializability(t *testing.T) {
	w := newWorld(t, "b x \"old\"\na y \"old\"", nil)
	d := newRogue(w)
	d.offer("b", &ledgerpb.Batch{Stamp: math.MaxInt64})
	w.nowMs += 11_500
	d.offer("a", &ledgerpb.Batch{Stamp: math.MaxInt64})
	w.nowMs += 1000
	w.cut["a>c"] = true // For 0.8 s, which is less than suspicion takes.
	w.submit(w.fresh("t", "a", "call b [ get x ] call c [ ] put y new"))
	w.pass(800)
	w.submit(w.fresh("u", "b", "put x new call a [ get y ]"))
	w.settle()
	w.cut["a>c"] = false
	w.pass(1000)
	w.wantNoSkew("t", "u")
}

func (w *world) wantNoSkew(readsX, readsY string) {
	w.t.Helper()
	first, second := describe(w.outcomes[readsX]), describe(w.outcomes[readsY])
	if strings.Contains(first, `committed {{x="old"}`) && strings.Contains(second, `committed {{y="old"}`) {
		w.t.Errorf("each wrote what the other read, and neither saw the other:\n%s\n%s", first, second)
	}
}

func TestAPeersStampsCannotExpireOthersTrees(t *testing.T) {
	for _, lead := range []int64{0, 1000, 1001, 12_000, 60_000} {
		w := newWorld(t, "", nil)
		d := newRogue(w)
		for n := range 5 {
			id := fmt.Sprint("t", n)
			w.submit(w.fresh(id, "a", "call b [ put k x ]"))
			d.offer("b", &ledgerpb.Batch{Stamp: w.nowMs + int64(n+1)*lead})
			w.pass(100)
			w.wantCommitted(id)
		}
	}
}

func TestAStampedBatchIsConsumedWhenItsTimeComes(t *testing.T) {
	w := newWorld(t, "", nil)
	d := newRogue(w)
	stamp := w.nowMs + 5000
	if d.offer("b", &ledgerpb.Batch{Stamp: stamp}) || w.ledger("b").View().Peers["d"].WaitsUntilMs != stamp {
		t.Fatal("it did not wait")
	}
	if w.pass(5000); w.ledger("b").View().Peers["d"].WaitsUntilMs != 0 {
		t.Fatal("the ledger did not wake for it")
	}
	d.send("b", &ledgerpb.Batch{})
}

// The root's clocks are slow, so it could still commit after the lease has lapsed on b. The news comes by way of c.
func TestWhatDependsOnALapseWaitsForTheRootsDeadline(t *testing.T) {
	w := newWorld(t, "b x \"old\"\na y \"old\"", nil)
	w.submit(w.call("t", "a", "call b [ get x ] call d [ ] put y new"))
	w.deliver(w.ledger("a"), w.ledger("b"))
	w.deliver(w.ledger("b"), w.ledger("a"))
	w.stalled, w.cut["b>a"] = w.ledger("a"), true
	w.pass(12_500)
	w.submit(w.fresh("overwrite", "b", "put x new"))
	w.submit(w.fresh("u", "c", "call b [ get x ] call a [ get y ]"))
	w.wantCommitted("overwrite")
	w.settle()
	horizon := w.ledger("c").View().HorizonMs
	if horizon != testbed.StartMs+12_000 {
		t.Fatalf("c's horizon is %d ms after the start", horizon-testbed.StartMs)
	}
	w.stalled, w.skew["a"] = nil, -12_500+9000
	w.cut["d>a"] = true
	if w.settle(); w.outcomes["u"] != nil || w.ledger("a").View().Peers["c"].WaitsUntilMs != horizon {
		t.Fatalf("a took what depends on the lapse while it could still commit: %v", w.outcomes["u"])
	}
}

// The root's time is set back after it has heard of a lapse, so its deadline no longer keeps it within the lease.
func TestARootCommitsOnlyWithinTheLease(t *testing.T) {
	w := newWorld(t, `b x "old"`, nil)
	w.skew["a"] = 20_000
	newRogue(w).send("a", &ledgerpb.Batch{Stamp: w.nowMs + 20_000})
	w.skew["a"] = 0
	w.setBack("a")
	w.submit(w.fresh("t", "a", "call b [ get x ]"), w.fresh("local", "a", "put k x"))
	if w.pass(300); w.outcomes["t"].GetFault().GetCode() != contract.Deadline {
		t.Errorf("with its lease behind the horizon: %v", w.outcomes["t"])
	}
	w.wantCommitted("local")
}

// setBack shows a ledger the readings of five seats.
func (w *world) setBack(name string) {
	l, payload := w.ledger(name), &wire.Payload{}
	for _, validator := range l.View().Validators.Validators[3:5] {
		payload.Readings = append(payload.Readings, l.Reading(validator, w.nowMs+w.skew[name]))
	}
	w.block(l, payload)
}

func TestARootWhoseClocksJumpAYearFreesItsHoldsAndRecovers(t *testing.T) {
	w := newWorld(t, "b x \"old\"\na y \"old\"\nb f 100", nil)
	w.cut["a>c"] = true
	w.submit(w.fresh("t", "a", "call b [ get x add f -100 ] call c [ ] put y new"))
	w.settle()
	w.skew["a"] = year
	w.submit(w.fresh("leapt", "a", "call b [ get x add f 1 ]"))
	w.submit(w.fresh("u", "b", "put x new call a [ get y ]"))
	w.cut["a>c"] = false
	if w.pass(1000); len(w.holds()) > 0 || w.committed("t") || w.committed("leapt") {
		t.Fatalf("a second after the jump: %q, %v", w.holds(), w.outcomes)
	}
	w.wantNoSkew("t", "u")
	w.cut["a>d"] = true
	w.submit(w.fresh("stuck", "a", "put y held call d [ ]"))
	w.skew["a"] = 0
	if w.setBack("a"); w.outcomes["stuck"].GetFault().GetCode() != contract.Deadline {
		t.Errorf("a tree whose deadline is a year ahead: %v", w.outcomes["stuck"])
	}
	w.submit(w.fresh("after", "a", "call b [ add f -100 ] put y new"))
	w.settle()
	w.wantCommitted("after")
}

func TestTwoLiarsCannotSetTimeBack(t *testing.T) {
	w := newWorld(t, "", nil)
	b := w.ledger("b")
	seats := b.View().Validators.Validators
	readings := func(timeMs int64, of ...int) *wire.Payload {
		payload := &wire.Payload{}
		for _, seat := range of {
			payload.Readings = append(payload.Readings, b.Reading(seats[seat], timeMs))
		}
		return payload
	}
	must(b.Execute(readings(w.nowMs, 0, 1, 2, 3, 4, 5, 6)))
	must(b.Execute(readings(w.nowMs+60_000, 0, 1, 2))) // The lying leader leaves out four honest seats.
	if must(b.Execute(readings(1, 0, 1))); b.View().TimeMs != w.nowMs+60_000 {
		t.Errorf("the time went back by %d ms", w.nowMs+60_000-b.View().TimeMs)
	}
}

// leap has b's leader, its only liar, order a's call with no clock readings, after b has been idle for an hour.
func leap(w *world) {
	b := w.ledger("b")
	w.block(b, &wire.Payload{})
	w.nowMs += 3600_000
	w.submit(w.fresh("wake", "a", "call b [ ]"))
	must(b.Execute(&wire.Payload{Deliveries: []*wire.Delivery{w.pending(w.ledger("a"), b)}}))
	w.block(b, &wire.Payload{})
}

func TestOneLiarCannotEndLeasesEarly(t *testing.T) {
	w := newWorld(t, "", nil)
	leap(w)
	w.settle()
	w.wantCommitted("wake")
	if view := w.ledger("b").View(); view.HorizonMs > w.nowMs || view.TimeMs != w.nowMs {
		t.Errorf("b's time leads every clock by %d ms, and its horizon by %d", view.TimeMs-w.nowMs, view.HorizonMs-w.nowMs)
	}
}

// A reader would see a write, and miss one that had been applied before that write was even signed.
func TestOneLiarCannotBreakRealTimeOrder(t *testing.T) {
	w := newWorld(t, "c x \"old\"\na y \"old\"", nil)
	w.cut["b>a"], w.cut["a>d"] = true, true // Slow links. No more than 100 ms pass.
	leap(w)
	w.submit(w.fresh("reader", "a", "call c [ get x ] call d [ ] get y"))
	w.settle()
	w.cut["c>a"] = true
	w.submit(w.fresh("any", "b", "call c [ ]"))
	w.settle()
	w.nowMs += 100
	if w.submit(w.fresh("first", "c", "put x new")); w.committed("first") {
		t.Error("the writer did not wait for the reader")
	}
}

func TestOneLiarCannotHoldTimeBack(t *testing.T) {
	for liars := range 3 {
		w := newWorld(t, "", nil)
		b := w.ledger("b")
		w.block(b, &wire.Payload{})
		call := w.fresh("t", "b", "put k x")
		readings := b.Readings(w.nowMs)[:liars]
		w.nowMs += 24 * 3600_000
		if must(b.Execute(&wire.Payload{Readings: readings, Calls: [][]byte{testbed.SignCall(call, 1)}})); len(b.State()) > 0 {
			t.Errorf("on the word of %d liars, a call committed a day after it expired", liars)
		}
	}
}
