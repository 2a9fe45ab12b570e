package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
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
	if !l.approved(decree) {
		return
	}
	answer := &wire.Answer{Digest: decree.Digest[:]}
	switch {
	case past != nil:
		answer.Fault = l.fault(contract.Invalid, "proposal number %d has been used; the next is %d", decree.Number, l.charter.Enacted)
	case decree.Number != l.charter.Enacted:
		answer.Fault = l.fault(contract.Conflict, "proposal number %d must wait for number %d", decree.Number, l.charter.Enacted)
	default:
		if err := l.enact(decree.Proposal); err != nil {
			answer.Fault = l.fault(contract.Invalid, "%v", err)
		}
		l.charter.Enacted++
		l.store.Set(key, encode(answer))
	}
	l.emitAnswer(answer)
}

func (l *Ledger) approved(decree *request.Decree) bool {
	var seats uint
	for _, claim := range decree.Claims {
		if seat := l.charter.Validators.Seat(claim.Signature.GetPublicKey()); seat >= 0 {
			seats |= 1 << seat
		}
	}
	return bits.OnesCount(seats) >= limits.Quorum
}

func (l *Ledger) enact(proposal *wire.Proposal) error {
	switch change := proposal.Change.(type) {
	case *wire.Proposal_Rotation:
		return l.approveRotation(change.Rotation)
	case *wire.Proposal_Member:
		return l.changeMember(change.Member)
	case *wire.Proposal_Peer:
		return l.registerPeer(change.Peer)
	case *wire.Proposal_Limits:
		if change.Limits.IdRetentionMs < 0 {
			return errors.New("the retention of ids is negative")
		}
		l.charter.Limits = limits.WithDefaults(change.Limits)
		return nil
	case *wire.Proposal_Activation:
		return l.scheduleActivation(change.Activation)
	}
	return errors.New("the proposal changes nothing")
}

func (l *Ledger) changeMember(member *wire.Member) error {
	others := slices.DeleteFunc(slices.Clone(l.charter.Members), func(m *wire.Member) bool { return m.Name == member.Name })
	if len(member.PublicKey) > 0 {
		if err := errors.Join(request.CheckName("member", member.Name), identity.CheckKey(member.PublicKey)); err != nil {
			return err
		}
		others = append(others, member)
	} else if l.members[member.Name] == nil {
		return fmt.Errorf("there is no member %s to remove", member.Name)
	}
	l.setMembers(others)
	return nil
}

// setMembers makes a new map, since views share the old one.
func (l *Ledger) setMembers(members []*wire.Member) {
	l.charter.Members, l.members = members, make(map[string]*wire.Member, len(members))
	for _, member := range members {
		l.members[member.Name] = member
	}
}

func (l *Ledger) registerPeer(validators *wire.ValidatorSet) error {
	if err := certify.CheckSet(l.config.Verifier, validators); err != nil {
		return err
	}
	known := l.streams[validators.Ledger]
	switch {
	case validators.Ledger == l.name:
		return errors.New("a ledger cannot register itself")
	case known == nil:
		fresh := stream.New(validators)
		fresh.Open(0) // The greeting that outOfReach waits for.
		l.addPeer(fresh)
	case validators.Epoch > known.Validators.Epoch:
		known.Validators = validators
	default:
		return fmt.Errorf("ledger %s is registered already, at epoch %d", validators.Ledger, known.Validators.Epoch)
	}
	return nil
}
