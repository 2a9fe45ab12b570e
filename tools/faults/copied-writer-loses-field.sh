#!/usr/bin/env bash
# An account embeds Owner, which writes and reads itself. The ledger refuses such a type, and the manual says "declare the method". Account
# declares both, in Go's usual way: through a copy of its struct. That copy inherits Owner's methods, so the debt is neither written nor
# read, and the text "reads back". A loan of 500 commits, and the debt is 0. CONTROL=1: Owner is a named field.
source "$(dirname "$0")/gonode.inc"
field=Owner
[[ -z ${CONTROL:-} ]] || field='Owner Owner'

node <<END
package main

import (
	"encoding/json"
	"errors"

	"harbourline.example/calltree/contract"
)

type Owner struct{ Name string }

func (o Owner) MarshalText() ([]byte, error)     { return []byte(o.Name), nil }
func (o *Owner) UnmarshalText(text []byte) error { o.Name = string(text); return nil }

type Account struct {
	$field
	Debt int64
}

func (a Account) MarshalJSON() ([]byte, error) {
	type plain Account
	return json.Marshal(plain(a))
}

func (a *Account) UnmarshalJSON(text []byte) error {
	type plain Account
	err := json.Unmarshal(text, (*plain)(a))
	if a.Debt < 0 {
		return errors.New("negative debt")
	}
	return err
}

const accounts contract.Records[Account] = "account/"

var methods = map[string]contract.Handler{
	"borrow": contract.Func(func(ctx contract.Context, _ struct{}) (int64, error) {
		account := Account{Owner{"x"}, 500}
		accounts.Put(ctx, "x", account)
		return account.Debt, nil
	}, contract.AnyMember),
	"owed": contract.Func(func(ctx contract.Context, _ struct{}) (int64, error) {
		account, _ := accounts.Get(ctx, "x")
		return account.Debt, nil
	}, contract.AnyMember),
}
END
commits borrow || { echo "ok: the record is refused"; exit 0; }
commits owed || give_up "$(tail -n 1 out)"
grep -q '"result":500' out ||
  fault "a loan of 500 has committed, and the debt is $(grep -o '"result":[0-9]*' out)"
echo "ok: the debt is 500"
