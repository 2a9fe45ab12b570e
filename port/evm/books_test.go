//go:build outside

package evm_test

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
)

func (w *world) finds(problems ...string) {
	w.Helper()
	if got := w.books().Problems; !slices.Equal(got, problems) {
		w.Errorf("the audit finds %q, and should find %q", got, problems)
	}
}

func TestOutsideTheVaultPaysOutNoMoreThanItHas(t *testing.T) {
	w := newWorld(t)
	passing := w.want("held", w.pay(w.coin, 500))
	deposit := w.want("held", w.try(tokens.ActDeposit, w.coin, 100))
	w.want("cancelled", cancel(w.want("held", w.try(tokens.ActDeposit, w.coin, 50))))
	w.reconciles(2)
	w.supply["COIN"] = 100
	w.reconciles(2)
	w.want("busy", w.try(tokens.ActWithdraw, w.coin, 100))
	w.want("confirmed", confirm(deposit))
	w.want("insufficient", w.try(tokens.ActWithdraw, w.coin, 101))

	undone := w.want("held", w.try(tokens.ActWithdraw, w.coin, 60))
	w.want("busy", w.try(tokens.ActWithdraw, w.coin, 41))
	w.want("busy", w.pay(w.coin, 560, fromBob))
	w.want("cancelled", cancel(undone))
	w.want("insufficient", w.pay(w.coin, 501, fromBob))
	w.want("confirmed", confirm(w.want("held", w.try(tokens.ActWithdraw, w.coin, 70))))
	w.has(w.coin, 400, 70, 530)

	w.finds("the ledger's balances come to 100 COIN, but the vault backs only 30")
	w.supply["COIN"] = 29
	w.finds("the vault has 30 COIN, but the ledger's balances come to only 29")
	w.supply["COIN"] = 30
	w.reconciles(1)
	w.want("held", w.try(tokens.ActDeliver, w.deed, 7))
	w.do(w.bob, chain.Message{To: w.coin.Address, Input: chain.Input("burn(address,uint256)", w.place.Address, 1)})
	w.do(w.bob, chain.Message{To: w.deed.Address, Input: chain.Input("burn(uint256)", 7)})
	w.finds("the port's holds and vault come to 530 COIN, but it has only 529",
		"DEED number 7 is on hold, but the port does not have it")

	w.want("confirmed", w.order(port.Instruct, evm.Retire(w.coin.Name, true)))
	w.want("confirmed", w.order(port.Instruct, evm.Retire(w.deed.Name, true)))
	w.reconciles(0)
	if notes := w.books().Notes; len(notes) != 4 {
		t.Errorf("the notes are %q", notes)
	}
	w.want("not_found", w.try(tokens.ActDeposit, w.coin, 1))
	w.want("busy", w.try(tokens.ActWithdraw, w.coin, 30))
	w.want("confirmed", confirm(w.want("held", w.try(tokens.ActWithdraw, w.coin, 29))))
	w.want("confirmed", confirm(passing))
}

func TestOutsideALedgerCountsInLargerUnits(t *testing.T) {
	w := newWorld(t)
	cents := w.token("CENTS", anvil.Coin)
	cents.Zeros = 16
	w.want("confirmed", w.order(port.Instruct, evm.Allow(cents)))
	w.do(w.alice, anvil.Mint(cents.Address, w.alice.Address(), 1e18+5), w.place.Approve(cents))
	w.want("insufficient", w.pay(cents, 101))
	paid := w.want("held", w.pay(cents, 100))
	w.reconciles(1)
	w.want("confirmed", confirm(paid))
	w.has(cents, 5, 1e18, 0)
}

func TestOutsideTheRunningTallyIsThatOfTheEvents(t *testing.T) {
	w := newWorld(t)
	old, tallies := w.want("held", w.pay(w.coin, 1)), map[port.ID]port.Tally{}
	var tally port.Tally
	for range 5 {
		w.want("cancelled", cancel(w.want("held", w.pay(w.coin, 1))))
		paid := w.want("confirmed", confirm(w.want("held", w.pay(w.coin, 1))))
		tally = tally.With(paid.ID)
		tallies[paid.ID] = tally
	}
	witness := w.witness(evm.Finality{}, nil)
	for through, want := range tallies {
		for _, thorough := range []bool{false, true} {
			books := must(witness.Books(t.Context(), connector.Inquiry{Through: through, Thorough: thorough}))
			if books.Confirmed != want || len(books.Held) != 1 || !slices.Equal(books.Held[0].Terms, old.Terms) {
				t.Errorf("through %s: got %+v, and want the tally %v and one hold", through, books, want)
			}
		}
	}
}
