#!/usr/bin/env bash
# A uint8 has UnmarshalText and no method for writing. One method passes a list of them to another. The ledger writes that in base64, and
# from format 6 refuses its own text. CONTROL=1: the ledger stays in format 6.
source "$(dirname "$0")/gonode.inc"

node --format 6 <<'END'
package main

import (
	"errors"
	"slices"

	"harbourline.example/calltree/contract"
)

type (
	right   uint8
	request struct{ Rights []right }
)

func (r *right) UnmarshalText(text []byte) error {
	n := slices.Index([]string{"read", "pay"}, string(text))
	if n < 0 {
		return errors.New("no such right")
	}
	*r = right(n)
	return nil
}

const grant contract.Remote[request, int] = "bank/desk.grant"

var methods = map[string]contract.Handler{
	"grant": contract.Func(func(_ contract.Context, r request) (int, error) { return len(r.Rights), nil }, contract.CalledBy("bank/desk")),
	"enrol": contract.Func(func(ctx contract.Context, _ struct{}) (int, error) {
		return grant.Call(ctx, request{[]right{0, 1}}), nil
	}, contract.AnyMember),
}
END
commits enrol || give_up "$(tail -n 1 out)"
[[ -n ${CONTROL:-} ]] || must "$calltree" devnet switch bank
commits enrol || fault "a contract's own call is rejected: $(tail -n 1 out)"
echo "ok: the list was passed"
