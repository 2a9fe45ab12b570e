package watch

import (
	"testing"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

func TestTwoLiarsCannotChooseAMembersRole(t *testing.T) {
	report := func(height uint64, auditor bool) *wire.Inspection {
		return &wire.Inspection{Height: height, Members: []*wire.Member{{Name: "erin", Auditor: auditor}}}
	}
	reports := []*wire.Inspection{report(9, true), report(9, true), report(8, false), report(9, false), report(10, false)}
	if charter := agreedCharter(seven.Set(), reports[:4]); charter != nil {
		t.Errorf("two against two gave %v", charter)
	}
	if charter := agreedCharter(seven.Set(), reports); charter == nil || charter.Members[0].Auditor {
		t.Errorf("three against two gave %v", charter)
	}
}

func TestTheAgreedCharterHasBarredKeysWhateverElseOfTheCutDiffers(t *testing.T) {
	set, barred := &wire.ValidatorSet{Validators: make([]*wire.Validator, 4)}, []*wire.BarredKey{{Member: "eve"}}
	reports := []*wire.Inspection{{Cut: &wire.CutState{Barred: barred}}, {Cut: &wire.CutState{Barred: barred, Splits: 1}}}
	if charter := agreedCharter(set, reports); len(charter.GetCut().GetBarred()) != 1 {
		t.Errorf("got %v", charter)
	}
}

func TestTheAgreedCharterSaysThatItsLedgerIsClosed(t *testing.T) {
	set := &wire.ValidatorSet{Validators: make([]*wire.Validator, 4)}
	reports := []*wire.Inspection{{Cut: &wire.CutState{Closed: true}}, {Cut: &wire.CutState{Closed: true, Splits: 1}}}
	if charter := agreedCharter(set, reports); !charter.GetCut().GetClosed() {
		t.Error("it has", charter)
	}
}
