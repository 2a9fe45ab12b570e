#!/usr/bin/env bash
# One type's reader makes a nil map an empty one, and another's appends to a nil list. Neither loses anything, but from format 6 a record
# with no tags, or with no names, is rejected, since null is not {} or []. CONTROL=1: the ledger stays in format 6.
source "$(dirname "$0")/gonode.inc"

node --format 6 <<'END'
package main

import (
	"encoding/json"
	"errors"

	"harbourline.example/calltree/contract"
)

type Account struct{ Tags map[string]string }

func (a *Account) UnmarshalJSON(text []byte) error {
	type plain Account
	err := json.Unmarshal(text, (*plain)(a))
	if a.Tags == nil {
		a.Tags = map[string]string{}
	}
	return err
}

type Names []string

func (n *Names) UnmarshalJSON(text []byte) error {
	var names []string
	err := json.Unmarshal(text, &names)
	for _, name := range names {
		if name == "" {
			return errors.New("empty name")
		}
		*n = append(*n, name)
	}
	return err
}

type Mandate struct{ Signers Names }

const (
	accounts contract.Records[Account] = "account/"
	mandates contract.Records[Mandate] = "mandate/"
)

func method(run func(contract.Context)) contract.Handler {
	return contract.Func(func(ctx contract.Context, _ struct{}) (bool, error) { run(ctx); return true, nil }, contract.AnyMember)
}

var methods = map[string]contract.Handler{
	"open":  method(func(ctx contract.Context) { accounts.Put(ctx, "1", Account{}) }),
	"grant": method(func(ctx contract.Context) { mandates.Put(ctx, "1", Mandate{Names{"bob"}}) }),
	"revoke": method(func(ctx contract.Context) {
		mandate, _ := mandates.Get(ctx, "1")
		mandates.Put(ctx, "1", Mandate{mandate.Signers[1:]})
	}),
}
END
commits open && commits grant && commits revoke || give_up "$(tail -n 1 out)"
[[ -n ${CONTROL:-} ]] || must "$calltree" devnet switch bank
wrong=
for method in open grant revoke; do commits $method || wrong+="$method: $(tail -n 1 out); "; done
[[ -z $wrong ]] || fault "$wrong"
echo "ok: empty maps and lists are stored"
