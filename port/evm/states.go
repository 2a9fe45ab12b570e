package evm

import (
	"context"
	"errors"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm/chain"
)

// idsAtOnce keeps one reading of states within the gas that nodes allow for a call.
const idsAtOnce = 2000

// entry is what the chain has recorded for an id.
type entry struct {
	state port.State
	why   uint8
}

// look returns the entries of some ids.
func look(ctx context.Context, at chain.View, ids []port.ID) ([]entry, error) {
	entries := make([]entry, 0, len(ids))
	for some := range slices.Chunk(ids, idsAtOnce) {
		var joined []byte
		for _, id := range some {
			joined = append(joined, id[:]...)
		}
		output, err := at.Call(ctx, "look(bytes)", joined)
		if err != nil {
			return nil, err
		}
		found, err := output.Bytes(0)
		if err != nil || len(found) != 2*len(some) {
			return nil, errors.New("the port's contract has not given a state for each id")
		}
		for pair := range slices.Chunk(found, 2) {
			entries = append(entries, entry{port.State(pair[0]), pair[1]})
		}
	}
	return entries, nil
}

func idsOf(orders []port.Order) []port.ID {
	ids := make([]port.ID, len(orders))
	for i, order := range orders {
		ids[i] = order.ID
	}
	return ids
}

// answers reports whether the chain has done all that it will with an order. It cancels an unknown id that it is told to confirm.
func (e entry) answers(verb port.Verb) bool {
	return e.state != port.Unknown && e.state.After(verb) == e.state
}

// outOfGas is Port.sol's reason for a try that has used up its gas.
const outOfGas = 255

// rejections words TokenPort.sol's Why. Witnesses must agree on these to the byte, so no release may change one.
var rejections = map[uint8]struct{ code, reason string }{
	1: {contract.Invalid, "the chain's end of the port does not take these terms"},
	2: {contract.NotFound, "the port allows no token of that name and kind"},
	3: {contract.Unauthorized, "the address has not named this member on the chain"},
	4: {contract.Insufficient, "the payer has too few tokens on the chain"},
	5: {"not_owner", "the payer does not own that token on the chain"},
	6: {"not_approved", "the payer has not approved the port for these tokens"},
	7: {"inexact", "the token does not move just the amount that it is told to"},
	8: {"barred", "the token does not let the payee receive that"},
}

func (e entry) answer(order port.Order) port.Answer {
	answer := port.Answer{ID: order.ID, Verb: order.Verb, State: e.state}
	if order.Verb == port.Try && e.state == port.Rejected {
		answer.Code, answer.Reason = rejections[e.why].code, rejections[e.why].reason
	}
	return answer
}
