package tokens_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
)

var alice, bob = chain.Address{0xa1}, chain.Address{0xb0}

const relay = `
def run(ctx, name, args, regret):
    ctx.call("cash/tokens." + name, args)
    if regret:
        ctx.reject("regretted", "the deal fails after its payment")

method(run, takes = {"name": str, "args": dict, "regret": bool}, any_member = True)
`

// world has a chain that holds every try, except a link to the other member's address.
type world struct {
	*contracttest.Network
	outside   *contracttest.Outside
	confirmed []tokens.Terms
}

func newWorld(t *testing.T) *world {
	w := &world{Network: contracttest.New(t, contracttest.Config{
		Members: []string{"alice", "bob"},
		Ledgers: []contracttest.Ledger{{Name: "title"}, {Name: "cash", Contracts: []contract.Definition{tokens.Contract("tokens")}}},
	})}
	w.DeploySource("title", "shop", relay)
	w.DeploySource("title", "stranger", relay)
	members := map[chain.Address]string{alice: "alice", bob: "bob"}
	termsOf := func(order port.Order) tokens.Terms {
		terms, err := tokens.ParseTerms(order.Terms)
		require.NoError(t, err)
		return terms
	}
	hold := func(order port.Order) port.Answer {
		if terms := termsOf(order); terms.Act == tokens.ActLink && terms.Member != tokens.MemberHash(members[terms.Payer]) {
			return port.Answer{State: port.Rejected, Code: "unlinked"}
		}
		return port.Answer{State: port.Held}
	}
	end := func(order port.Order) bool {
		if order.Verb == port.Confirm {
			w.confirmed = append(w.confirmed, termsOf(order))
		}
		return true
	}
	w.outside = w.OpenPort(contracttest.Port{Name: "cash/tokens", Carry: contracttest.Escrow(hold, end)})
	callers := []string{"title/shop"}
	w.call("link", tokens.Link{Account: "alice:1", Address: alice.String(), Callers: callers}, "alice").MustCommit(nil)
	w.call("link", tokens.Link{Account: "bob", Address: bob.String()}, "bob").MustCommit(nil)
	w.confirmed = nil
	return w
}

func (w *world) call(method string, args any, signer string) *contracttest.Submission {
	return w.Call("cash/tokens."+method, args, signer)
}

func (w *world) through(caller, method string, args any, regret bool, signer string) *contracttest.Submission {
	return w.Call("title/"+caller+".run", map[string]any{"name": method, "args": args, "regret": regret}, signer)
}

func payment(amount int64) tokens.Payment {
	return tokens.Payment{Token: "USD", Payer: "alice:1", Payee: "bob", Amount: amount}
}

func movement(account string, amount int64) tokens.Movement {
	return tokens.Movement{Token: "USD", Account: account, Amount: amount}
}

func delivery(id string) tokens.Delivery {
	return tokens.Delivery{Token: "DEED", Payer: "alice:1", Payee: "bob", ID: id}
}

func TestAnAccountIsSpentOnlyByItsMemberAndItsCallers(t *testing.T) {
	w := newWorld(t)
	w.call("deposit", movement("alice:1", 100), "alice").MustCommit(nil)
	for method, args := range map[string]any{
		"transfer": payment(1), "pay": payment(1), "deliver": delivery("7"),
		"deposit": movement("alice:1", 1), "withdraw": movement("alice:1", 1),
	} {
		w.call(method, args, "bob").MustAbort(contract.Unauthorized)
		w.through("shop", method, args, false, "bob").MustAbort(contract.Unauthorized)
		w.through("stranger", method, args, false, "alice").MustAbort(contract.Unauthorized)
		w.through("shop", method, args, false, "alice").MustCommit(nil)
	}
	stolen := tokens.Link{Account: "alice:1", Address: bob.String()}
	w.call("link", stolen, "bob").MustAbort(contract.Unauthorized)
	w.call("link", stolen, "alice").MustAbort("unlinked")
	w.through("shop", "link", stolen, false, "alice").MustAbort(contract.Unauthorized)

	defer w.outside.Silence()()
	w.call("link", tokens.Link{Account: "alice:1", Address: alice.String()}, "alice").MustCommit(nil)
	w.through("shop", "pay", payment(1), false, "alice").MustAbort(contract.Unauthorized)
	w.call("pay", payment(1), "alice").MustCommit(nil)
}

func TestTheSupplyIsWhatTheChainHasConfirmed(t *testing.T) {
	w := newWorld(t)
	w.call("pay", payment(1), "alice").MustAbort(contract.Insufficient)
	w.through("shop", "deposit", movement("alice:1", 50), true, "alice").MustAbort("regretted")
	w.call("deposit", movement("alice:1", 100), "alice").MustCommit(nil)
	w.call("deposit", movement("bob", 1<<63-1), "bob").MustAbort(contract.Invalid)
	w.call("pay", payment(30), "alice").MustCommit(nil)
	w.call("withdraw", movement("bob", 31), "bob").MustAbort(contract.Insufficient)
	w.through("shop", "withdraw", movement("alice:1", 5), true, "alice").MustAbort("regretted")
	w.call("withdraw", movement("bob", 20), "bob").MustCommit(nil)

	usd := tokens.Name{'U', 'S', 'D'}
	require.Equal(t, []tokens.Terms{
		{Act: tokens.ActDeposit, Token: usd, Member: tokens.MemberHash("alice"), Payer: alice, Value: chain.Word{31: 100}},
		{Act: tokens.ActWithdraw, Token: usd, Payee: bob, Value: chain.Word{31: 20}},
	}, w.confirmed)
	for key, want := range map[string]int64{"supply/USD": 80, "balance/alice:1/USD": 70, "balance/bob/USD": 10} {
		require.Equal(t, want, w.Balance("cash/tokens/"+key), key)
		require.Equal(t, !strings.Contains(key, "alice"), w.MayRead("bob", "cash/tokens/"+key), key)
	}
}

func TestTheVaultPaysNothingWhileItMayBeShort(t *testing.T) {
	w := newWorld(t)
	w.call("deposit", movement("alice:1", 100), "alice").MustCommit(nil)
	w.outside.Audit(false)
	w.call("pay", payment(1), "alice").MustAbort(contract.Unavailable)
	w.through("shop", "pay", payment(1), false, "alice").MustAbort(contract.Unavailable)
	w.call("link", tokens.Link{Account: "alice:1", Address: alice.String()}, "alice").MustCommit(nil)
	w.outside.Audit(true)
	w.call("pay", payment(1), "alice").MustCommit(nil)
	require.EqualValues(t, 1, w.Balance("cash/tokens/balance/bob/USD"))
}

func TestBadArgumentsPlaceNoOrder(t *testing.T) {
	w := newWorld(t)
	w.call("deposit", movement("alice:1", 100), "alice").MustCommit(nil)
	defer w.outside.Silence()()
	for _, id := range []string{"", "-1", "07", "0x7", "+7", strings.Repeat("9", 78), strings.Repeat("1", 79)} {
		w.call("deliver", delivery(id), "alice").MustAbort(contract.Invalid)
	}
	for _, method := range []string{"transfer", "pay"} {
		w.call(method, payment(0), "alice").MustAbort(contract.Invalid)
		w.call(method, tokens.Payment{Token: "US/D", Payer: "alice:1", Payee: "bob", Amount: 1}, "alice").MustAbort(contract.Invalid)
		w.call(method, tokens.Payment{Token: "USD", Payer: "alice:1", Payee: "bob:2", Amount: 1}, "alice").MustAbort(contract.NotFound)
	}
	for _, link := range []tokens.Link{
		{Account: "bob:1/2", Address: bob.String()}, {Account: "bob", Address: "0x12"},
		{Account: "bob", Address: bob.String(), Callers: []string{"shop"}},
	} {
		w.call("link", link, "bob").MustAbort(contract.Invalid)
	}
	require.Zero(t, w.outside.Open())
}
