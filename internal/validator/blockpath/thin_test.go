package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
)

// loadWithLongGap has fx answer cash's calls after each of cash's blocks. It returns how many blocks cash then made, and how many
// of them had a delivery.
func (w *world) loadWithLongGap() (blocks, delivering int) {
	for _, v := range w.cash.all {
		v.LeastGap, v.pace.leastGap = 150*ms, 150*ms
	}
	w.cash.load(time.Second, "fx put")
	w.forget()
	before := len(w.cash.blocks)
	w.cash.load(3*time.Second, "fx put")
	for _, block := range w.cash.blocks[before:] {
		delivering += min(len(block.Decoded.Deliveries), 1)
	}
	w.wantNoComplaint()
	return len(w.cash.blocks) - before, delivering
}

func TestAStreamThatNoTreeWaitsForSkipsBlocksHoweverLongTheGap(t *testing.T) {
	w := newWorld(t)
	w.tamper = func(_, to *validator, message proto.Message) bool {
		if relayed, ok := message.(*relaypb.Message); ok && to.l == w.cash {
			relayed.Patient = true
		}
		return true
	}
	if blocks, delivering := w.loadWithLongGap(); delivering > (blocks+1)/2 || delivering < blocks/3 {
		t.Errorf("%d of %d blocks had its certificate", delivering, blocks)
	}
}

func TestDeliveriesAreCheckedOnlyForAProposalHoweverLongTheGap(t *testing.T) {
	w := newWorld(t)
	leader, alone := w.cash.seat(w.cash.leader), 0
	leader.Verifier = watched{counting{w: w}, func() {
		if leader.LeastGap > leastGap && leader.proposer.openedAt.IsZero() {
			alone++
		}
	}}
	if blocks, delivering := w.loadWithLongGap(); alone > 1 || delivering < blocks-1 {
		t.Errorf("%d blocks had %d deliveries, and %d checks came between them", blocks, delivering, alone)
	}
}

type watched struct {
	counting
	checking func()
}

func (w watched) Certificates(claims []certify.Claim) []bool {
	if len(claims) > 0 {
		w.checking()
	}
	return w.counting.Certificates(claims)
}
