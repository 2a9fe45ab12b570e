package ledger

import (
	"cmp"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// A proposal's changes take effect together or not at all. Most kinds are all checked first, and made afterwards. Their subjects
// differ, so none can spoil another's check. Changes of seats, observers and sites do depend on each other, and a registration
// depends on the seats. They only replace a field of the charter, so they are made at once, and are put back after a refusal.

// enact makes all of a proposal's changes, or says why it makes none.
func (l *governance) enact(proposal *wire.Proposal) *wire.Fault {
	switch change := proposal.Change.(type) {
	case *wire.Proposal_Successors:
		return l.changeScheme(change.Successors)
	case *wire.Proposal_Port:
		defer l.noteRevoked(l.grants())
		return porting{l.state}.change(change.Port, cmp.Or(l.successors, l.charter.Validators).Scheme)
	case *wire.Proposal_PortRepair:
		return porting{l.state}.repair(change.PortRepair, l.trees)
	case *wire.Proposal_HeldTimers:
		return agenda{l.state}.release(change.HeldTimers)
	case *wire.Proposal_TimerVerdict:
		return firings{l.strand}.judgeTimers(change.TimerVerdict)
	case *wire.Proposal_Settlement:
		return l.settleTree(change.Settlement)
	case *wire.Proposal_Fence:
		return l.fence(change.Fence)
	case *wire.Proposal_Cut:
		acceptances, fault := l.judgeCuts(proposal.Parts())
		l.acceptCuts(acceptances)
		return fault
	case *wire.Proposal_Reopening:
		return l.reopen(change.Reopening)
	case *wire.Proposal_Upgrade:
		l.nextFormat = change.Upgrade.Format
		l.endVouching()
		return nil
	}
	defer l.noteRevoked(l.grants())
	c, parts := l.charter, proposal.Parts()
	acceptances, fault := l.judgeCuts(parts)
	if fault != nil {
		return fault
	}
	rotation, resizingFrom, observers, sites := c.Rotation, c.ResizingFrom, c.Observers, c.Sites
	for _, step := range []func(*wire.Proposal) *wire.Fault{l.changeSeating, l.checkChange} {
		for _, part := range parts {
			if fault := step(part); fault != nil {
				c.Rotation, c.ResizingFrom, c.Observers, c.Sites = rotation, resizingFrom, observers, sites
				return fault
			}
		}
	}
	l.forgetSites()
	var members []*wire.Member
	for _, part := range parts {
		switch change := part.Change.(type) {
		case *wire.Proposal_Member:
			members = append(members, change.Member)
		case *wire.Proposal_Peer:
			l.registerPeer(change.Peer)
		case *wire.Proposal_Expulsion:
			l.expel(change.Expulsion)
		case *wire.Proposal_Trust:
			l.trust(change.Trust)
		case *wire.Proposal_Reconciled:
			l.reconcile(change.Reconciled)
		case *wire.Proposal_Limits:
			l.setLimits(change.Limits)
		case *wire.Proposal_Activation:
			l.scheduleActivation(change.Activation)
		case *wire.Proposal_Rotation:
			l.overruleKeptRotation()
		}
	}
	l.acceptCuts(acceptances)
	l.changeMembers(members)
	return nil
}

func (l *governance) changeSeating(part *wire.Proposal) *wire.Fault {
	switch change := part.Change.(type) {
	case *wire.Proposal_Rotation:
		return l.approveRotation(change.Rotation)
	case *wire.Proposal_Observer:
		return l.changeObserver(change.Observer)
	}
	return nil
}

func (l *governance) checkChange(part *wire.Proposal) *wire.Fault {
	switch change := part.Change.(type) {
	case *wire.Proposal_Site:
		return l.place(change.Site)
	case *wire.Proposal_Member:
		return l.checkMember(change.Member)
	case *wire.Proposal_Peer:
		return l.checkPeer(change.Peer)
	case *wire.Proposal_Expulsion:
		return l.checkExpulsion(change.Expulsion)
	case *wire.Proposal_Trust:
		return l.checkTrust(change.Trust)
	case *wire.Proposal_Reconciled:
		return l.checkReconciled(change.Reconciled)
	case *wire.Proposal_Activation:
		return l.checkActivation(change.Activation)
	case *wire.Proposal_Limits:
		if change.Limits.IdRetentionMs < 0 {
			return l.fault(contract.Invalid, reason.NegativeRetention)
		}
	}
	return nil
}

func (l *revocations) setLimits(set *wire.Limits) {
	l.charter.Limits = limits.WithDefaults(set)
	for _, p := range l.peers {
		p.Window = int(l.charter.Limits.StreamWindowBytes)
	}
}
