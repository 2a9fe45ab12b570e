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
