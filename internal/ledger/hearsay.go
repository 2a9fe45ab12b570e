package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A root certifies the fault that ended a tree, but it knows only who sent the failure. So a participant may tell the root
// anything about its own methods, and nothing about the call's id or signers, which only the root judges.
//
// Other failures are passed on: a ledger sends its refusal of a call back to the caller, and one that cannot reach the root goes
// round. Nobody can check those, so they may have only a few causes, none of which is a contract's. Each ledger that takes one
// adds its sender's name to the details, and the root thus certifies who said so.

// passable has the causes for which a failure may be passed on, with their codes.
var passable = map[reason.Cause]string{
	reason.NoAnswer: contract.Unavailable, reason.NeverHeard: contract.Unavailable, reason.Expelled: contract.Unavailable,
	reason.Stranded: contract.Unavailable, reason.FalseFailure: contract.Unavailable,
	reason.Unregistered: contract.Unauthorized, reason.OtherKey: contract.Unauthorized, reason.NoContract: contract.NotFound,
	reason.CallTooLate: contract.Deadline, reason.ClocksDiffer: contract.Deadline,
	reason.QueueFull: contract.Overloaded, reason.HoldsCapped: contract.Overloaded, reason.StreamFull: contract.Overloaded,
	reason.DisksFull: contract.Overloaded, reason.SettledBefore: contract.Conflict,
	reason.FalseCall: contract.Failed, reason.TooManySegments: contract.Failed, reason.Misplaced: contract.Conflict,
	reason.DelegateUnknown: contract.Conflict, reason.Closed: contract.Unavailable, reason.Unvouched: contract.Unavailable,
}

// waitsForOperators reports whether a cause is one that only ledgers with rule.WaitsPassedOn take at second hand.
func waitsForOperators(cause reason.Cause) bool {
	return cause == reason.Closed || cause == reason.Unvouched
}

// inTermsOf returns a fault as it can be told to a ledger that would take its cause for a lie.
func (l *peering) inTermsOf(to *peer, root string, fault *wire.Fault) *wire.Fault {
	own := fault.Ledger == l.name
	if !waitsForOperators(reason.Cause(fault.Cause)) || !l.has(rule.WaitsPassedOn) || to.has(rule.WaitsPassedOn) ||
		own && to.Peer() == root {
		return fault
	}
	asker := l.name
	if own {
		asker = to.Peer()
	}
	plain := l.fault(contract.Unavailable, reason.NoAnswer, asker, fault.Ledger)
	plain.Ledger, plain.Method, plain.Path, plain.RetryAfterMs = fault.Ledger, fault.Method, fault.Path, fault.RetryAfterMs
	return plain
}

// rootsOwn are the causes for which a root turns a call away.
var rootsOwn = []reason.Cause{
	reason.IDReused, reason.NotAMember, reason.CallExpired, reason.ExpiresTooLate, reason.TooManyTrees, reason.OtherVersion,
	reason.UpgradedSince, reason.NoVersion, reason.Withdrawn, reason.KeyChanging,
}

func (l *peering) mayBePassedOn(fault *wire.Fault) bool {
	cause := reason.Cause(fault.Cause)
	if cause == reason.SettledBefore && !l.has(rule.SettlementsChecked) ||
		cause == reason.DelegateUnknown && !l.has(rule.Delegates) || waitsForOperators(cause) && !l.has(rule.WaitsPassedOn) {
		return false
	}
	return passable[cause] == fault.Code && fault.Reason == "" && len(fault.Details) >= cause.Details()
}

// believe returns what this ledger may say of a fault that another has sent it.
func (l *peering) believe(from string, fault *wire.Fault, atRoot bool) *wire.Fault {
	own := fault.Ledger == from && (fault.Method == "" || ledgerOf(fault.Method) == from)
	switch {
	case own && atRoot && fault.Code != contract.IDReused && !slices.Contains(rootsOwn, reason.Cause(fault.Cause)):
		return fault
	case !l.mayBePassedOn(fault):
		denial := l.fault(contract.Unavailable, reason.FalseFailure, from)
		denial.Ledger, denial.RetryAfterMs = from, limits.RetryAfterMs
		return denial
	case own, fault.Code == contract.Unavailable && slices.Contains(fault.Details, from): // It names its sender already.
		return fault
	}
	witnessed := slices.Concat(fault.Details[:min(len(fault.Details), limits.Details-1)], []string{from})
	fault.Details = l.faultOf(fault.Code, reason.Cause(fault.Cause), witnessed).Details
	return fault
}
