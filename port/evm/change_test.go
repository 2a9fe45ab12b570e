//go:build outside

package evm_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
	"harbourline.example/calltree/wire"
)

func (w *world) newFollower(l *ledger) chain.Address {
	return must(evm.DeployFollower(w.Context(), w.bob, consortium[:], l.set, l.cut))
}

func TestOutsideTheAuthorityRecoversAPortAfterItsDelay(t *testing.T) {
	w := newWorld(t)
	paid := w.want("held", w.pay(w.coin, 10))
	lost, recovered := w.ledger, newLedger(5, 1, bytes.Repeat([]byte{1}, 32))
	cut := lost.header()
	cut.Next, cut.Cut = recovered.set, &wire.Cut{Number: 1}
	recovered.handovers = []*wire.Certificate{{Header: must(cut.MarshalVT())}}
	if err := w.Follow(t.Context(), recovered.handovers); err == nil || !strings.Contains(err.Error(), "ended with a cut") {
		t.Errorf("following a cut gives %v", err)
	}

	change := evm.SetFollower(w.newFollower(recovered))
	w.reverts("NotAnnounced", w.authority, chain.Message{To: w.place.Address, Input: change})
	w.reverts("NotAuthority", w.carrier, w.place.Announce(change))
	w.reverts("NotDue", w.bob, w.place.Enact())
	w.do(w.authority, w.place.Announce(change))
	check(w.chain.Skip(t.Context(), delay-time.Hour))
	w.reverts("NotDue", w.authority, w.place.Enact())
	w.reverts("OtherEpoch", w.bob, w.message(recovered.receipt(w.leaf(confirm(paid)))))
	check(w.chain.Skip(t.Context(), time.Hour))
	w.do(w.bob, w.place.Enact())
	w.reverts("NotDue", w.bob, w.place.Enact())

	w.reverts("OtherEpoch", w.bob, w.message(lost.receipt(w.leaf(cancel(paid)))))
	w.ledger = recovered.rotate(7)
	w.want("confirmed", confirm(paid))
}

func TestOutsideTheAuthorityEmptiesThePortOfALedgerThatIsGone(t *testing.T) {
	w := newWorld(t)
	w.want("confirmed", confirm(w.want("held", w.try(tokens.ActDeposit, w.coin, 100))))
	held := w.want("held", w.pay(w.coin, 10))
	refund := func(amount uint64) []port.Order {
		return must(evm.VaultOrders(t.Context(), w.view(w.place.Address), tokens.ActWithdraw, w.coin.Name, w.alice.Address(), amount))
	}
	announce := func(changes ...evm.Change) {
		for _, change := range changes {
			w.do(w.authority, w.place.Announce(change))
		}
		check(w.chain.Skip(t.Context(), delay))
	}
	announce(evm.Overrule(cancel(held)), nil)
	w.reverts("NotDue", w.bob, w.place.Enact())
	announce(evm.Overrule(w.pay(w.coin, 1))) // Its id is one of the ledger's.
	w.reverts("BadChange", w.bob, w.place.Enact())
	announce(evm.Overrule(refund(101)...))
	w.reverts("BadChange", w.bob, w.place.Enact())

	announce(evm.Overrule(append(refund(100), cancel(held))...))
	w.do(w.bob, w.place.Enact())
	w.has(w.coin, opening, 0, 0)
	w.reconciles(0)

	announce(evm.SetAuthority(w.bob.Address()))
	w.do(w.bob, w.place.Enact(), w.place.Announce(nil))
	w.reverts("NotAuthority", w.authority, w.place.Announce(nil))
}

func TestOutsideNoInstructionStrandsThePort(t *testing.T) {
	w := newWorld(t)
	paid, renamed := w.want("held", w.pay(w.coin, 10)), evm.Token{Name: w.coin.Name, Address: w.follower()}
	for _, change := range []evm.Change{
		nil, evm.SetStepGas(1000), evm.SetStepGas(20_000_000), evm.SetAuthority(w.bob.Address()), evm.Overrule(cancel(paid)),
		evm.Allow(renamed), evm.SetFollower(w.bob.Address()), evm.SetFollower(w.coin.Address),
		evm.SetFollower(w.newFollower(newLedger(7, 3, nil))), chain.Input("step(uint8,bytes)", int(port.Cancel), paid.Terms),
	} {
		w.want("rejected", w.order(port.Instruct, change))
	}
	first, second := w.newFollower(w.ledger), w.newFollower(w.ledger)
	earlier := w.want("confirmed", w.order(port.Instruct, evm.SetFollower(first)))
	w.want("confirmed", w.order(port.Instruct, evm.SetFollower(second)))
	w.force(earlier)
	if w.follower() != second {
		t.Error("an instruction has run twice")
	}
	w.want("confirmed", confirm(paid))
	w.has(w.coin, opening-10, 10, 0)
}
