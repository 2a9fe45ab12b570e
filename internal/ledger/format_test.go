package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// upgrade gives every validator a program of a format, and switches the ledgers if that takes a proposal.
func (w *world) upgrade(format uint32) {
	for _, l := range w.ledgers {
		if rule.EnactedFormats.In(format) {
			must(0, l.UpgradeTo(format, w.nowMs))
		}
		l.Format = format
	}
	must(0, w.ledgers[0].Refound())
}

func TestFormatRisesOnceOnThreeSeatsReadings(t *testing.T) {
	w := newWorld(t, "", nil)
	w.upgrade(2)
	a, seats := w.ledger("a"), w.ledger("a").View().Validators.Validators
	for _, step := range []struct {
		what            string
		written, signed uint32
		seats           []int
		want            uint32
		runs            bool
	}{
		{"an old payload", 2, 2, []int{0, 1, 2}, 2, true},
		{"a new payload with old readings", 3, 2, []int{0, 1, 2}, 2, false},
		{"an old payload with new readings", 2, 3, []int{0, 1, 2}, 2, false},
		{"the new readings of two seats", 3, 3, []int{0, 1, 1}, 2, false},
		{"the new readings of three seats", 3, 3, []int{0, 1, 2}, 3, true},
		{"an old payload afterwards", 2, 2, []int{0, 1, 2}, 3, false},
		{"a payload of format 4 with readings of format 3", 4, 3, []int{0, 1, 2}, 3, false},
		{"two seats' readings of format 4", 4, 4, []int{0, 1, 1}, 3, false},
		{"three seats' readings of format 4", 4, 4, []int{0, 1, 2}, 4, true},
		{"a payload of format 3 afterwards", 3, 3, []int{0, 1, 2}, 4, false},
		{"a payload of a later format", limits.Format + 1, 4, []int{0, 1, 2}, 4, false},
	} {
		w.nowMs += 100
		payload := &wire.Payload{}
		a.Format = step.signed
		for _, seat := range step.seats {
			payload.Readings = append(payload.Readings, a.Reading(seats[seat], w.nowMs))
		}
		a.Format = step.written
		must(a.Execute(payload))
		must(0, a.Restart(a.Checkpoint()))
		if view := a.View(); view.Format != step.want || (view.TimeMs == w.nowMs) != step.runs {
			t.Errorf("after %s the ledger is in format %d, and %d ms behind", step.what, view.Format, w.nowMs-view.TimeMs)
		}
	}
}

// d has acknowledged all that it was sent, in a batch of format 1, and from then on answers only when it is asked.
func TestAnAcknowledgementThatWasLostWithFormatOneIsAskedForAgain(t *testing.T) {
	w := newWorld(t, "", nil)
	w.upgrade(2)
	a, d := w.ledger("a"), newRogue(w)
	w.submit(w.fresh("t", "a", "call d [ ]"))
	d.offerBytes("a", testbed.Encode(&ledgerpb.Batch{Version: limits.FirstVersion, Acknowledged: uint64(len(a.Sent("d")))}))
	if w.pass(20_000); !a.View().Peers["d"].Suspected {
		t.Fatal("format 2 did not lose the acknowledgement")
	}
	w.upgrade(limits.SharedFormat)
	for _, sent := range w.block(a, &wire.Payload{}).Batches {
		batch := &ledgerpb.Batch{}
		if must(0, batch.UnmarshalVT(sent.Bytes)); sent.Destination == "d" && batch.WantsAcknowledgement {
			d.send("a", &ledgerpb.Batch{})
		}
	}
	if a.View().Peers["d"].Suspected {
		t.Error("d is still taken for missing")
	}
}
