package ledger

import (
	"bytes"
	"strconv"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// govern enacts a decree, or says why not. One without a quorum of approvals gets no answer, since anyone can strip
// them from a good one. A decree that fails uses up its number, so that its answer holds for good.
func (l *Ledger) govern(decree *request.Decree) {
	key := decreePrefix + strconv.FormatUint(decree.Number, 10)
	past := l.store.Get(key)
	if past != nil {
		if answer := decodeStored(past, &wire.Answer{}); bytes.Equal(answer.Digest, decree.Digest[:]) {
			l.emitAnswer(answer)
			return
		}
	}
	if !decree.Approved(l.charter.Validators) {
		return
	}
	if isUpgrade(decree) && checkUpgrade(decree.Proposal, l.version, l.charter.Enacted) != nil {
		return
	}
	answer := &wire.Answer{Digest: decree.Digest[:]}
	switch {
	case past != nil:
		answer.Fault = l.fault(contract.Invalid, reason.ProposalUsed, decree.Number, l.charter.Enacted)
	case decree.Number != l.charter.Enacted:
		answer.Fault = l.fault(contract.Conflict, reason.ProposalEarly, decree.Number, l.charter.Enacted)
	default:
		answer.Fault = l.enact(decree.Proposal)
		l.charter.Enacted++
		l.store.Set(key, encode(answer))
	}
	l.emitAnswer(answer)
}

func (l *Ledger) enact(proposal *wire.Proposal) *wire.Fault {
	switch change := proposal.Change.(type) {
	case *wire.Proposal_Rotation:
		return l.approveRotation(change.Rotation)
	case *wire.Proposal_Successors:
		return l.changeScheme(change.Successors)
	case *wire.Proposal_Member:
		return l.changeMember(change.Member)
	case *wire.Proposal_Peer:
		return l.registerPeer(change.Peer)
	case *wire.Proposal_Limits:
		if change.Limits.IdRetentionMs < 0 {
			return l.fault(contract.Invalid, reason.NegativeRetention)
		}
		l.charter.Limits = limits.WithDefaults(change.Limits)
		for _, p := range l.peers {
			p.Window = int(l.charter.Limits.StreamWindowBytes)
		}
		return nil
	case *wire.Proposal_Activation:
		return l.scheduleActivation(change.Activation)
	case *wire.Proposal_Expulsion:
		return l.expel(change.Expulsion)
	case *wire.Proposal_Settlement:
		return l.settleTree(change.Settlement)
	case *wire.Proposal_Upgrade:
		l.nextFormat = change.Upgrade.Format
		return nil
	case *wire.Proposal_Cut:
		return l.acceptCuts(change.Cut)
	case *wire.Proposal_Fence:
		return l.fence(change.Fence)
	case *wire.Proposal_Observer:
		return l.changeObserver(change.Observer)
	}
	return l.fault(contract.Invalid, reason.NoChange)
}
