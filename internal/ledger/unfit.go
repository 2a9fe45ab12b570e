package ledger

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A call that a released format is known to get wrong waits for the ledger's switch, whether a member or a peer has sent it.
// Execution cannot refuse it, since that format's logs must replay, so validators keep it out of their blocks.

// mayBeProbed reports whether the ledger would look under a raw id for a key that the caller may not read: see old_keys.go.
func (l *catalogue) mayBeProbed() bool {
	return !l.has(rule.HiddenIDsRefused) &&
		slices.ContainsFunc(l.retention.OldContracts, func(old *ledgerpb.OldContract) bool { return len(old.RawPrefixes) > 0 })
}

// HoldsCallsBack reports whether CheckRuns refuses any id.
func (v *View) HoldsCallsBack() bool { return v.probed || !rule.FitToRun.In(v.Format) }

// CheckRuns says why the ledger runs no call with some id until it has switched.
func (v *View) CheckRuns(id string) error {
	name := v.Validators.GetLedger()
	if err := released.CheckRuns(v.Format, name); err != nil || !v.probed || contract.KeyPart(id) == id {
		return err
	}
	return fmt.Errorf("ledger %s has keys that were made from raw ids, so until it has switched to format %d it takes only ids "+
		"of letters, digits, - and _: its operators must enact `propose format`", name, limits.Format)
}

// HoldsBack reports whether a peer's delivery has such a call. The stream then waits, with all that follows the call in it, until
// the switch or the end of that tree's lease. No root can commit the tree after that, or tell its sender what the call found.
func (v *View) HoldsBack(delivery *wire.Delivery, consortium []byte) bool {
	if !v.HoldsCallsBack() {
		return false
	}
	parcel, err := stream.Unpack(v.Format, delivery, consortium, v.Validators.GetLedger())
	waits := func(call *ledgerpb.Call) bool {
		return call.Tree.LeaseEnd >= v.TimeMs && v.CheckRuns(call.Tree.Id) != nil
	}
	return err != nil || parcel.HasCall(waits)
}
