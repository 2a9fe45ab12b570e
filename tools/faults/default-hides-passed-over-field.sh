#!/usr/bin/env bash
# Two types of arguments embed Money, and read themselves through the usual "type plain", which inherits Money's method. The manual says
# that a call fails if it has a value for a field that is passed over so. It commits without the value if the method has set a default
# first, or if the field has no tag and the caller spells it in lower case. CONTROL=1: no default, and the field is spelt as in Go.
source "$(dirname "$0")/gonode.inc"

default=1 debt=debt
[[ -z ${CONTROL:-} ]] || default=0 debt=Debt
sed "s/DEFAULT/$default/" >source <<'END'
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

type Order struct {
	Money
	Quantity int64 `json:"quantity"`
}

func (o *Order) UnmarshalJSON(text []byte) error {
	type plain Order
	o.Quantity = DEFAULT
	return json.Unmarshal(text, (*plain)(o))
}

type Loan struct {
	Money
	Debt int64
}

func (l *Loan) UnmarshalJSON(text []byte) error {
	type plain Loan
	return json.Unmarshal(text, (*plain)(l))
}

var methods = map[string]contract.Handler{
	"order": contract.Func(func(_ contract.Context, o Order) (int64, error) { return o.Quantity, nil }, contract.AnyMember),
	"lend":  contract.Func(func(_ contract.Context, l Loan) (int64, error) { return l.Debt, nil }, contract.AnyMember),
}
END
node <source
wrong=
lost() { commits "$@" && ! grep -q '"result":500' out && wrong+="$2 commits with $(grep -o '"result":[0-9]*' out | head -n 1); "; }
lost order '{"cents":7,"quantity":500}'
lost lend "{\"cents\":7,\"$debt\":500}"
[[ -z $wrong ]] || fault "$wrong"
echo "ok: no call ran without its 500"
