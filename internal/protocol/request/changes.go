package request

import (
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// A subject is one thing that governance can change, in the words by which a refusal names it. Two changes conflict if they have
// the same subject.
const (
	ValidatorsSubject = "the set of validators"
	FormatSubject     = "the format"
	LimitsSubject     = "the set of limits"
	reopeningSubject  = "the reopening"
)

// LedgerSubject is what this ledger knows of another.
func LedgerSubject(name string) string { return subject("ledger", name) }

// MemberSubject is a member's keys and role.
func MemberSubject(name string) string { return subject("member", name) }

// ObserverSubject is whoever follows the ledger under a name, or is to take a seat under it.
func ObserverSubject(name string) string { return subject("observer", name) }

// NodeKeySubject is the access of one node key, under any name.
func NodeKeySubject(key []byte) string { return fmt.Sprintf("node key %.16x", key) }

// subject cuts a name that is too long to be valid, since a change is checked for conflicts first.
func subject(kind, name string) string { return fmt.Sprintf("%s %.*s", kind, limits.NameBytes+1, name) }

func treeSubject(root string, serial uint64) string {
	return subject(fmt.Sprintf("tree %016x of", serial), root)
}

// PortSubject is that of a port's terms and of its repairs.
func PortSubject(name string) string { return subject("port", name) }

// Subject names what one change changes. It is empty for cuts, whose subjects are the ledgers that they name.
func Subject(part *wire.Proposal) string {
	switch change := part.Change.(type) {
	case *wire.Proposal_Rotation, *wire.Proposal_Successors:
		return ValidatorsSubject
	case *wire.Proposal_Member:
		return MemberSubject(change.Member.GetName())
	case *wire.Proposal_Observer:
		return ObserverSubject(change.Observer.GetName())
	case *wire.Proposal_Site:
		return subject("the site of", change.Site.GetValidator())
	case *wire.Proposal_Peer:
		return LedgerSubject(change.Peer.GetLedger())
	case *wire.Proposal_Expulsion:
		return LedgerSubject(change.Expulsion)
	case *wire.Proposal_Trust:
		return LedgerSubject(change.Trust)
	case *wire.Proposal_Reconciled:
		return subject("the lost deals with", change.Reconciled)
	case *wire.Proposal_Limits:
		return LimitsSubject
	case *wire.Proposal_Activation:
		return subject("contract", change.Activation.GetContract().GetName())
	case *wire.Proposal_Settlement:
		return treeSubject(change.Settlement.GetRoot(), change.Settlement.GetSerial())
	case *wire.Proposal_Fence:
		return treeSubject(change.Fence.GetRoot(), change.Fence.GetSerial())
	case *wire.Proposal_Port:
		return PortSubject(change.Port.GetName())
	case *wire.Proposal_PortRepair:
		return PortSubject(change.PortRepair.GetPort())
	case *wire.Proposal_HeldTimers:
		return "the hold on timers"
	case *wire.Proposal_TimerVerdict:
		return "the timers in doubt"
	case *wire.Proposal_Upgrade:
		return FormatSubject
	case *wire.Proposal_Reopening:
		return reopeningSubject
	}
	return ""
}

// Joinable reports whether a change may be one of several in a proposal.
func Joinable(part *wire.Proposal) bool {
	switch part.Change.(type) {
	case *wire.Proposal_Member, *wire.Proposal_Rotation, *wire.Proposal_Observer, *wire.Proposal_Site, *wire.Proposal_Trust,
		*wire.Proposal_Peer, *wire.Proposal_Expulsion, *wire.Proposal_Limits, *wire.Proposal_Activation, *wire.Proposal_Reconciled:
		return true
	}
	return false
}

// reopens reports whether a proposal has only what a ledger needs in order to open after its cut. Only such a one may accept cuts
// among other changes. It names an era, so no ledger reads it before format 6.
func reopens(proposal *wire.Proposal) bool {
	return len(proposal.Era) > 0 && !slices.ContainsFunc(proposal.Parts(), func(part *wire.Proposal) bool {
		return len(part.GetCut()) == 0 && part.GetPeer() == nil && part.GetReconciled() == ""
	})
}

// checkChanges looks only at the form of a proposal. The ledger judges whether its changes are possible.
func checkChanges(proposal *wire.Proposal) error {
	parts, joined := proposal.Parts(), proposal.GetChanges() != nil
	switch {
	case proposal.Change == nil || len(parts) == 0:
		return errors.New("the proposal changes nothing")
	case len(parts) > limits.Changes:
		return fmt.Errorf("the proposal has %d changes, and the limit is %d", len(parts), limits.Changes)
	case !proposal.StaysOpen() && (joined || proposal.Epoch != 0):
		return errors.New("the proposal does not say when it expires")
	case proposal.StaysOpen() && proposal.GetUpgrade() != nil:
		return errors.New("a change of format must be the ledger's next proposal, so it has no expiry")
	}
	seen := map[string]bool{}
	for _, part := range parts {
		switch size := len(part.GetActivation().GetSource()); {
		case size > limits.SourceBytes:
			return fmt.Errorf("the contract's source has %d bytes, and the limit is %d", size, limits.SourceBytes)
		case joined && !Joinable(part) && !reopens(proposal):
			return errors.New("a settlement, a fence, a cut, a reopening, or a change of scheme, format, port or timers " +
				"needs a proposal to itself")
		case joined && part.SizeVT() != (&wire.Proposal{Change: part.Change}).SizeVT():
			return errors.New("a part of the proposal has something besides its change")
		case seen[Subject(part)]:
			return fmt.Errorf("the proposal has two changes of %q", Subject(part))
		}
		seen[Subject(part)] = true
	}
	return nil
}
