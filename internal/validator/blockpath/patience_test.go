package blockpath

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
)

// A probe and its acknowledgement are both held back, and the time after which a ledger is suspected does not grow with the gap.
func TestTheSlowestLeaderHoldsAnAcknowledgementBackForOnlyATick(t *testing.T) {
	w := newWorld(t)
	leader := w.cash.seat(0)
	leader.pace.stretch, leader.pace.turnaround = greatestStretch, greatestStretch
	source := &peer{arrivals: []*arrival{{at: leader.now, patient: true}}}
	if leader.carrier.pressing(source) {
		t.Error("it is not held back at all")
	}
	if leader.now = leader.now.Add(limits.TickMs * ms); !leader.carrier.pressing(source) {
		t.Errorf("with a gap of %v, it is still held back", leader.Gap())
	}
}
