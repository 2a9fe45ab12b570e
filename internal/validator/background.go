package validator

import (
	"harbourline.example/calltree/internal/validator/process"
)

// noteRole lets the validators that a ledger waits for run before the others on their machine.
func (n *node) noteRole(follows, needed, leads bool) {
	switch {
	case n.Prioritise == nil:
	case leads:
		n.Prioritise(process.Leading)
	case needed:
		n.Prioritise(process.Needed)
	case follows:
		n.Prioritise(process.Following)
	default:
		n.Prioritise(process.Waiting)
	}
}
