//go:build outside

package evm_test

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm"
)

func TestOutsideAWitnessReportsNothingThatAReorgCanUndo(t *testing.T) {
	w := newWorld(t)
	check(w.chain.Mine(t.Context(), 2))
	witness, page := w.witness(evm.Depth(2), nil), w.page(w.pay(w.coin, opening))
	w.want("held", page.Orders[0])
	check(w.chain.Mine(t.Context(), 1))
	if answers := must(witness.Carry(t.Context(), page)); len(answers) > 0 {
		t.Fatalf("a block that is not final is reported as %+v", answers)
	}
	check(w.chain.Reorg(t.Context(), 2))
	w.has(w.coin, opening, 0, 0)
	w.want("confirmed", confirm(w.want("held", w.pay(w.coin, 1))))
	w.want("insufficient", page.Orders[0])
	check(w.chain.Mine(t.Context(), 2))
	if answers := w.answers(witness, page); len(answers) != 1 || answers[0].State != port.Rejected {
		t.Errorf("the final block is reported as %+v", answers)
	}
}

func TestOutsideACarrierOnStandbyWaitsAndThenTakesOver(t *testing.T) {
	w := newWorld(t)
	standby := must(evm.Open(t.Context(), evm.Config{Node: w.chain.Node, Place: w.place, Carrier: w.bob, Standby: true}))
	began := time.Now()
	w.answers(standby, w.page(w.pay(w.coin, 1)))
	if waited := time.Since(began); waited < 2*time.Second {
		t.Errorf("it has carried an order after only %v", waited)
	}
	w.has(w.coin, opening-1, 0, 1)
}

func TestOutsideAPageMayNeedSeveralTransactions(t *testing.T) {
	w := newWorld(t)
	var orders []port.Order
	for range 700 {
		orders = append(orders, w.pay(w.coin, 1))
	}
	page := w.page(orders...)
	page.Orders = slices.Delete(orders, 0, 10)
	must(w.Carry(t.Context(), page))
	w.has(w.coin, opening-690, 0, 690)
	w.reconciles(690)
}
