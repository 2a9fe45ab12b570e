package contract_test

import (
	"testing"

	"harbourline.example/calltree/contract"
)

// discreet has a stricter read rule than the program that it embeds.
type discreet struct{ contract.Native }

func (discreet) MayRead(member, _ string) bool { return member == "alice" }

func TestAProgramThatEmbedsANativeOneKeepsItsOwnReadRule(t *testing.T) {
	anyone := func(_, _ string) bool { return true }
	guard := contract.GuardOf(discreet{contract.Native{Readable: anyone, Statements: anyone}})
	for member, want := range map[string]bool{"alice": true, "bob": false} {
		if allowed, _ := guard.MayReadValue(member, "k", nil); allowed != want {
			t.Errorf("%s may read: %t", member, allowed)
		}
	}
	if allowed, _ := guard.MaySeeStatement("bob", "k"); !allowed {
		t.Error("the embedded program's other rules are lost")
	}
}
