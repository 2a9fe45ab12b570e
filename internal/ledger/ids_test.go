package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const (
	idHourMs = 3600_000
	idYearMs = 365 * 24 * idHourMs
)

// idWorld is a ledger that keeps memos for a second, and whose calls expire in a second.
type idWorld struct{ *world }

func newIDWorld(t *testing.T) idWorld { return newIDWorldIn(t, limits.Format) }

func newIDWorldIn(t *testing.T, format uint32) idWorld {
	w := idWorld{newWorld(t, "a f 100", &wire.Limits{IdRetentionMs: 1000})}
	w.upgrade(format)
	w.restarts = true
	w.idle(2000)
	return w
}

func uuidAt(ms int64, serial int) string {
	return fmt.Sprintf("%08x-%04x-7abc-9def-%012x", ms>>16, ms&0xffff, serial)
}

// ripeID is a UUIDv7 whose grace ends now.
func (w idWorld) ripeID(serial int) string { return uuidAt(w.nowMs-limits.IDGraceMs, serial) }

// idle makes the blocks of a ledger that has nothing to do.
func (w idWorld) idle(ms int64) {
	for end := w.nowMs + ms; w.nowMs < end; {
		w.nowMs += 2000
		w.block(w.ledger("a"), &wire.Payload{})
	}
}

func (w idWorld) payment(id string, cosigners ...string) *wire.Call {
	call := w.call(id, "a", "add f -1")
	call.ExpiresMs, call.Signers = w.nowMs+1000, append(call.Signers, cosigners...)
	return call
}

func (w idWorld) send(call *wire.Call, attempt uint32, want wire.Status) *wire.Outcome {
	w.t.Helper()
	return w.sendSigned(call.Id, w.sign(call, attempt), want)
}

func (w idWorld) sendSigned(id string, signed []byte, want wire.Status) *wire.Outcome {
	w.t.Helper()
	delete(w.outcomes, id)
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{signed}})
	if got := w.outcomes[id]; got.GetStatus() != want {
		w.t.Fatalf("%s: got %v, want %v", id, got, want)
	}
	return w.outcomes[id]
}

func (w idWorld) ask(member, id string) *wire.Outcome {
	query := &wire.Query{Ledger: "a", Signer: member, ExpiresMs: w.nowMs + 1000}
	query.Calls = []*wire.CallRef{{Submitter: "alice", Id: id}}
	return w.block(w.ledger("a"), &wire.Payload{Queries: [][]byte{testbed.SignQuery(query)}}).Leaves[0].GetAnswer().Outcomes[0]
}

func (w idWorld) wantPaid(times int) {
	w.t.Helper()
	if got := w.ledger("a").State()["s/f"]; got != fmt.Sprint(100-times) {
		w.t.Fatalf("the balance is %s after %d payments from 100", got, times)
	}
}

// idBytes is what ids take in the store.
func (w idWorld) idBytes() (size int) {
	for key, value := range w.ledger("a").Store {
		if strings.HasPrefix(key, "#i/") || strings.HasPrefix(key, "#x/") ||
			strings.HasPrefix(key, "#p/") || strings.HasPrefix(key, "#o/") {
			size += len(key) + len(value)
		}
	}
	return size
}

func TestAnOldIDStillAnswersAndIsSmall(t *testing.T) {
	for _, id := range []string{
		"INV/2027/0001.1", strings.Repeat("x", limits.NameBytes), "f47ac10b-58cc-4372-a567-0e02b2c3d479",
		uuidAt(testbed.StartMs+idYearMs, 1), uuidAt(1<<48-1, 1),
	} {
		w := newIDWorld(t)
		first := w.send(w.payment(id, "bob"), 1, wire.Status_STATUS_COMMITTED)
		w.idle(10_000)
		if size := w.idBytes(); size == 0 || size > limits.StubBytes {
			t.Errorf("%s takes %d bytes", id, size)
		}
		call := w.payment(id, "bob")
		again := w.send(call, 7, wire.Status_STATUS_COMMITTED)
		if !again.Brief || !again.Applied || again.Height != first.Height || string(again.Intent) != string(first.Intent) ||
			again.ExpiresMs != call.ExpiresMs {
			t.Errorf("%v is repeated as %v", first, again)
		}
		w.wantPaid(1)
		w.send(w.payment("other", "mallory"), 1, wire.Status_STATUS_COMMITTED)
		w.idle(10_000)
		heights := map[string]uint64{"alice": first.Height, "bob": first.Height, testbed.Auditor: first.Height, "mallory": 0}
		for member, height := range heights {
			if got := w.ask(member, id); got.Height != height || (got.Status == wire.Status_STATUS_COMMITTED) != (height > 0) {
				t.Errorf("%s is told %v", member, got)
			}
		}
	}
}

func TestAForgottenUUIDIsTooOldWhateverTheClockOrRetention(t *testing.T) {
	for _, spell := range []func(string) string{strings.ToLower, strings.ToUpper} {
		w := newIDWorld(t)
		id := spell(w.ripeID(1))
		w.send(w.payment(id), 1, wire.Status_STATUS_COMMITTED)
		w.idle(10_000)
		if size := w.idBytes(); size != 0 {
			t.Errorf("%s still takes %d bytes", id, size)
		}
		w.send(w.payment(id), 1, wire.Status_STATUS_TOO_OLD)
		w.decree(w.ledger("a"), &wire.Proposal{Change: &wire.Proposal_Limits{Limits: &wire.Limits{IdRetentionMs: idYearMs}}})
		w.idle(2000)
		w.send(w.payment(id), 1, wire.Status_STATUS_TOO_OLD)
		w.send(w.payment(w.ripeID(2)), 1, wire.Status_STATUS_COMMITTED)
		w.wantPaid(2)
	}
}

func TestAnUnusedUUIDThatWasTooOldStaysSo(t *testing.T) {
	w := newIDWorld(t)
	id := w.ripeID(1)
	w.idle(10_000)
	w.send(w.payment(id), 1, wire.Status_STATUS_TOO_OLD)
	w.decree(w.ledger("a"), &wire.Proposal{Change: &wire.Proposal_Limits{Limits: &wire.Limits{IdRetentionMs: idYearMs}}})
	w.idle(2000)
	w.send(w.payment(id), 1, wire.Status_STATUS_TOO_OLD)
	w.send(w.payment(w.ripeID(2)), 1, wire.Status_STATUS_COMMITTED)
	w.wantPaid(1)
}

func TestAUUIDKeepsItsWholeOutcomeDuringItsGrace(t *testing.T) {
	w := newIDWorld(t)
	id, late := uuidAt(w.nowMs, 1), uuidAt(w.nowMs, 2)
	w.send(w.payment(id), 1, wire.Status_STATUS_COMMITTED)
	w.idle(10_000)
	if again := w.send(w.payment(id), 1, wire.Status_STATUS_COMMITTED); again.Brief {
		t.Errorf("got %v", again)
	}
	w.send(w.payment(late), 1, wire.Status_STATUS_COMMITTED)
	w.send(w.payment(uuidAt(w.nowMs-idHourMs, 3)), 1, wire.Status_STATUS_TOO_OLD)
	w.wantPaid(2)
}

func TestAnOldRefusalCanBeRetriedOnce(t *testing.T) {
	w := newIDWorld(t)
	w.send(w.payment("z"), 1, wire.Status_STATUS_COMMITTED)
	slow := func() *wire.Call {
		call := w.payment("r")
		call.Args, call.DeadlineMs = []byte("add f -1 call b [ ]"), 100
		return call
	}
	w.submit(slow())
	w.idle(10_000)
	w.settle()
	if old := w.send(slow(), 1, wire.Status_STATUS_REFUSED); !old.Brief || old.Attempt != 1 {
		t.Fatalf("got %v", old)
	}
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(slow(), 2)}})
	w.settle()
	w.idle(10_000)
	if old := w.send(slow(), 3, wire.Status_STATUS_COMMITTED); !old.Brief || old.Attempt != 2 {
		t.Fatalf("got %v", old)
	}
	w.wantPaid(2)
}

func TestAReusedIDShowsTheStandingOutcomeOnlyToThoseWhoMaySeeIt(t *testing.T) {
	w := newIDWorld(t)
	first := w.send(w.payment("t", "bob"), 1, wire.Status_STATUS_COMMITTED)
	for range 2 {
		for cosigner, height := range map[string]uint64{"bob": first.Height, "mallory": 0} {
			other := w.payment("t", cosigner)
			other.Args = []byte("add f -2")
			got := w.send(other, 1, wire.Status_STATUS_REJECTED)
			if got.Fault.Code != request.IDReused || !got.Repeated || got.Standing.GetHeight() != height {
				t.Errorf("with %s, got %v", cosigner, got)
			}
		}
		w.idle(10_000)
	}
	w.wantPaid(1)
}

func TestAClockThatJumpsAYearMakesNoIDOld(t *testing.T) {
	w := newIDWorld(t)
	id := uuidAt(w.nowMs, 1)
	w.send(w.payment(id), 1, wire.Status_STATUS_COMMITTED)
	w.nowMs += idYearMs
	w.idle(20_000)
	if got := w.ask("alice", id); got.Status != wire.Status_STATUS_COMMITTED || got.Brief {
		t.Errorf("got %v", got)
	}
	w.nowMs -= idYearMs
	putRight := new(wire.Payload)
	for _, validator := range w.ledger("a").View().Validators.Validators {
		putRight.Readings = append(putRight.Readings, w.ledger("a").Reading(validator, w.nowMs))
	}
	w.block(w.ledger("a"), putRight)
	w.idle(10_000)
	w.send(w.payment(id), 1, wire.Status_STATUS_COMMITTED)
	w.send(w.payment(w.ripeID(2)), 1, wire.Status_STATUS_COMMITTED)
	w.wantPaid(2)
	size := w.idBytes()
	if w.idle(10_000); w.idBytes() >= size {
		t.Error("ids no longer grow old")
	}
}

// The ledger is put into the state that format 1 would have saved: a horizon, and one highest id for each submitter.
func TestIDsOfFormatOneAreKept(t *testing.T) {
	for _, format := range []uint32{2, limits.Format} {
		testIDsOfFormatOne(t, format)
	}
}

func testIDsOfFormatOne(t *testing.T, format uint32) {
	w := newIDWorldIn(t, format)
	kept, lost, drafted := w.ripeID(3), w.ripeID(2), uuidAt(w.nowMs-5*idHourMs, 1)
	w.send(w.payment(kept), 1, wire.Status_STATUS_COMMITTED)
	w.send(w.payment("invoice"), 1, wire.Status_STATUS_COMMITTED)
	checkpoint, saved := w.ledger("a").Checkpoint(), new(ledgerpb.Saved)
	if err := proto.Unmarshal(checkpoint.Saved, saved); err != nil {
		t.Fatal(err)
	}
	saved.Retention = &ledgerpb.Retention{
		LostMs: w.nowMs - 1000, NextMs: saved.Retention.NextMs, Parties: []*ledgerpb.Party{{Name: "alice", Highest: kept}},
	}
	checkpoint.Saved = testbed.Encode(saved)
	if err := w.ledger("a").Restart(checkpoint); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		w.send(w.payment(lost), 1, wire.Status_STATUS_TOO_OLD)
		w.send(w.payment(kept), 1, wire.Status_STATUS_COMMITTED)
		w.send(w.payment("invoice"), 1, wire.Status_STATUS_COMMITTED)
		w.idle(10_000)
	}
	expired := w.payment("forgotten")
	expired.ExpiresMs = saved.Retention.LostMs
	w.send(expired, 1, wire.Status_STATUS_TOO_OLD)
	w.wantPaid(2)

	draft := w.payment(drafted)
	draft.Version, draft.Consortium = limits.FirstVersion, testbed.Consortium
	signed, err := request.SignCall(draft, 1, testbed.KeyOf("alice"))
	if err != nil {
		t.Fatal(err)
	}
	if format >= 3 {
		if w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{signed}}); w.outcomes[drafted] != nil {
			t.Errorf("a call of format 1 got %v", w.outcomes[drafted])
		}
		w.wantPaid(2)
		return
	}
	for range 2 {
		w.sendSigned(drafted, signed, wire.Status_STATUS_COMMITTED)
		w.idle(10_000)
	}
	w.upgrade(limits.Format)
	w.send(w.payment(drafted), 1, wire.Status_STATUS_COMMITTED)
	w.wantPaid(3)
}

func TestIDsAreTooOldAgainOnceClocksThatWereBehindArePutRight(t *testing.T) {
	w := newIDWorld(t)
	w.idle(4000)
	w.skew["a"] = -idYearMs
	w.setBack("a")
	w.idle(4000)
	if behind := w.nowMs - w.ledger("a").View().TimeMs; behind < idYearMs {
		t.Fatalf("the ledger is only %d ms behind", behind)
	}
	w.skew["a"] = 0
	w.idle(4000)
	w.send(w.payment(uuidAt(w.nowMs-24*idHourMs, 1)), 1, wire.Status_STATUS_TOO_OLD)
	w.send(w.payment(uuidAt(w.nowMs, 2)), 1, wire.Status_STATUS_COMMITTED)
}
