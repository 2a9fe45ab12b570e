package ledger_test

import (
	"errors"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestAHandoverCommitsToEveryHeaderOfItsEpochThroughRestarts(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	a := w.ledger("a")
	for seat := range uint32(3) {
		for range 5 * seat {
			w.block(a, &wire.Payload{})
		}
		w.rotate(a, seat)
	}
	headers := map[uint64][]byte{}
	for _, block := range w.executed {
		if header := block.result.Header; header.Ledger == "a" {
			headers[header.Height] = block.result.HeaderBytes
		}
	}
	prover := anchor.NewProver(a.View().Handovers, func(height uint64) ([]byte, error) { return headers[height], nil })
	for height := uint64(1); height < a.View().Height; height++ {
		if _, err := prover.Anchor(headers[height]); err != nil {
			t.Fatal(err)
		}
		forged, _ := anchor.Decode(headers[height])
		if forged.Earlier.GetPartial() {
			t.Errorf("the handover at %d allows headers of format 1", height)
		}
		forged.TimeMs++
		if _, err := prover.Anchor(testbed.Encode(forged.Header)); !errors.Is(err, anchor.ErrFalse) {
			t.Errorf("another header at %d gives %v", height, err)
		}
	}
}

func TestANewcomerWithABadAddressIsNotApproved(t *testing.T) {
	long := strings.Repeat("a.", 200) + "test:1"
	for address, sound := range map[string]bool{"new.test:1": true, "new .test:1": false, long: false} {
		w := newWorld(t, "", nil)
		newcomer := testbed.Validator("new")
		newcomer.PeerAddress = address
		w.decree(w.ledger("a"), &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Newcomer: newcomer}}})
		if approved := w.ledger("a").View().Rotation != nil; approved != sound {
			t.Errorf("%.20q: approved is %t", address, approved)
		}
	}
}
