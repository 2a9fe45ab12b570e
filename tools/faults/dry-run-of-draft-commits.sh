#!/usr/bin/env bash
# A Go program tries a draft with Call{Draft, DryRun: true}. The client drops DryRun in silence, signs the real call, and it commits.
# CONTROL=1: the same terms are given in place of the draft.
source "$(dirname "$0")/bank.inc"
up --ledgers a --members x --seats 4 --scheme ed25519
bank a
mkdir program && cd program || exit 2
cat >main.go <<'END'
package main

import (
	"context"
	"fmt"
	"os"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/receipt"
)

func main() {
	trust, _ := receipt.Load("../net/genesis.pb")
	key, _ := identity.ReadKey("../net/members/x.key")
	x := []client.Signer{{Name: "x", Key: key}}
	call := client.Call{ID: "INV-1", Method: "a/bank.pay", Args: []byte(`{"payee":"bob","amount":500}`), Signers: x}
	if os.Getenv("CONTROL") == "" {
		draft, _ := client.Prepare(trust.Consortium(), call)
		call = client.Call{Draft: draft, Signers: x}
	}
	call.DryRun = true
	_, err := client.New(client.Config{Trust: trust}).Do(context.Background(), call)
	fmt.Println("the error is", err)
}
END
sed 's|^module .*|module example.test/program|' "$root/go.mod" >go.mod
cp "$root/go.sum" .
must go mod edit -require harbourline.example/calltree@v0.0.0 -replace harbourline.example/calltree="$root"
must go run .
cat "$work/out"
[ "$(balance bob)" = 0 ] || fault "a call with DryRun has paid bob $(balance bob)"
echo "ok: nothing was paid"
