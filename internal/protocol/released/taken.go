package released

import (
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// The rules of a released format cannot be mended, since its logs must replay. So validators keep out of their blocks whatever
// those rules are known to get wrong. They still execute any block, as a leader may be of the earlier release.

// CheckRuns says why a ledger takes no call in some format.
func CheckRuns(format uint32, ledger string) error {
	if rule.FitToRun.In(format) {
		return nil
	}
	return errors.New(reason.Text(&wire.Fault{Cause: string(reason.MustSwitch), Details: []string{ledger}}))
}

// CheckTaken says why a ledger does not take a proposal in some format. Every ledger takes its switch.
func CheckTaken(format uint32, ledger string, proposal *wire.Proposal) error {
	settles := func(part *wire.Proposal) bool {
		switch part.Change.(type) {
		case *wire.Proposal_Cut, *wire.Proposal_Fence, *wire.Proposal_Settlement:
			return true
		}
		return false
	}
	namesRawIDs := func(part *wire.Proposal) bool { return len(part.GetActivation().GetRawIds().GetPrefixes()) > 0 }
	refused := "takes no other proposal"
	switch {
	case proposal.GetUpgrade() != nil:
		return nil
	case !rule.FitToRun.In(format):
	case !rule.FitToSettle.In(format) && slices.ContainsFunc(proposal.Parts(), settles):
		refused = "accepts no cut, and fences or settles no tree,"
	case !rule.HiddenIDsRefused.In(format) && slices.ContainsFunc(proposal.Parts(), namesRawIDs):
		refused = "takes no prefix of raw ids, under which a call could probe hidden keys,"
	default:
		return nil
	}
	return fmt.Errorf("ledger %s is in format %d, and %s until it has switched to format %d: enact `propose format`, "+
		"and then propose this again", ledger, limits.Written(format), refused, limits.Format)
}
