package cuts

import (
	"fmt"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// newcomer has an approver in a world that has them.
func (w *world) newcomer(name string) *wire.Validator {
	if w.Approvers {
		return testbed.Validator(name).WithApprover(testbed.KeyOf(name + "/approver"))
	}
	return testbed.Validator(name)
}

// drawApprover gives one seat a key that none has had.
func (w *world) drawApprover(set *wire.ValidatorSet) *wire.Proposal {
	w.tally["approvers"]++
	key := testbed.KeyOf(fmt.Sprintf("approver-%d", w.tally["approvers"]))
	change := &wire.Approvers{Seats: []*wire.Approver{{Validator: pick(w, set.Validators...).Name, Key: key}}}
	return &wire.Proposal{Change: &wire.Proposal_Approvers{Approvers: change}}
}
