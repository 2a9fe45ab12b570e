#!/usr/bin/env bash
# A Go contract goes back from version 2 to version 1. A draft that binds version 2 still shows as waiting, and signing it uses up its
# id. CONTROL=1: the contract goes on to version 3 instead.
source "$(dirname "$0")/gonode.inc"
cat >main.go <<'END'
package main

import (
	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/contract"
)

func main() {
	pay := contract.Func(func(contract.Context, struct{}) (int, error) { return 1, nil }, contract.AnyMember)
	var versions []contract.Definition
	for n := range uint32(3) {
		program := contract.Native{Methods: map[string]contract.Handler{"pay": pay}}
		versions = append(versions, contract.Definition{Name: "desk", Version: n + 1, Program: program})
	}
	cli.Main(cli.App{Name: "node", Contracts: versions, Devnet: func() (cli.Layout, error) {
		return cli.Layout{Members: []string{"x", "y"}, Ledgers: []cli.Ledger{{Name: "bank", Contracts: []string{"desk"}}}}, nil
	}})
}
END
sed 's|^module .*|module example.test/node|' "$root/go.mod" >go.mod
cp "$root/go.sum" .
must go mod edit -require harbourline.example/calltree@v0.0.0 -replace harbourline.example/calltree="$root"
must go build -o "$calltree" .
up --seats 4 --scheme ed25519
activate() {
  must "$calltree" propose contract bank desk --version "$1" --as x --out "$1.proposal"
  must "$calltree" devnet approve "$1.proposal"
  must "$calltree" enact "$1.proposal"
}
activate 2
must "$calltree" prepare bank/desk.pay --signers x,y --id INV-9 --out one.call
must "$calltree" send one.call --as x
if [[ -z ${CONTROL:-} ]]; then activate 1; else activate 3; fi
state=$("$calltree" inbox --as y | awk '/INV-9/ {print $5}')
"$calltree" inbox sign "$("$calltree" show one.call | awk '/^Fingerprint/ {print $2}')" --as y >out 2>&1
must "$calltree" prepare bank/desk.pay --signers x,y --id INV-9 --out two.call
must "$calltree" sign two.call --as y
"$calltree" submit two.call --as x >out 2>&1 || fault "the inbox said $state, and the draft that was prepared again got: $(tail -n 1 out)"
echo "ok: the inbox said $state, and the id was still free"
