package contracttest_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/port"
)

// till is an outside system with one payer and one payee.
type till struct{ payer, held, payee int }

func amountOf(order port.Order) int {
	var call port.Call
	var args struct{ Amount int }
	if json.Unmarshal(order.Terms, &call) != nil || json.Unmarshal(call.Args, &args) != nil || call.Caller != "title/shop" {
		panic(string(order.Terms))
	}
	return args.Amount
}

func (b *till) hold(order port.Order) port.Answer {
	switch amount := amountOf(order); {
	case amount > b.payer+b.held:
		return port.Answer{State: port.Rejected, Code: contract.Insufficient, Reason: "the payer has too little"}
	case amount > b.payer:
		return port.Answer{State: port.Busy}
	default:
		b.payer, b.held = b.payer-amount, b.held+amount
		return port.Answer{State: port.Held, Result: fmt.Appendf(nil, `{"left":%d}`, b.payer)}
	}
}

func (b *till) end(order port.Order) bool {
	to := map[port.Verb]*int{port.Confirm: &b.payee, port.Cancel: &b.payer}[order.Verb]
	b.held, *to = b.held-amountOf(order), *to+amountOf(order)
	return true
}

const shopWithAPort = `
def sell(ctx, amount, regret):
    paid = ctx.call("cash/core.pay", {"amount": amount})
    if regret:
        ctx.reject("regretted", "the sale fails after its payment")
    return paid["left"]

method(sell, takes = {"amount": int, "regret": bool}, any_member = True)
`

func TestAStarlarkContractPaysThroughAPort(t *testing.T) {
	n := contracttest.New(t, contracttest.Config{Members: []string{"alice"},
		Ledgers: []contracttest.Ledger{{Name: "title"}, {Name: "cash"}}})
	n.DeploySource("title", "shop", shopWithAPort)
	bank := &till{payer: 100}
	core := n.OpenPort(contracttest.Port{Name: "cash/core", Callers: []string{"title/shop"},
		Carry: contracttest.Escrow(bank.hold, bank.end)})
	sell := func(amount int, regret bool) *contracttest.Submission {
		return n.Call("title/shop.sell", map[string]any{"amount": amount, "regret": regret}, "alice")
	}

	var left int
	sell(30, false).MustCommit(&left)
	require.Equal(t, 70, left)
	sell(5, true).MustAbort("regretted")
	sell(71, false).MustAbort(contract.Insufficient)
	n.Call("cash/core.pay", map[string]any{"amount": 1}, "alice").MustAbort(contract.Unauthorized)
	require.Equal(t, till{payer: 70, payee: 30}, *bank)

	for held, fault := range []func() func(){core.Silence, core.Crash} {
		restore, waiting := fault(), sell(1, false)
		require.False(t, waiting.Decided)
		require.Equal(t, held, bank.held)
		n.Advance(5 * time.Second)
		waiting.MustAbort(contract.Unavailable)
		sell(1, false).MustAbort(contract.Unavailable)
		restore()
		require.Equal(t, till{payer: 70, payee: 30}, *bank)
	}
	sell(70, false).MustCommit(nil)
	require.Equal(t, till{payee: 100}, *bank)
	require.Zero(t, core.Open())
}

func TestAGoContractAsksWithTermsOfItsOwn(t *testing.T) {
	ask := func(ctx contract.Context, _ struct{}) (string, error) {
		return string(ctx.Ask(append(ctx.Place(), 0xff))), nil
	}
	program := contract.Native{Methods: map[string]contract.Handler{"ask": contract.Func(ask, contract.AnyMember)}}
	n := contracttest.New(t, contracttest.Config{Members: []string{"alice"}, Ledgers: []contracttest.Ledger{
		{Name: "cash", Contracts: []contract.Definition{{Name: "chain", Version: 1, Program: program}}},
	}})
	n.Call("cash/chain.ask", struct{}{}, "alice").MustAbort(contract.NotFound)
	echo := func(order port.Order) port.Answer {
		return port.Answer{State: port.Held, Result: fmt.Appendf(nil, "%x", order.Terms)}
	}
	n.OpenPort(contracttest.Port{Name: "cash/chain", Place: []byte{0, 1}, Carry: contracttest.Escrow(echo, nil)})
	var echoed string
	n.Call("cash/chain.ask", struct{}{}, "alice").MustCommit(&echoed)
	require.Equal(t, "0001ff", echoed)
}

const spender = `
def pay(ctx, amounts, at_once, waits):
    if at_once:
        for call in [ctx.start("cash/core.pay", {"amount": amount}) for amount in amounts]:
            call.wait()
    else:
        for amount in amounts:
            ctx.call("cash/core.pay", {"amount": amount})
    if waits:
        ctx.call("far/nothing.run", {})

method(pay, takes = {"amounts": list, "at_once": bool, "waits": bool}, any_member = True)
`

func TestADealThatSpendsTheSameFundsTwiceIsRejected(t *testing.T) {
	for _, atOnce := range []bool{false, true} {
		n := contracttest.New(t, contracttest.Config{Members: []string{"alice"},
			Ledgers: []contracttest.Ledger{{Name: "title"}, {Name: "cash"}, {Name: "far"}}})
		n.DeploySource("title", "shop", spender)
		account := &outside.Account{Balance: 100}
		hold := func(order port.Order) port.Answer {
			var call port.Call
			require.NoError(t, json.Unmarshal(order.Terms, &call))
			return account.Hold(order.ID, call.Attempt, int64(amountOf(order)))
		}
		n.OpenPort(contracttest.Port{Name: "cash/core", Callers: []string{"title/shop"}, Carry: contracttest.Escrow(hold, account.End)})
		pay := func(waits bool, amounts ...int) *contracttest.Submission {
			return n.Call("title/shop.pay", map[string]any{"amounts": amounts, "at_once": atOnce, "waits": waits}, "alice")
		}
		pay(false, 60, 60).MustAbort(contract.Insufficient)

		restore := n.HoldBack(contracttest.Message{From: "title", To: "far"})
		other := pay(true, 30)
		require.False(t, other.Decided)
		pay(false, 50, 50).MustAbort(contract.Conflict)
		pay(false, 50, 51).MustAbort(contract.Insufficient)
		restore()
		other.MustAbort(contract.NotFound)
		pay(false, 50, 50).MustCommit(nil)
		require.Zero(t, account.Balance)
	}
}

const vault = `
def deposit(ctx, amount, how = "pay"):
    ctx.open("held")
    ctx.credit("held", amount)
    return ctx.ask(how, {"amount": amount})["terms"]

def spend(ctx):
    ctx.require_reconciled("USD")
    ctx.debit("held", 1)

method(deposit, takes = {"amount": int, "how": str}, any_member = True)
method(spend, takes = {}, any_member = True)
`

func TestAStarlarkContractHasAPortOfItsOwn(t *testing.T) {
	n := contracttest.New(t, contracttest.Config{Members: []string{"alice"}, Ledgers: []contracttest.Ledger{{Name: "cash"}}})
	n.DeploySource("cash", "vault", vault)
	deposit := func(how string) *contracttest.Submission {
		return n.Call("cash/vault.deposit", map[string]any{"amount": 7, "how": how}, "alice")
	}
	deposit("pay").MustAbort(contract.NotFound)
	var last port.ID
	echo := func(order port.Order) port.Answer {
		last = order.ID
		return port.Answer{State: port.Held, Result: fmt.Appendf(nil, `{"terms":%s}`, order.Terms)}
	}
	bank := n.OpenPort(contracttest.Port{Name: "cash/vault", Carry: contracttest.Escrow(echo, nil)})
	var terms port.Call
	deposit("pay").MustCommit(&terms)
	require.Equal(t, port.Call{
		Method: "pay", Args: []byte(`{"amount":7}`), Root: "cash", Signers: []string{"alice"}, ID: terms.ID, TimeMs: terms.TimeMs,
		Attempt: last,
	}, terms)
	deposit(`pay","caller":"title/shop`).MustAbort(contract.Invalid)

	n.Call("cash/vault.spend", struct{}{}, "alice").MustCommit(nil)
	bank.Audit(false)
	n.Call("cash/vault.spend", struct{}{}, "alice").MustAbort(contract.Unavailable)
	require.EqualValues(t, 6, n.Balance("cash/vault/held"))
}
