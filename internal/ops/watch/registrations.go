package watch

import (
	"fmt"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// CheckFollows fails if a ledger in some format cannot follow another's handovers to these sets.
func CheckFollows(ledger string, format uint32, sets ...*wire.ValidatorSet) error {
	for _, set := range sets {
		if !rule.AnySize.In(format) && set != nil && set.Seats() != limits.FixedSeats {
			return fmt.Errorf("%s is in format 4, and cannot deal with %s, which has had %d seats: use `propose format %[1]s`",
				ledger, set.Ledger, set.Seats())
		}
	}
	return nil
}

// compareRegistrations says why a ledger cannot deal with one that it has registered. No ledger has to register a later one, so
// that is only a warning.
func compareRegistrations(report []Health) {
	for i := range report {
		h := &report[i]
		for _, other := range report {
			peer := peerOf(h.Inspection, other.Ledger)
			if peer == nil || peer.Expelled || other.Inspection == nil {
				continue
			}
			if peerOf(other.Inspection, h.Ledger) == nil {
				h.Warnings = append(h.Warnings, other.Ledger+" has not registered it, so the two cannot deal: see `propose ledger`")
			} else if err := CheckFollows(other.Ledger, other.Inspection.Format, h.Validators); h.Epoch > 0 && err != nil {
				h.problem("%v", err)
			}
		}
	}
}
