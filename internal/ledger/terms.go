package ledger

import (
	"slices"
	"strconv"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A call binds the version of the root's contract by its number, or by the time at which the call was prepared. The time
// serves those who prepare a draft with no connection, and so cannot know the number.

// noteActivation records that a version of a contract becomes active now.
func (l *Ledger) noteActivation(name string) {
	r := l.retention
	r.Activated = slices.DeleteFunc(r.Activated, func(a *ledgerpb.Activated) bool { return a.Contract == name })
	r.Activated = append(r.Activated, &ledgerpb.Activated{Contract: name, TimeMs: l.clock.TimeMs})
}

// checkTerms returns a fault if the contract that would run is not the one that the signers agreed to.
func (l *Ledger) checkTerms(call *request.Call) *wire.Fault {
	if call.ContractVersion == 0 && call.PreparedMs == 0 {
		return nil
	}
	_, name, _, _ := request.SplitMethod(call.Method)
	active := l.activeVersion(name).GetVersion()
	since := func(a *ledgerpb.Activated) bool { return a.Contract == name && a.TimeMs > call.PreparedMs }
	fault := &wire.Fault{Code: contract.Invalid, Ledger: l.name, Details: []string{name, strconv.FormatUint(uint64(active), 10)}}
	switch {
	case active == 0:
		return nil // The call fails for its missing contract.
	case call.ContractVersion != 0 && call.ContractVersion != active:
		fault.Cause = string(reason.OtherVersion)
		fault.Details = append(fault.Details, strconv.FormatUint(uint64(call.ContractVersion), 10))
	case call.PreparedMs != 0 && slices.ContainsFunc(l.retention.Activated, since):
		fault.Cause = string(reason.UpgradedSince)
	default:
		return nil
	}
	return fault
}
