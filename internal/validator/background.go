package validator

import (
	"harbourline.example/calltree/internal/validator/process"
)

// noteRole lets the validators that a ledger waits for run before the others on their machine.
func (n *node) noteRole(follows, leads bool) {
	switch {
	case n.Prioritise == nil:
	case leads:
		n.Prioritise(process.Leading)
	case follows:
		n.Prioritise(process.Following)
	default:
		n.Prioritise(process.Waiting)
	}
}
