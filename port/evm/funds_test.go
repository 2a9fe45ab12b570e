//go:build outside

package evm_test

import (
	"bytes"
	"slices"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
	"harbourline.example/calltree/wire"
)

// These tests try to take or strand a port's funds. journal/taking-a-ports-funds.md lists the attempts.

// moodyDeed allows a MoodyDeed, of which Alice has number 7.
func (w *world) moodyDeed() evm.Token {
	deed := w.token("MOODY", anvil.MoodyDeed)
	w.want("confirmed", w.order(port.Instruct, evm.Allow(deed)))
	w.do(w.alice, w.place.Approve(deed), anvil.Mint(deed.Address, w.alice.Address(), 7))
	return deed
}

func TestOutsideADeedThatCannotAnswerRejectsNoDeal(t *testing.T) {
	w := newWorld(t)
	deed := w.moodyDeed()
	for _, mood := range []anvil.Mood{anvil.Shut, anvil.Wasteful} {
		w.do(w.bob, anvil.Feel(deed.Address, mood))
		w.starves = mood == anvil.Wasteful
		w.want("busy", w.try(tokens.ActDeliver, deed, 7))
	}
	w.do(w.bob, anvil.Feel(deed.Address, anvil.Calm))
	w.want("not_owner", w.try(tokens.ActDeliver, deed, 8))
	w.want("held", w.try(tokens.ActDeliver, deed, 7))
}

func TestOutsideADeedsHoldEndsOnlyWhenItsReceiverHasIt(t *testing.T) {
	w := newWorld(t)
	deed := w.moodyDeed()
	held := w.want("held", w.try(tokens.ActDeliver, deed, 7))
	for _, mood := range []anvil.Mood{anvil.Shut, anvil.Forgetful, anvil.Wasteful} {
		w.do(w.bob, anvil.Feel(deed.Address, mood))
		w.force(confirm(held))
		w.want("held", confirm(held))
	}
	w.do(w.bob, anvil.Feel(deed.Address, anvil.Calm))
	w.want("confirmed", confirm(held))
	w.has(deed, 0, 1, 0)
}

func TestOutsideNobodyElseMayCallWhatThePortCallsOnItself(t *testing.T) {
	w := newWorld(t)
	held, thief := w.want("held", w.pay(w.coin, 10)), w.bob.Address()
	for _, input := range [][]byte{
		chain.Input("step(uint8,bytes)", int(port.Confirm), held.Terms),
		chain.Input("rehearse((address,bool,uint8,bool),address,uint256)", w.coin.Address, false, 0, false, thief, 10),
		evm.Overrule(confirm(held)), evm.SetFollower(w.coin.Address), evm.SetAuthority(thief), evm.SetStepGas(1_500_000),
		evm.Allow(w.coin), evm.Retire(w.coin.Name, true),
	} {
		w.reverts("NotAnnounced", w.bob, chain.Message{To: w.place.Address, Input: input})
	}
}

func TestOutsideNoSignatureOrProofServesForAnother(t *testing.T) {
	w := newWorld(t)
	genuine, wanted := w.page(w.pay(w.coin, 1)).Receipt(), w.page(w.pay(w.coin, opening)).Receipt()
	w.reverts("NotInBlock", w.bob, w.message(&wire.Receipt{Certificate: genuine.Certificate, Proof: wanted.Proof}))

	// Protobuf lets a later field replace an earlier one.
	wanted.Certificate.Signature = genuine.Certificate.Signature
	appended := slices.Concat(genuine.Certificate.Header, wanted.Certificate.Header)
	for _, header := range [][]byte{wanted.Certificate.Header, appended} {
		wanted.Certificate.Header = header
		w.reverts("BadSignature", w.bob, w.message(wanted))
	}

	// An event ends with bytes that its contract chooses, so its beginning is passed off as salt.
	page := wanted.Proof.Leaf
	event := w.ledger.receipt(&wire.Leaf{Statement: &wire.Leaf_Event{Event: &wire.Event{Data: page}}})
	event.Proof.Salt, event.Proof.Leaf = slices.Concat(event.Proof.Salt, bytes.TrimSuffix(event.Proof.Leaf, page)), page
	w.reverts("NotInBlock", w.bob, w.message(event))
}

func TestOutsideNoOrderSpendsAnothersEscrow(t *testing.T) {
	w := newWorld(t)
	held, arriving := w.want("held", w.pay(w.coin, 100)), w.want("held", w.try(tokens.ActDeposit, w.coin, 50))
	w.want("busy", w.try(tokens.ActWithdraw, w.coin, 50))
	w.want("insufficient", w.try(tokens.ActWithdraw, w.coin, 51))
	w.want("cancelled", cancel(arriving))
	w.want("insufficient", w.try(tokens.ActWithdraw, w.coin, 1))

	link, short := w.want("held", w.try(tokens.ActLink, w.coin, 100)), w.want("insufficient", w.pay(w.coin, opening+1))
	w.force(port.Order{Verb: port.Confirm, ID: link.ID, Terms: held.Terms}, confirm(link), confirm(short), cancel(short))
	w.want("confirmed", confirm(w.want("held", w.pay(w.coin, 900, func(t *tokens.Terms) { t.Payee = t.Payer }))))

	// An instruction under a hold's id would overwrite its state.
	w.force(port.Order{Verb: port.Instruct, ID: held.ID, Terms: evm.SetStepGas(1_500_000)})
	w.has(w.coin, 900, 0, 100)
	w.want("confirmed", confirm(held))
	w.has(w.coin, 900, 100, 0)
	w.reconciles(0)
}

func TestOutsideNoOtherNameOrIDReachesTheSameFunds(t *testing.T) {
	w := newWorld(t)
	small, large := w.want("held", w.pay(w.coin, 1)), w.want("held", w.pay(w.coin, 500))
	padded := confirm(large)
	padded.Terms = slices.Concat(large.Terms, large.ID[:], make([]byte, 8))
	w.force(padded, port.Order{Verb: port.Confirm, ID: small.ID, Terms: large.Terms}, w.order(port.Confirm, large.Terms))
	for _, home := range []chain.Address{w.coin.Address, w.place.Address} {
		w.want("rejected", w.order(port.Instruct, evm.Allow(evm.Token{Name: tokens.Name{'X'}, Address: home})))
	}
	w.want("confirmed", confirm(w.want("held", w.try(tokens.ActDeposit, w.gagged(w.coin, 500), 500))))
	w.want("insufficient", w.try(tokens.ActWithdraw, w.coin, 500))
	w.has(w.coin, opening-501, 0, 501)
}

func TestOutsideATokenCannotEnactAChangeInsideAnOrder(t *testing.T) {
	w := newWorld(t)
	held := w.want("held", w.pay(w.unruly, 10))
	w.want("held", w.pay(w.unruly, 100))
	w.do(w.authority, w.place.Announce(evm.Overrule(cancel(held))))
	check(w.chain.Skip(t.Context(), delay))
	w.behave(anvil.CallsBack, w.place.Enact().Input...)
	w.want("confirmed", confirm(held))
	w.has(w.unruly, opening-110, 10, 100)
}

func TestOutsideAnAddressThatLeavesGetsEverythingBack(t *testing.T) {
	w := newWorld(t)
	w.want("confirmed", confirm(w.want("held", w.try(tokens.ActDeposit, w.coin, 100))))
	held := w.want("held", w.pay(w.coin, 10))
	w.do(w.alice, w.place.Link(""))
	w.do(w.alice, chain.Message{To: w.coin.Address, Input: chain.Input("approve(address,uint256)", w.place.Address, 0)})
	w.want("cancelled", cancel(held))
	w.want("confirmed", confirm(w.want("held", w.try(tokens.ActWithdraw, w.coin, 100, fromBob))))
	w.has(w.coin, opening, 0, 0)
}

func TestOutsideEnactingWithTooLittleGasLosesNoChange(t *testing.T) {
	w := newWorld(t)
	coins, deed := w.want("held", w.pay(w.coin, 10)), w.want("held", w.try(tokens.ActDeliver, w.deed, 7))
	w.do(w.authority, w.place.Announce(evm.Overrule(cancel(coins), cancel(deed))))
	check(w.chain.Skip(t.Context(), delay))
	enact := w.place.Enact()
	for enact.Gas = 50_000; enact.Gas < 1_000_000; enact.Gas += 20_000 {
		if _, err := w.bob.Do(t.Context(), enact); err == nil {
			break
		}
		w.has(w.coin, opening-10, 0, 10)
	}
	w.has(w.coin, opening, 0, 0)
	w.has(w.deed, 1, 0, 0)
	w.reconciles(0)
}

func TestOutsideAVaultThatIsShortHoldsNoMoreThanItCanPay(t *testing.T) {
	w := newWorld(t)
	w.want("confirmed", confirm(w.want("held", w.try(tokens.ActDeposit, w.coin, 500))))
	w.do(w.bob, chain.Message{To: w.coin.Address, Input: chain.Input("burn(address,uint256)", w.place.Address, 100)})
	first := w.want("held", w.try(tokens.ActWithdraw, w.coin, 300))
	w.want("busy", w.try(tokens.ActWithdraw, w.coin, 101))
	w.want("confirmed", confirm(first))
	w.want("busy", w.try(tokens.ActWithdraw, w.coin, 101))
	w.want("confirmed", confirm(w.want("held", w.try(tokens.ActWithdraw, w.coin, 100))))
	w.has(w.coin, 500, 400, 0)
}

func TestOutsideARetiredTokenThatIsShortIsNotPaidInTheVault(t *testing.T) {
	w := newWorld(t)
	n, witnesses := w.network()
	for _, token := range []string{"COIN", "UNRULY"} {
		n.Call("cash/tokens.deposit", tokens.Movement{Token: token, Account: "alice", Amount: 500}, "alice").MustCommit(nil)
		w.supply[token] = 500
	}
	w.do(w.bob, chain.Message{To: w.coin.Address, Input: chain.Input("burn(address,uint256)", w.place.Address, 100)})
	pay := func(token string) *contracttest.Submission {
		books := w.books()
		witnesses.Audit(len(books.Problems) == 0, books.LeftOut...)
		return n.Call("cash/tokens.pay", tokens.Payment{Token: token, Payer: "alice", Payee: "alice", Amount: 100}, "alice")
	}
	pay("UNRULY").MustAbort(contract.Unavailable)
	w.want("confirmed", w.order(port.Instruct, evm.Retire(w.coin.Name, true)))
	pay("COIN").MustAbort(contract.Unavailable)
	pay("UNRULY").MustCommit(nil)

	n.Call("cash/tokens.withdraw", tokens.Movement{Token: "COIN", Account: "alice", Amount: 400}, "alice").MustCommit(nil)
	w.supply["COIN"] = 100
	w.has(w.coin, 900, 0, 0)
	w.want("confirmed", w.order(port.Instruct, evm.Retire(w.coin.Name, false)))
	pay("COIN").MustAbort(contract.Unavailable)
	w.do(w.bob, anvil.Mint(w.coin.Address, w.place.Address, 100))
	pay("COIN").MustCommit(nil)
}
