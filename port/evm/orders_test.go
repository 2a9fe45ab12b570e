//go:build outside

package evm_test

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
)

func TestOutsideOrdersMayComeAgainLateAndInAnySequence(t *testing.T) {
	w := newWorld(t)
	paid, undone := w.want("held", w.pay(w.coin, 100)), w.want("held", w.pay(w.coin, 30))
	w.has(w.coin, 870, 0, 130)
	w.reconciles(2)
	w.force(paid, port.Order{Verb: port.Confirm, ID: undone.ID, Terms: paid.Terms})
	w.has(w.coin, 870, 0, 130)

	overtaken, lost := w.pay(w.coin, 5), w.pay(w.coin, 6)
	w.want("confirmed", confirm(paid))
	w.want("cancelled", cancel(undone))
	w.want("cancelled", cancel(overtaken))
	w.want("cancelled", confirm(lost))
	w.force(paid, confirm(paid), cancel(paid), undone, confirm(undone), cancel(undone), overtaken, lost, confirm(lost))
	w.want("confirmed", cancel(paid))
	w.has(w.coin, 900, 100, 0)
	w.reconciles(0)
}

func TestOutsideAShortfallIsFinalOnlyIfNoHoldCouldCoverIt(t *testing.T) {
	w := newWorld(t)
	first := w.want("held", w.pay(w.coin, 600))
	w.want("busy", w.pay(w.coin, 1000))
	w.want("insufficient", w.pay(w.coin, 1001))
	w.want("busy", w.pay(w.coin, 600, fromBob))
	w.want("insufficient", w.pay(w.coin, 601, fromBob))
	w.want("confirmed", confirm(first))
	w.want("insufficient", w.pay(w.coin, 401))
	w.want("insufficient", w.pay(w.coin, 601, fromBob))
	w.has(w.coin, 400, 600, 0)
}

func TestOutsideATryIsRejectedForItsOwnReason(t *testing.T) {
	w := newWorld(t)
	w.want("held", w.try(tokens.ActLink, w.coin, 0))
	w.want("unauthorized", w.try(tokens.ActLink, w.coin, 0, func(t *tokens.Terms) { t.Payer = t.Payee }))
	w.want("unauthorized", w.pay(w.coin, 1, func(t *tokens.Terms) { t.Member = tokens.MemberHash("bob") }))
	w.want("unauthorized", w.pay(w.coin, 1, func(t *tokens.Terms) { t.Member, t.Payer = [16]byte{}, w.place.Address }))
	w.want("not_found", w.pay(w.coin, 1, func(t *tokens.Terms) { t.Token[0]++ }))
	w.want("not_found", w.pay(w.deed, 7))
	w.want("not_found", w.try(tokens.ActDeliver, w.coin, 7))
	w.want("invalid", w.pay(w.coin, 0))
	w.want("invalid", w.pay(w.coin, 1<<63))
	w.want("invalid", w.pay(w.coin, 1, func(t *tokens.Terms) { t.Payee = chain.Address{} }))
	w.want("invalid", w.pay(w.coin, 1, func(t *tokens.Terms) { t.Payee = w.place.Address }))
	w.want("invalid", w.try(tokens.ActDeliver+1, w.coin, 1))
	w.want("invalid", w.order(port.Try, nil))
	w.do(w.alice, chain.Message{To: w.coin.Address, Input: chain.Input("approve(address,uint256)", w.place.Address, 9)})
	w.want("not_approved", w.pay(w.coin, 10))
	held := w.want("held", w.pay(w.coin, 9))
	w.do(w.alice, w.place.Link(""))
	w.want("unauthorized", w.pay(w.unruly, 1))
	w.want("confirmed", confirm(held))
}

func TestOutsideADeedIsHeldByOneDealAtATime(t *testing.T) {
	w := newWorld(t)
	first := w.want("held", w.try(tokens.ActDeliver, w.deed, 7))
	w.reconciles(1)
	w.want("busy", w.try(tokens.ActDeliver, w.deed, 7))
	w.want("not_owner", w.try(tokens.ActDeliver, w.deed, 8))
	w.want("cancelled", cancel(first))
	w.want("confirmed", confirm(w.want("held", w.try(tokens.ActDeliver, w.deed, 7))))
	w.want("not_owner", w.try(tokens.ActDeliver, w.deed, 7))
	w.do(w.bob, chain.Message{To: w.deed.Address, Input: chain.Input("setApprovalForAll(address,bool)", w.place.Address, false)})
	w.want("not_approved", w.try(tokens.ActDeliver, w.deed, 7, fromBob))
	w.has(w.deed, 0, 1, 0)
}

func TestOutsideAnUnrulyTokenKeepsTheBooksRight(t *testing.T) {
	refusal := chain.Input("Refusal(uint8,uint8)", int(port.Rejected), 4)
	w, moved := newWorld(t), uint64(0)
	for habit, answer := range map[anvil.Habit]string{
		anvil.Reverts: "busy", anvil.ReturnsFalse: "busy", anvil.BurnsGas: "busy", anvil.RevertsWith: "busy",
		anvil.MovesNothing: "inexact", anvil.TakesFee: "inexact", anvil.AddsFee: "inexact",
	} {
		paid, undone := w.want("held", w.pay(w.unruly, 10)), w.want("held", w.pay(w.unruly, 20))
		w.behave(habit, refusal...)
		w.want(answer, w.pay(w.unruly, 5))
		bystander := w.pay(w.coin, 10)
		w.force(confirm(paid), bystander, cancel(undone), confirm(bystander))
		w.has(w.unruly, opening-moved-30, moved, 30)
		w.reconciles(2)

		w.behave(anvil.ReturnsNothing)
		w.want("confirmed", confirm(paid))
		w.want("cancelled", cancel(undone))
		moved += 10
		w.has(w.unruly, opening-moved, moved, 0)
		w.has(w.coin, opening-moved, moved, 0)
	}
}

func TestOutsideAnEndingThatIsStuckCostsNoGasAndIsAnsweredAsHeld(t *testing.T) {
	w := newWorld(t)
	paid := w.want("held", w.pay(w.unruly, 10))
	w.behave(anvil.TakesFee)
	before := must(w.chain.Block(t.Context(), chain.Latest)).Number
	w.want("held", confirm(paid))
	if after := must(w.chain.Block(t.Context(), chain.Latest)).Number; after != before {
		t.Errorf("the carrier has sent %d transactions", after-before)
	}
	w.do(w.bob, chain.Message{To: w.place.Address, Input: chain.Input("takeLess(bool)", true)})
	w.want("confirmed", confirm(paid))
	w.has(w.unruly, opening-10, 9, 0)
}

func TestOutsideNothingIsHeldForAPayeeWhomTheTokenBars(t *testing.T) {
	w := newWorld(t)
	w.want("confirmed", confirm(w.want("held", w.try(tokens.ActDeposit, w.unruly, 100))))
	w.want("confirmed", confirm(w.want("held", w.pay(w.unruly, 10))))
	w.do(w.alice, anvil.Behave(w.unruly.Address, anvil.Bars, w.bob.Address(), nil))
	check(w.chain.Skip(t.Context(), 20*time.Second))
	w.want("barred", w.pay(w.unruly, 10))
	w.want("busy", w.try(tokens.ActWithdraw, w.unruly, 100))
	w.has(w.unruly, opening-110, 10, 100)
	w.want("confirmed", confirm(w.want("held", w.try(tokens.ActWithdraw, w.unruly, 100, fromBob))))
}

func TestOutsideATokenCannotCallBack(t *testing.T) {
	w := newWorld(t)
	paid := w.pay(w.unruly, 10)
	w.behave(anvil.CallsBack, w.message(w.page(paid, confirm(paid)).Receipt()).Input...)
	w.want("confirmed", w.order(port.Instruct, evm.SetStepGas(4_000_000)))
	w.want("held", w.pay(w.unruly, 100))
	w.want("held", paid)
	w.want("confirmed", confirm(paid))
	w.behave(anvil.CallsBack, chain.Input("step(uint8,bytes)", int(port.Confirm), paid.Terms)...)
	w.want("held", w.pay(w.unruly, 1))
	w.has(w.unruly, opening-111, 10, 101)
	if entered := must(w.view(w.unruly.Address).Word(t.Context(), "entered()")).Uint64(); entered > 0 {
		t.Errorf("%d calls back have succeeded", entered)
	}
}

func TestOutsideTooLittleGasFailsNoOrder(t *testing.T) {
	w := newWorld(t)
	orders := []port.Order{w.pay(w.coin, 1), w.pay(w.coin, 2)}
	message, seen := w.message(w.page(orders...).Receipt()), map[[2]port.State]bool{}
	for message.Gas = 150_000; message.Gas < evm.LeastStepGas+950_000; message.Gas += 25_000 {
		_, _ = w.bob.Do(t.Context(), message) // It reverts while the gas does not cover the certificate.
		books := w.books(orders[0].ID, orders[1].ID)
		seen[[2]port.State{books.States[orders[0].ID], books.States[orders[1].ID]}] = true
	}
	if len(seen) != 3 || !seen[[2]port.State{}] || !seen[[2]port.State{port.Held}] || !seen[[2]port.State{port.Held, port.Held}] {
		t.Errorf("the two orders have been %v", seen)
	}
}
