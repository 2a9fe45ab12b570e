package wire

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"
)

// ApprovalKey returns the one key that approves proposals and signs cuts for a validator's seat.
func (x *Validator) ApprovalKey() []byte {
	if x.HasApprover() {
		return x.ApproverKey
	}
	return x.GetNodeKey()
}

// HasApprover reports whether the node key has no say in governance.
func (x *Validator) HasApprover() bool { return len(x.GetApproverKey()) > 0 }

// HasApprovers reports whether any seat has one.
func (x *ValidatorSet) HasApprovers() bool {
	return slices.ContainsFunc(x.GetValidators(), (*Validator).HasApprover)
}

// WithoutApprover names the validators that have none.
func (x *ValidatorSet) WithoutApprover() (names []string) {
	for _, v := range x.GetValidators() {
		if !v.HasApprover() {
			names = append(names, v.GetName())
		}
	}
	return names
}

// ApprovingSeat returns the seat for which a key approves, or -1.
func (x *ValidatorSet) ApprovingSeat(key []byte) int {
	return slices.IndexFunc(x.GetValidators(), func(v *Validator) bool { return bytes.Equal(v.ApprovalKey(), key) })
}

// SeatNamed returns the seat of the validator with a name, or -1.
func (x *ValidatorSet) SeatNamed(name string) int {
	return slices.IndexFunc(x.GetValidators(), func(v *Validator) bool { return v.GetName() == name })
}

// WithApprover returns a copy of the validator that has another approver.
func (x *Validator) WithApprover(key []byte) *Validator {
	changed := proto.CloneOf(x)
	changed.ApproverKey = key
	return changed
}

// LacksApprover returns a validator by which a later set would give a node key a say that it has not had, or nil. Once a set has
// any approver, every newcomer needs one, and no seat gives its own up.
func (x *ValidatorSet) LacksApprover(later *ValidatorSet) *Validator {
	for _, v := range later.GetValidators() {
		if !v.HasApprover() && x.HasApprovers() && x.ApprovingSeat(v.GetNodeKey()) < 0 {
			return v
		}
	}
	return nil
}
