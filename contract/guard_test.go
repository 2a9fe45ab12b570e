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
	judge := contract.JudgeOf(discreet{contract.Native{Readable: anyone, Statements: anyone}})
	for member, want := range map[string]bool{"alice": true, "bob": false} {
		if allowed, _, _ := judge.JudgeRead(member, "k", nil); allowed != want {
			t.Errorf("%s may read: %t", member, allowed)
		}
	}
	if allowed, _, _ := judge.JudgeStatement("bob", "k"); !allowed {
		t.Error("the embedded program's other rules are lost")
	}
}
