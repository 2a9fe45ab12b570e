package contracttest_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

const (
	frontSource = `
def pay(ctx, amount):
    return ctx.call("bank/till.pay", {"amount": amount})
method(pay, takes = {"amount": int}, any_member = True)
`
	tillSource = `
def pay(ctx, amount):
    ctx.require_limit(ctx.submitter, "USD", amount)
    return ctx.actors(ctx.submitter)
def close(ctx):
    ctx.require_role(ctx.submitter, "checker")
def twice(ctx, code):
    if len(ctx.actors(ctx.submitter)) < 2:
        ctx.reject(code, "it takes two")
def other(ctx):
    ctx.require_role("eve", "checker")
method(pay, takes = {"amount": int}, called_by = ["shop/front"])
method(close, any_member = True)
method(twice, takes = {"code": str}, any_member = True)
method(other, any_member = True)
`
)

type fields = map[string]any

func staffedNetwork(t *testing.T) *contracttest.Network {
	ledgers := []contracttest.Ledger{{Name: "shop"}, {Name: "bank"}}
	network := contracttest.New(t, contracttest.Config{Members: []string{"bob", "eve"}, Ledgers: ledgers})
	network.DeploySource("shop", "front", frontSource)
	network.DeploySource("bank", "till", tillSource)
	methods := []string{"shop/front.*", "bank/till.*"}
	network.AddDelegate("bob/ann",
		contracttest.Scope{Methods: methods, Roles: []string{"maker"}, Limits: map[string]int64{"USD": 50}})
	network.AddDelegate("bob/ben",
		contracttest.Scope{Methods: methods, Paired: true, Roles: []string{"checker"}, Limits: map[string]int64{"USD": 900}})
	network.AddDelegate("bob/cat", contracttest.Scope{Methods: methods})
	return network
}

func TestAPaymentPastAClerksLimitTakesAChecker(t *testing.T) {
	network := staffedNetwork(t)
	var seen json.RawMessage
	network.Call("shop/front.pay", fields{"amount": 50}, "bob/ann").MustCommit(nil)
	network.Call("shop/front.pay", fields{"amount": 51}, "bob/ann").MustAbort(contract.Conflict)
	network.Call("shop/front.pay", fields{"amount": -51}, "bob/ann").MustAbort(contract.Conflict)
	network.Call("shop/front.pay", fields{"amount": 0}, "bob/cat").MustAbort(contract.Conflict)
	network.Call("shop/front.pay", fields{"amount": 51}, "bob/ben").MustAbort(contract.Unauthorized)
	network.Call("shop/front.pay", fields{"amount": 901}, "bob/ben+ann").MustAbort(contract.Conflict)
	for _, pair := range []string{"bob/ben+ann", "bob/ann+ben"} {
		network.Call("shop/front.pay", fields{"amount": 900}, pair).MustCommit(&seen)
		want := `[{"limits":{"USD":50},"name":"ann","roles":["maker"]},{"limits":{"USD":900},"name":"ben","roles":["checker"]}]`
		if string(seen) != want {
			t.Errorf("for %s the contract saw %s", pair, seen)
		}
	}
	network.Call("shop/front.pay", fields{"amount": 1 << 50}, "bob").MustCommit(&seen)
	if string(seen) != `[{"limits":{},"name":null,"roles":[]}]` {
		t.Errorf("for the member's own key the contract saw %s", seen)
	}
}

func TestOnlyWhatOtherKeysCouldMendIsRefused(t *testing.T) {
	network := staffedNetwork(t)
	network.Call("bank/till.close", fields{}, "bob/ann").MustAbort(contract.Conflict)
	network.Call("bank/till.close", fields{}, "bob/ann+ben").MustCommit(nil)
	network.Call("bank/till.twice", fields{"code": contract.Unauthorized}, "bob").MustAbort(contract.Conflict)
	network.Call("bank/till.twice", fields{"code": "closed"}, "bob/ann").MustAbort("closed")
	network.Call("bank/till.other", fields{}, "bob/ann").MustAbort(contract.Unauthorized)
}

func TestAKeyWithTheMostRolesAndLimitsReachesAnotherLedger(t *testing.T) {
	network := staffedNetwork(t)
	scope := contracttest.Scope{Methods: []string{"shop/front.pay"}, Limits: map[string]int64{"USD": 1}, Roles: []string{"r"}}
	for n := range 15 {
		scope.Roles, scope.Limits[fmt.Sprint(n)] = append(scope.Roles, fmt.Sprint(n)), 0
	}
	network.AddDelegate("bob/max", scope)
	network.AddDelegate("bob/may", scope)
	network.Call("shop/front.pay", fields{"amount": 1}, "bob/max+may").MustCommit(nil)
}
