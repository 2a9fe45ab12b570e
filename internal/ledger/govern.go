package ledger

import (
	"bytes"
	"slices"
	"strconv"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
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
	if decree.Approvals(l.charter.Validators) < limits.Quorum {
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
	}
	return l.fault(contract.Invalid, reason.NoChange)
}

func (l *Ledger) changeMember(member *wire.Member) *wire.Fault {
	others := slices.DeleteFunc(slices.Clone(l.charter.Members), func(m *wire.Member) bool { return m.Name == member.Name })
	if len(member.PublicKey) > 0 {
		if !request.ValidName(member.Name) {
			return l.fault(contract.Invalid, reason.BadName, "member", member.Name, limits.NameBytes)
		}
		if identity.CheckKey(member.PublicKey) != nil {
			return l.fault(contract.Invalid, reason.BadMemberKey, member.Name)
		}
		others = append(others, member)
	} else if l.members[member.Name] == nil {
		return l.fault(contract.Invalid, reason.NoMember, member.Name)
	}
	l.setMembers(others)
	return nil
}

// setMembers makes a new map, since views share the old one.
func (l *Ledger) setMembers(members []*wire.Member) {
	l.charter.Members, l.members = members, make(map[string]*wire.Member, len(members))
	l.fingerprints = make(map[string][]byte, len(members))
	for _, member := range members {
		l.members[member.Name], l.fingerprints[member.Name] = member, Fingerprint(member.PublicKey)
	}
}

// Fingerprint stands for a signer's key in a tree, so that each ledger can apply its own membership.
func Fingerprint(publicKey []byte) []byte {
	digest := identity.Hash("calltree member", publicKey)
	return digest[:limits.FingerprintBytes]
}
