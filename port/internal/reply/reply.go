// Package reply is the JSON in which a database's function or an HTTP service answers an order.
package reply

import (
	"encoding/json"
	"fmt"

	"harbourline.example/calltree/port"
)

// Reply has the fields of port.Answer that an outside system chooses.
type Reply struct {
	State  string          `json:"state"`
	Result json.RawMessage `json:"result,omitempty"`
	Code   string          `json:"code,omitempty"`
	Reason string          `json:"reason,omitempty"`
}

// To returns the reply as the answer to an order.
func (r Reply) To(order port.Order) (port.Answer, error) {
	state, err := ParseState(r.State)
	answer := port.Answer{ID: order.ID, Verb: order.Verb, State: state, Code: r.Code, Reason: r.Reason}
	if err == nil && order.Verb == port.Try && state == port.Held && len(r.Result) > 0 {
		answer.Result, err = readable(r.Result)
	}
	return answer, err
}

// ParseState reads the name of a state.
func ParseState(name string) (port.State, error) {
	for state := port.Unknown; state.Valid(); state++ {
		if state.String() == name {
			return state, nil
		}
	}
	return port.Unknown, fmt.Errorf("the state %.40q is none of held, rejected, busy, confirmed, cancelled and unknown", name)
}

// NoInstructions is the answer of a system whose settings governance has no say in.
func NoInstructions(order port.Order) port.Answer {
	return port.Answer{ID: order.ID, Verb: order.Verb, State: port.Rejected, Reason: "this outside system takes no instructions"}
}
