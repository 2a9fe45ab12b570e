#!/usr/bin/env bash
# A method checks a map of its arguments, and panics with the name of the first bad entry. A ledger certifies those words, but
# contracttest does not compare them, so its test passes. One such call then stops a real ledger.
# CONTROL=1: the method gives the same words to ctx.Reject, and contracttest fails it.
source "$(dirname "$0")/devnet.inc"
checkout=$PWD
mkdir "$work/shop" && cd "$work/shop" || exit 2
failure='panic("bad count of " + item)'
[ -z "${CONTROL:-}" ] || failure='ctx.Reject(contract.Failed, "bad count of %s", item)'
cat >main.go <<END
package main

import (
	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/contract"
)

type order struct {
	Counts map[string]int64 \`json:"counts"\`
}

func buy(ctx contract.Context, o order) (struct{}, error) {
	for item, count := range o.Counts {
		if count < 1 {
			$failure
		}
	}
	return struct{}{}, nil
}

var store = contract.Definition{Name: "store", Version: 1, Program: contract.Native{
	Methods: map[string]contract.Handler{"buy": contract.Func(buy, contract.AnyMember)},
}}

func main() {
	cli.Main(cli.App{Name: "shop", Contracts: []contract.Definition{store}, Devnet: func() (cli.Layout, error) {
		ledgers := []cli.Ledger{{Name: "a", Contracts: []string{"store"}}}
		return cli.Layout{Members: []string{"alice", "bob", "auditor"}, Auditors: []string{"auditor"}, Ledgers: ledgers}, nil
	}})
}
END
cat >main_test.go <<'END'
package main

import (
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

func TestBadCounts(t *testing.T) {
	ledgers := []contracttest.Ledger{{Name: "a", Contracts: []contract.Definition{store}}}
	network := contracttest.New(t, contracttest.Config{Members: []string{"alice", "bob"}, Ledgers: ledgers})
	bad := order{map[string]int64{"a": 0, "b": 0, "c": 0, "d": 0, "e": 0, "f": 0, "g": 0, "h": 0}}
	if call := network.Call("a/store.buy", bad, "alice", "bob"); !call.Decided || call.Committed() {
		t.Fatal(call)
	}
}
END
test_it() { go test -C "$checkout" -vet=off -count=20 "$work/shop/main.go" "$work/shop/main_test.go"; }
if ! test_it >tested 2>&1; then
  grep -q 'not deterministic' tested || give_up "$(tail -n 5 tested)"
  echo "ok: contracttest fails the method"
  exit 0
fi
must go build -C "$checkout" -o "$calltree" "$work/shop/main.go"
up --scheme ed25519
"$calltree" call a/store.buy '{"counts": {"a":0,"b":0,"c":0,"d":0,"e":0,"f":0,"g":0,"h":0}}' --as alice,bob --timeout 10s
"$calltree" call a/store.buy '{"counts": {"a":1}}' --as alice --timeout 20s
echo "FAULT: contracttest passed the method 20 times. On a real ledger, a sound call after the tested one exits with $?"
exit 1
