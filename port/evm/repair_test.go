//go:build outside

package evm_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
)

func TestOutsideARepairIsNotSentWhileItWouldBeBusy(t *testing.T) {
	w := newWorld(t)
	repair := w.pay(w.unruly, 1)
	page := w.page(repair).WithRepair(repair.ID)
	for _, habit := range []anvil.Habit{anvil.Reverts, anvil.BurnsGas} {
		w.behave(habit)
		if answers, err := w.Carry(t.Context(), page); len(answers) > 0 || !errors.Is(err, connector.ErrOwnFailure) {
			t.Fatalf("a token with habit %d gives %v and %v", habit, answers, err)
		}
	}
	w.behave(0)
	for want, try := range map[port.State]port.Order{port.Held: repair, port.Rejected: w.pay(w.coin, opening+1)} {
		if answers := w.answers(w.Connector, w.page(try).WithRepair(try.ID)); len(answers) != 1 || answers[0].State != want {
			t.Errorf("got %v, and want %v", answers, want)
		}
	}
}
