#!/usr/bin/env bash
# A set of payees sorts itself in MarshalJSON. A method stores it, and then calls pay for each payee in turn. Each wait has the method run
# again from the top, where Put does not call MarshalJSON, so the loop goes on in another order: ann is paid twice, and bob nothing.
# The method is deterministic, and contracttest pays each once. CONTROL=1: it sorts the set before Put.
source "$(dirname "$0")/gonode.inc"
node <<END
package main

import (
	"encoding/json"
	"slices"

	"harbourline.example/calltree/contract"
)

type Set []string

func (s Set) MarshalJSON() ([]byte, error) {
	slices.Sort(s)
	return json.Marshal([]string(s))
}

type Payment struct{ Payee string }

const (
	runs     contract.Records[Set]           = "run/"
	accounts contract.Balances               = "account/"
	pay      contract.Remote[Payment, int64] = "bank/desk.pay"
)

var methods = map[string]contract.Handler{
	"payroll": contract.Func(func(ctx contract.Context, _ struct{}) (int64, error) {
		payees := Set{"bob", "ann"}
		${CONTROL:+slices.Sort(payees)}
		runs.Put(ctx, ctx.ID(), payees)
		for _, payee := range payees {
			pay.Call(ctx, Payment{payee})
		}
		return 0, nil
	}, contract.AnyMember),
	"pay": contract.Func(func(ctx contract.Context, p Payment) (int64, error) {
		accounts.Open(ctx, p.Payee)
		accounts.Credit(ctx, p.Payee, 100)
		return 0, nil
	}, contract.CalledBy("bank/desk")),
	"paid": contract.Func(func(ctx contract.Context, _ struct{}) (map[string]int64, error) {
		ann, _ := accounts.Get(ctx, "ann")
		bob, _ := accounts.Get(ctx, "bob")
		return map[string]int64{"ann": ann, "bob": bob}, nil
	}, contract.AnyMember),
}
END
cat >desk_test.go <<'END'
package main

import (
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

func TestPayroll(t *testing.T) {
	desk := contract.Definition{Name: "desk", Version: 1, Program: contract.Native{Methods: methods}}
	bank := contracttest.Ledger{Name: "bank", Contracts: []contract.Definition{desk}}
	network := contracttest.New(t, contracttest.Config{Members: []string{"x"}, Ledgers: []contracttest.Ledger{bank}})
	network.Call("bank/desk.payroll", struct{}{}, "x").MustCommit(nil)
	if network.Balance("bank/desk/account/ann") != 100 || network.Balance("bank/desk/account/bob") != 100 {
		t.Fatal(network.State())
	}
}
END
go test -vet=off . >out 2>&1 && echo "in contracttest, each payee gets 100" || echo "contracttest fails: $(head -n 3 out)"
commits payroll || { echo "ok: the call is rejected: $(tail -n 1 out)"; exit 0; }
commits paid || give_up "$(tail -n 1 out)"
grep -q '"ann":100,"bob":100' out || fault "each payee was to get 100, and they have $(grep -o '{"ann[^}]*}' out)"
echo "ok: each payee is paid once"
