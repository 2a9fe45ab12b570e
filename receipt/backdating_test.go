package receipt_test

import (
	"errors"
	"strings"
	"testing"

	"harbourline.example/calltree/receipt"
)

// The verifier has seen both handovers, and retired keys then sign a commit that never happened, dated before them.
func TestRetiredKeysCannotBackdateAReceipt(t *testing.T) {
	w := newWorld()
	trust := w.trust()
	must(0, trust.Follow("cash", w.handovers["cash"]))
	if statement, err := trust.Verify(w.receipt("cash", 0, 9)); err == nil {
		t.Errorf("a verifier at epoch %d believes %v", trust.Validators("cash").Epoch, statement.Leaf)
	}
}

func TestNoHeightFormatOrBorrowedAnchorHelpsRetiredKeys(t *testing.T) {
	w := newWorld()
	trust := w.informed()
	for epoch := range 2 {
		for height := range uint64(22) {
			for _, version := range []uint32{1, 2} {
				forged := w.forged("cash", epoch, version, height)
				for _, forged.Anchor = range [][]byte{nil, w.renewed("cash", max(height, 1)).Anchor} {
					if _, err := trust.Verify(forged); err == nil {
						t.Errorf("believed block %d of epoch %d in format %d", height, epoch, version)
					}
				}
			}
		}
	}
}

func TestOnlyBlocksFromBeforeTheSwitchNeedNoAnchor(t *testing.T) {
	for _, switchHeight := range []uint64{5, 10, 11, 12} {
		w := switchedWorld(int(switchHeight))
		trust := w.informed()
		for height := uint64(1); height <= 30; height++ {
			if _, err := trust.Verify(w.renewed("fx", height)); err != nil {
				t.Errorf("with the switch at %d: %v", switchHeight, err)
			}
			for epoch := range 2 {
				_, err := trust.Verify(w.forged("fx", epoch, 1, height))
				if err == nil && (height >= switchHeight || switchHeight <= uint64(10*epoch+1)) {
					t.Errorf("with the switch at %d: believed block %d of epoch %d", switchHeight, height, epoch)
				}
			}
		}
	}
}

func TestAReceiptWithoutItsAnchorVerifiesFromTheGenesisAndElsewhereSaysWhatItLacks(t *testing.T) {
	w := newWorld()
	saved, learning := w.saved("cash", 5), w.trust()
	founding := learning.Clone()
	must(learning.Verify(w.saved("cash", 25)))
	if _, err := learning.Verify(saved); !errors.Is(err, receipt.ErrUnanchored) || !strings.Contains(err.Error(), "calltree renew") {
		t.Errorf("got %v", err)
	}
	if _, err := founding.Verify(saved); err != nil {
		t.Error(err)
	}
}
