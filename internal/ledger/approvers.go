package ledger

import (
	"bytes"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A node key is online, so a seat may have an approver, whose key governs in its place. That key is part of the set of
// validators, and a change of it ends the epoch, as a change of scheme does. Peers and clients thus learn it from the handovers
// that they follow anyway, and check cuts by it. A cut carries every handover that anyone can show, so it gives no say back to
// a key that a lost block had replaced.

// changeApprovers waits for any rotation, whose newcomer was checked against the present approvers, and might undo the change.
func (l *seating) changeApprovers(change *wire.Approvers) *wire.Fault {
	c := l.charter
	switch {
	case c.Rotation != nil:
		return l.fault(contract.Invalid, reason.SeatIsChanging, c.Rotation.Seat)
	case l.successors != nil:
		return l.fault(contract.Invalid, reason.ChangedSince, request.ValidatorsSubject)
	}
	next, named := c.Validators.Successors(c.Validators.Scheme), map[int]bool{}
	for _, approver := range change.GetSeats() {
		seat := next.SeatNamed(approver.Validator)
		if seat < 0 || named[seat] {
			return l.fault(contract.Invalid, reason.NotSeated, approver.Validator)
		}
		if len(approver.Key) == 0 {
			return l.fault(contract.Invalid, reason.BadApprover)
		}
		next.Validators[seat], named[seat] = next.Validators[seat].WithApprover(approver.Key), true
	}
	if !changesApprovers(c.Validators, next) {
		return l.fault(contract.Invalid, reason.NoChange)
	}
	if fault := l.checkApprovers(next); fault != nil {
		return fault
	}
	l.successors = next
	return nil
}

// changesApprovers compares a set with its successors, which have the same seats, or are nil.
func changesApprovers(set, successors *wire.ValidatorSet) bool {
	for seat, validator := range successors.GetValidators() {
		if !bytes.Equal(validator.ApproverKey, set.Validators[seat].ApproverKey) {
			return true
		}
	}
	return false
}

// checkApprovers is for any set that is to follow the present one. Only the first approver waits for the peers, so that none of
// them can hold up the replacement of a stolen key.
func (l *seating) checkApprovers(next *wire.ValidatorSet) *wire.Fault {
	set := l.charter.Validators
	if lacking := set.LacksApprover(next); lacking != nil {
		return l.fault(contract.Invalid, reason.NeedsApprover, lacking.Name)
	}
	if certify.CheckApprovers(next) != nil {
		return l.fault(contract.Invalid, reason.BadApprover)
	}
	if old := l.PeersWithout(rule.Approvers); len(old) > 0 && next.HasApprovers() && !set.HasApprovers() {
		return l.fault(contract.Invalid, reason.PeersLackApprovers, strings.Join(old, ", "))
	}
	return nil
}
