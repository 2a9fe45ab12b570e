package ledger

import (
	"slices"
	"strconv"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A call binds the version of the root's contract by its number. A draft that was prepared without one has only its date,
// and no comparison of two machines' clocks can say which version its signers saw. So it runs only while the contract has had
// no other version. The date can still turn it away, if the contract was not there at all by then.

// noteActivation records that a version of a contract becomes active now.
func (l *catalogue) noteActivation(name string) {
	r := l.retention
	r.Activated = slices.DeleteFunc(r.Activated, func(a *ledgerpb.Activated) bool { return a.Contract == name })
	r.Activated = append(r.Activated, &ledgerpb.Activated{Contract: name, TimeMs: l.clock.TimeMs})
}

// checkTerms returns a fault if the contract that would run is not the one that the signers agreed to.
func (l *catalogue) checkTerms(call *request.Call) *wire.Fault {
	if call.ContractVersion == 0 && call.PreparedMs == 0 {
		return nil
	}
	_, name, _, _ := request.SplitMethod(call.Method)
	active := l.activeVersion(name).GetVersion()
	since := func(a *ledgerpb.Activated) bool { return a.Contract == name && a.TimeMs > call.PreparedMs }
	fault := &wire.Fault{Code: contract.Invalid, Ledger: l.name, Details: []string{name, strconv.FormatUint(uint64(active), 10)}}
	switch {
	case active == 0, l.isStopped(name):
		return nil // The call fails for its missing contract.
	case call.ContractVersion != 0 && call.ContractVersion != active:
		fault.Cause = string(reason.OtherVersion)
		fault.Details = append(fault.Details, strconv.FormatUint(uint64(call.ContractVersion), 10))
	case call.PreparedMs != 0 && slices.ContainsFunc(l.retention.Activated, since):
		fault.Cause = string(reason.UpgradedSince)
	case call.ContractVersion == 0 && l.has(rule.VersionsNamed) && l.hasBeenUpgraded(name, active):
		fault.Cause = string(reason.NoVersion)
	default:
		return nil
	}
	return fault
}

// checkRootsVersion refuses a tree that has come back to its root's contract after an upgrade. Its outcome names one version, and
// its signers may have bound that.
func (l *catalogue) checkRootsVersion(s *segment) *wire.Fault {
	a := s.presence.Attempt
	if a == nil || s.ContractVersion == a.ContractVersion || !rule.RootKeepsVersion.In(s.presence.Format) {
		return nil
	}
	if name, _ := partsOf(a.Method); name != s.contract {
		return nil
	}
	return l.fault(contract.Conflict, reason.UpgradedSince, s.contract, s.ContractVersion)
}

// hasBeenUpgraded reports whether a contract may ever have run another version than its active one.
func (l *catalogue) hasBeenUpgraded(name string, active uint32) bool {
	count := func(versions ...*wire.ContractVersion) (others int) {
		for _, v := range versions {
			if v.Name == name && v.Version != active {
				others++
			}
		}
		return others
	}
	others := count(l.charter.Known...) - count(l.charter.Cancelled...)
	for _, due := range l.charter.Activations {
		others -= count(due.Contract)
	}
	return others > 0
}
