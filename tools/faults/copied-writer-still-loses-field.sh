#!/usr/bin/env bash
# Three records embed Owner, which writes itself, and declare both JSON methods by way of a copy of their struct. Each loses a field,
# and commits: one wraps the copy in an envelope, one adds an unexported field to it, and one has a zero that its reader defaults.
# CONTROL=1: Owner is a named field.
source "$(dirname "$0")/gonode.inc"
field=Owner
[[ -z ${CONTROL:-} ]] || field='Owner Owner'

node <<END
package main

import (
	"encoding/json"

	"harbourline.example/calltree/contract"
)

type Owner struct{ Name string }

func (o Owner) MarshalText() ([]byte, error)     { return []byte(o.Name), nil }
func (o *Owner) UnmarshalText(text []byte) error { o.Name = string(text); return nil }

type Wrapped struct {
	$field
	Debt int64
}
type plainWrapped Wrapped
type envelope struct {
	Version int
	Data    *plainWrapped
}

func (a Wrapped) MarshalJSON() ([]byte, error) { return json.Marshal(envelope{1, (*plainWrapped)(&a)}) }
func (a *Wrapped) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, &envelope{Data: (*plainWrapped)(a)})
}
func (a Wrapped) figure() int64 { return a.Debt }

type Private struct {
	$field
	debt int64
}
type plainPrivate Private
type withDebt struct {
	*plainPrivate
	Debt *int64
}

func (a Private) MarshalJSON() ([]byte, error) { return json.Marshal(withDebt{(*plainPrivate)(&a), &a.debt}) }
func (a *Private) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, &withDebt{(*plainPrivate)(a), &a.debt})
}
func (a Private) figure() int64 { return a.debt }

type Defaulted struct {
	$field
	Limit int64
}
type plainDefaulted Defaulted

func (a Defaulted) MarshalJSON() ([]byte, error) { return json.Marshal(plainDefaulted(a)) }
func (a *Defaulted) UnmarshalJSON(text []byte) error {
	a.Limit = 1000
	return json.Unmarshal(text, (*plainDefaulted)(a))
}
func (a Defaulted) figure() int64 { return a.Limit }

var methods = map[string]contract.Handler{}

func add[T interface{ figure() int64 }](name string, record T) {
	records := contract.Records[T](name + "/")
	methods["put_"+name] = contract.Func(func(ctx contract.Context, _ struct{}) (int64, error) {
		records.Put(ctx, "x", record)
		return record.figure(), nil
	}, contract.AnyMember)
	methods["get_"+name] = contract.Func(func(ctx contract.Context, _ struct{}) (int64, error) {
		stored, _ := records.Get(ctx, "x")
		return stored.figure(), nil
	}, contract.AnyMember)
}

func init() {
	add("wrapped", Wrapped{Owner{"x"}, 500})
	add("private", Private{Owner{"x"}, 500})
	add("defaulted", Defaulted{Owner{"x"}, 0})
}
END
result() { grep -o '"result":[0-9]*' out | cut -d: -f2; }
lost=
for name in wrapped private defaulted; do
  commits "put_$name" || { echo "$name is refused"; continue; }
  put=$(result)
  commits "get_$name" || give_up "$(tail -n 1 out)"
  [[ $(result) == "$put" ]] || lost+=" $name was put as $put, and reads $(result)."
done
[[ -z $lost ]] || fault "$lost"
echo "ok: no field is lost"
