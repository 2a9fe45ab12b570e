#!/usr/bin/env bash
# An invoice embeds Money, and declares both of its own methods, as the manual asks. They lose nothing, and write an empty currency as USD.
# The stored invoice must be read, before a switch and after it. CONTROL=1: the ledger stays in format 6.
source "$(dirname "$0")/gonode.inc"

node --format 6 <<'END'
package main

import (
	"encoding/json"
	"errors"

	"harbourline.example/calltree/contract"
)

type Money struct {
	Cents int64 `json:"cents"`
}

func (m *Money) UnmarshalJSON(text []byte) error {
	type plain Money
	err := json.Unmarshal(text, (*plain)(m))
	if m.Cents < 0 {
		return errors.New("negative amount")
	}
	return err
}

type Invoice struct {
	Money
	Currency string `json:"currency"` // empty for the home currency
}

func (i Invoice) MarshalJSON() ([]byte, error) {
	if i.Currency == "" {
		i.Currency = "USD"
	}
	return json.Marshal(map[string]any{"cents": i.Cents, "currency": i.Currency})
}

func (i *Invoice) UnmarshalJSON(text []byte) error {
	var rest struct{ Currency string }
	err := errors.Join(json.Unmarshal(text, &rest), i.Money.UnmarshalJSON(text))
	if rest.Currency != "USD" {
		i.Currency = rest.Currency
	}
	return err
}

const invoices contract.Records[Invoice] = "invoice/"

var methods = map[string]contract.Handler{
	"issue": contract.Func(func(ctx contract.Context, _ struct{}) (int64, error) {
		invoices.Put(ctx, "1", Invoice{Money: Money{500}})
		return 0, nil
	}, contract.AnyMember),
	"owed": contract.Func(func(ctx contract.Context, _ struct{}) (int64, error) {
		invoice, _ := invoices.Get(ctx, "1")
		return invoice.Cents, nil
	}, contract.AnyMember),
}
END
commits issue && commits owed || give_up "$(tail -n 1 out)"
[[ -n ${CONTROL:-} ]] || must "$calltree" devnet switch bank
commits owed && commits issue || fault "a record that reads back exactly is refused: $(tail -n 1 out)"
echo "ok: the invoice is read and written"
