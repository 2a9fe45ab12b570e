package ledger_test

import (
	"cmp"
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// fullReadings returns the word of the last few seats, as of a while ago, that disks are full.
func (w *world) fullReadings(ledger string, seats int, agoMs int64) (readings []*wire.Reading) {
	l := w.ledger(ledger)
	for _, v := range l.View().Validators.Validators[7-seats:] {
		readings = append(readings, l.SignReading(v, &wire.Reading{TimeMs: w.nowMs - agoMs, Height: l.View().Height, DiskFull: true}))
	}
	return readings
}

func TestQueuedCallsAreRefusedOnlyWhileThreeSeatsSayThatDisksAreFull(t *testing.T) {
	for name, test := range map[string]struct {
		readings func(*world) []*wire.Reading
		refused  bool
	}{
		"three":    {func(w *world) []*wire.Reading { return w.fullReadings("a", 3, 0) }, true},
		"two":      {func(w *world) []*wire.Reading { return w.fullReadings("a", 2, 0) }, false},
		"long ago": {func(w *world) []*wire.Reading { return w.fullReadings("a", 3, 6000) }, false},
		"by the leader's pen": {func(w *world) []*wire.Reading {
			readings := w.ledger("a").Readings(w.nowMs)
			for _, reading := range readings {
				reading.DiskFull = true
			}
			return readings
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "", nil)
			var calls []*wire.Call
			for n := range 10 {
				calls = append(calls, w.call(fmt.Sprint("heavy", n), "a", "spend 500000"))
			}
			w.submit(calls...)
			w.block(w.ledger("a"), &wire.Payload{Readings: test.readings(w)})
			w.pass(2000)
			if last := w.outcomes["heavy9"]; !test.refused {
				w.wantCommitted("heavy9")
			} else if last.GetStatus() != wire.Status_STATUS_REFUSED || last.GetFault().GetCause() != string(reason.DisksFull) {
				t.Errorf("the last call was %s", describe(last))
			}
			w.wantIdle()
		})
	}
}

func TestAnotherLedgersCallIsRefusedWhileDisksAreFull(t *testing.T) {
	w := newWorld(t, "", nil)
	a, b := w.ledger("a"), w.ledger("b")
	w.submit(w.call("crossing", "a", "call b [ put k x ]"))
	w.block(b, &wire.Payload{Readings: w.fullReadings("b", 3, 0), Deliveries: []*wire.Delivery{w.pending(a, b)}})
	w.settle()
	got := w.outcomes["crossing"]
	if got.GetStatus() != wire.Status_STATUS_REFUSED || got.GetFault().GetCause() != string(reason.DisksFull) {
		t.Errorf("it was %s", describe(got))
	}
}

func TestMadeUpWithdrawalsCannotFillDisksThatAreFull(t *testing.T) {
	w := newWorld(t, "a f 0", nil)
	sent, running := w.joint("sent", "put k 1"), w.joint("running", "call b [ ]")
	w.does("alice", sending(sent, "alice"), "sent#0")
	w.submit(running)
	rejected, noted := w.joint("rejected", "add f -5"), w.joint("noted", "add f -5")
	w.submit(rejected)
	w.submit(noted)
	w.does("bob", withdrawing(noted), "noted#1 rejected insufficient")
	refusals := map[*wire.Call]bool{sent: false, running: false, w.joint("made-up", ""): true, rejected: true, noted: false}
	for call, refused := range refusals {
		payload := &wire.Payload{Readings: w.fullReadings("a", 3, 0), Queries: [][]byte{w.inboxQuery("bob", withdrawing(call))}}
		var answer *wire.Answer
		for _, leaf := range w.block(w.ledger("a"), payload).Leaves {
			answer = cmp.Or(answer, leaf.GetAnswer())
		}
		if answer == nil || (answer.Fault.GetCause() == string(reason.DisksFull)) != refused {
			t.Errorf("the withdrawal of %s got %v", call.Id, answer)
		}
	}
}
