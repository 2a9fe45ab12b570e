//go:build outside

package evm_test

import (
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
)

const shop = `
def run(ctx, steps):
    for name, args in steps:
        ctx.call("cash/tokens." + name, args)

method(run, takes = {"steps": list}, any_member = True)
`

// network puts the ledger's end of the port in front of the chain. Alice and Bob have accounts, from which a shop may spend.
func (w *world) network() (*contracttest.Network, *contracttest.Outside) {
	n := contracttest.New(w.T, contracttest.Config{Members: []string{"alice", "bob"}, Ledgers: []contracttest.Ledger{
		{Name: "title"}, {Name: "cash", Contracts: []contract.Definition{tokens.Contract("tokens")}},
	}})
	n.DeploySource("title", "shop", shop)
	carry := func(orders []port.Order) []port.Answer { return w.answers(w.Connector, w.page(orders...)) }
	witnesses := n.OpenPort(contracttest.Port{Name: "cash/tokens", Carry: carry})
	for member, owner := range map[string]*chain.Account{"alice": w.alice, "bob": w.bob} {
		link := tokens.Link{Account: member, Address: owner.Address().String(), Callers: []string{"title/shop"}}
		n.Call("cash/tokens.link", link, member).MustCommit(nil)
	}
	return n, witnesses
}

func TestOutsideADealThatSpendsTheSameTokensTwiceIsRejected(t *testing.T) {
	w := newWorld(t)
	n, _ := w.network()
	deal := func(steps ...[]any) *contracttest.Submission {
		return n.Call("title/shop.run", map[string]any{"steps": steps}, "alice", "bob")
	}
	transfer := func(payer, payee string, amount int64) []any {
		return []any{"transfer", tokens.Payment{Token: "COIN", Payer: payer, Payee: payee, Amount: amount}}
	}
	deliver := []any{"deliver", tokens.Delivery{Token: "DEED", Payer: "alice", Payee: "bob", ID: "7"}}
	movement := tokens.Movement{Token: "COIN", Account: "alice", Amount: 600}
	deal(transfer("alice", "bob", 600), transfer("alice", "bob", 401)).MustAbort(contract.Insufficient)
	deal(transfer("alice", "alice", 600), transfer("alice", "bob", 401)).MustAbort(contract.Insufficient)
	deal(transfer("alice", "bob", 600), transfer("bob", "alice", 1)).MustAbort(contract.Insufficient)
	deal([]any{"deposit", movement}, transfer("alice", "bob", 401)).MustAbort(contract.Insufficient)
	deal([]any{"deposit", movement}, []any{"withdraw", movement}).MustAbort(contract.Insufficient)
	deal(deliver, deliver).MustAbort("not_owner")
	deal(deliver, transfer("alice", "bob", 600), transfer("alice", "bob", 400)).MustCommit(nil)
	w.has(w.coin, 0, opening, 0)
}

func TestOutsideADealsOwnHoldsRejectOnlyWhatNoOtherDealCouldCover(t *testing.T) {
	w := newWorld(t)
	after := func(earlier port.Order, amount uint64) port.Order {
		try := w.pay(w.coin, amount)
		try.Terms = must(tokens.ParseTerms(try.Terms)).EncodeAfter([]contract.Order{{ID: earlier.ID, Terms: earlier.Terms}})
		return try
	}
	w.want("held", w.pay(w.coin, 300))
	own := w.pay(w.coin, 600)
	w.want("busy", after(own, opening))
	w.want("held", own)
	w.want("busy", after(own, 400))
	w.want("insufficient", after(own, 401))
	w.want("held", after(own, 100))
	w.reconciles(3)
}
