// Package fault describes the faults that can be done to a devnet, as a workload line or a command gives them.
package fault

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"harbourline.example/calltree/internal/limits"
)

// Kind is what a fault does.
type Kind string

// Faults of validators.
const (
	Kill    Kind = "kill"
	Pause   Kind = "pause"
	Wipe    Kind = "wipe"
	Rewind  Kind = "rewind"
	Lie     Kind = "lie"
	Recover Kind = "recover"
	Skew    Kind = "skew"
	Rotate  Kind = "rotate"
)

// Faults of the network.
const (
	Isolate Kind = "isolate"
	Cut     Kind = "cut"
	Split   Kind = "split"
	Heal    Kind = "heal"
	Delay   Kind = "delay"
)

// OfNetwork reports whether the fault acts on links, and not on validators.
func (k Kind) OfNetwork() bool {
	return k == Isolate || k == Cut || k == Split || k == Heal || k == Delay
}

// Lies are the ways in which a validator can be made to lie.
var Lies = []string{"equivocate", "forge", "censor", "garbage"}

// Fault is one fault. Which fields it uses depends on its kind.
type Fault struct {
	Kind      Kind     `json:"fault,omitzero"`
	Ledger    string   `json:"ledger,omitzero"`
	Validator Target   `json:"validator,omitzero"`
	How       string   `json:"how,omitzero"`
	Ms        *float64 `json:"ms,omitzero"`
	Direction string   `json:"direction,omitzero"` // in, out or (the default) both
	Peer      string   `json:"peer,omitzero"`
	Between   string   `json:"between,omitzero"` // ledgers or (the default) validators
}

// Target names validators of a ledger: Leader, All, or a seat in decimal.
type Target string

// Targets that are not a fixed seat.
const (
	Leader Target = "leader"
	All    Target = "all"
)

// Seat is the target for one seat.
func Seat(seat int) Target { return Target(strconv.Itoa(seat)) }

// Seat returns the seat that the target names, if it names a fixed one.
func (t Target) Seat() (int, bool) {
	seat, err := strconv.Atoi(string(t))
	return seat, err == nil && seat >= 0 && seat < limits.Seats
}

// MarshalJSON writes a seat as a number, and any other target as a string.
func (t Target) MarshalJSON() ([]byte, error) {
	if seat, ok := t.Seat(); ok {
		return json.Marshal(seat)
	}
	return json.Marshal(string(t))
}

// UnmarshalJSON takes any value, and leaves it to Check to say what is wrong with it.
func (t *Target) UnmarshalJSON(data []byte) error {
	*t = Target(strings.Trim(string(data), `"`))
	return nil
}

type fields struct{ needed, optional string }

var fieldsOf = map[Kind]fields{
	Kill:    {needed: "ledger validator"},
	Pause:   {needed: "ledger validator"},
	Wipe:    {needed: "ledger validator"},
	Rewind:  {needed: "ledger validator"},
	Lie:     {needed: "ledger validator how"},
	Recover: {needed: "ledger"},
	Skew:    {needed: "ledger validator ms"},
	Rotate:  {needed: "ledger validator"},
	Isolate: {needed: "ledger", optional: "direction"},
	Cut:     {needed: "ledger peer"},
	Split:   {needed: "ledger"},
	Heal:    {},
	Delay:   {needed: "ms", optional: "between"},
}

// Check says what is wrong with a fault on a network of these ledgers.
func (f Fault) Check(ledgers []string) error {
	if err := f.checkFields(); err != nil {
		return err
	}
	if _, ok := f.Validator.Seat(); !ok && f.Validator != "" && f.Validator != Leader && f.Validator != All {
		return fmt.Errorf("validator %q is not a seat from 0 to %d, leader or all", f.Validator, limits.Seats-1)
	}
	switch {
	case f.Validator == All && f.Kind != Kill && f.Kind != Pause:
		return fmt.Errorf("%s cannot hit all of a ledger's validators", f.Kind)
	case f.Kind == Cut && f.Peer == f.Ledger:
		return errors.New("cut needs two different ledgers")
	case f.Kind == Delay && *f.Ms < 0:
		return errors.New("a delay cannot be negative")
	}
	return cmp.Or(
		oneOf("ledger", f.Ledger, ledgers...),
		oneOf("peer", f.Peer, ledgers...),
		oneOf("how", f.How, Lies...),
		oneOf("direction", f.Direction, "in", "out", "both"),
		oneOf("between", f.Between, "validators", "ledgers"),
	)
}

func (f Fault) checkFields() error {
	want, ok := fieldsOf[f.Kind]
	if !ok {
		return fmt.Errorf("fault %q is not one of %v", f.Kind, slices.Sorted(maps.Keys(fieldsOf)))
	}
	given := map[string]bool{
		"ledger": f.Ledger != "", "validator": f.Validator != "", "how": f.How != "", "ms": f.Ms != nil,
		"direction": f.Direction != "", "peer": f.Peer != "", "between": f.Between != "",
	}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		needed := slices.Contains(strings.Fields(want.needed), name)
		switch {
		case needed && !given[name]:
			return fmt.Errorf("%s needs %q", f.Kind, name)
		case given[name] && !needed && name != want.optional:
			return fmt.Errorf("%s takes no %q", f.Kind, name)
		}
	}
	return nil
}

func oneOf(field, value string, choices ...string) error {
	if value == "" || slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s %q is not one of %s", field, value, strings.Join(choices, ", "))
}

// String gives the fault in a few words, such as "kill cash 3".
func (f Fault) String() string {
	words := []string{string(f.Kind), f.Ledger, string(f.Validator), f.How, f.Direction, f.Peer}
	if f.Ms != nil {
		words = append(words, fmt.Sprintf("%gms", *f.Ms), f.Between)
	}
	return strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " ")
}
