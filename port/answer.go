package port

import (
	"fmt"

	"harbourline.example/calltree/wire"
)

// State is all that an outside system must remember of an id.
type State uint8

const (
	// Unknown is the state of an id that no order has changed.
	Unknown State = iota
	// Held means that either ending is now possible, and will stay so.
	Held
	// Rejected means that the try would fail however the holds of other attempts end. Its deal is rejected for good.
	Rejected
	// Busy means that the try has failed for any other reason. Its deal is refused as a conflict, and is tried again under a new id.
	Busy
	// Confirmed is also the state of an instruction that has been carried out.
	Confirmed
	// Cancelled is kept even if there was no hold, so that a late try does nothing.
	Cancelled
)

var stateNames = []string{"unknown", "held", "rejected", "busy", "confirmed", "cancelled"}

// Valid reports whether this is one of the six states.
func (s State) Valid() bool { return s <= Cancelled }

func (s State) String() string {
	if !s.Valid() {
		return fmt.Sprintf("state %d", uint8(s))
	}
	return stateNames[s]
}

// After returns the state to which an order leads if it succeeds. If that is the same state, the order must do nothing. A try may
// lead to Rejected or Busy instead, and an instruction to Rejected. An ending that cannot be done yet leaves its id Held.
func (s State) After(verb Verb) State {
	switch {
	case s == Unknown && verb == Try:
		return Held
	case s == Unknown && verb == Instruct, s == Held && verb == Confirm:
		return Confirmed
	case s <= Held && verb == Cancel:
		return Cancelled
	}
	return s
}

// Answer is the state in which a witness has found an id, once an order for it has been carried.
//
// Held answers an ending that cannot be done yet. That order stays listed, but the port does not count as silent. Unknown answers
// only a confirm, whose hold the outside system has then lost. That is a split, as is a hold that has ended the other way.
type Answer struct {
	ID ID
	// Verb is that of the order. The ledger passes over an answer to an order that is no longer listed.
	Verb  Verb
	State State
	// Result is what a try that is Held returns to its contract. Witnesses must agree on it to the byte, as on Code and Reason.
	Result []byte
	// Code and Reason are those with which a try that is Rejected rejects its deal. A code that a contract could not use, or an
	// empty one, becomes "rejected".
	Code, Reason string
}

// Message returns the answer as it travels.
func (a Answer) Message() *wire.PortAnswer {
	return &wire.PortAnswer{
		Id: a.ID[:], Verb: uint32(a.Verb), State: uint32(a.State), Result: a.Result, Code: a.Code, Reason: a.Reason,
	}
}

// Quorum returns how many of a port's witnesses must give the same answer.
func Quorum(witnesses int) int { return 2*witnesses/3 + 1 }
