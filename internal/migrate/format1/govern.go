package format1

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/identity"
	core "harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/migrate/format1/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// quorum is of limits.FixedSeats.
const quorum = 5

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
	return bits.OnesCount(seats) >= quorum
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
		l.charter.Limits = withDefaults(change.Limits)
		return nil
	case *wire.Proposal_Activation:
		return l.scheduleActivation(change.Activation)
	}
	return errors.New("the proposal changes nothing")
}

func (l *Ledger) changeMember(member *wire.Member) error {
	others := slices.DeleteFunc(slices.Clone(l.charter.Members), func(m *wire.Member) bool { return m.Name == member.Name })
	if len(member.PublicKey) > 0 {
		if err := errors.Join(checkName("member", member.Name), identity.CheckKey(member.PublicKey)); err != nil {
			return err
		}
		others = append(others, member)
	} else if l.members[member.Name] == nil {
		return fmt.Errorf("there is no member %s to remove", member.Name)
	}
	l.setMembers(others)
	return nil
}

func (l *Ledger) setMembers(members []*wire.Member) {
	l.charter.Members, l.members = members, make(map[string]*wire.Member, len(members))
	for _, member := range members {
		l.members[member.Name] = member
	}
}

func (l *Ledger) registerPeer(validators *wire.ValidatorSet) error {
	if err := certify.CheckSetIn(1, l.config.Verifier, validators); err != nil {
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

func (l *Ledger) approveRotation(rotation *wire.Rotation) error {
	if rotation.Seat >= limits.FixedSeats {
		return fmt.Errorf("there is no seat %d", rotation.Seat)
	}
	if err := certify.CheckSetIn(1, l.config.Verifier, l.rotated(rotation)); err != nil {
		return err
	}
	l.charter.Rotation = rotation
	return nil
}

func (l *Ledger) rotated(rotation *wire.Rotation) *wire.ValidatorSet {
	old := l.charter.Validators
	next := &wire.ValidatorSet{
		Ledger: old.Ledger, Epoch: old.Epoch + 1, Scheme: old.Scheme, Validators: slices.Clone(old.Validators),
	}
	next.Validators[rotation.Seat] = rotation.Newcomer
	return next
}

func (l *Ledger) nextValidators(readings []*wire.Reading) *wire.ValidatorSet {
	rotation := l.charter.Rotation
	reports := func(r *wire.Reading) bool { return bytes.Equal(r.Signature.GetPublicKey(), rotation.Newcomer.NodeKey) }
	if rotation == nil || !slices.ContainsFunc(readings, reports) {
		return nil
	}
	return l.rotated(rotation)
}

func (l *Ledger) beginEpoch(next *wire.ValidatorSet, lastHeader []byte) {
	c := l.charter
	l.clock.Readings[c.Rotation.Seat] = 0
	c.Previous, c.Validators, c.Rotation, c.Unsealed = c.Validators, next, nil, lastHeader
}

func (l *Ledger) sealHandover(certificate *wire.Certificate) bool {
	c := l.charter
	if c.Unsealed == nil || !bytes.Equal(certificate.GetHeader(), c.Unsealed) ||
		!l.config.Verifier.Certificates([]certify.Claim{{Set: c.Previous, Certificate: certificate}})[0] {
		return false
	}
	c.Handovers, c.Unsealed = append(slices.Clip(c.Handovers), certificate), nil
	return true
}

type programKey struct {
	name    string
	version uint32
}

func (k programKey) sourceKey() string {
	return fmt.Sprintf("%s%s/%d", sourcePrefix, k.name, k.version)
}

func (l *Ledger) activeVersion(name string) *wire.ContractVersion {
	for _, active := range l.charter.Contracts {
		if active.Name == name {
			return active
		}
	}
	return nil
}

func (l *Ledger) program(name string, version uint32) contract.Program {
	key := programKey{name, version}
	if l.programs[key] == nil {
		program, err := l.loadProgram(key)
		if err != nil {
			l.broken = fmt.Errorf("ledger %s needs version %d of contract %s: %w", l.name, version, name, err)
			return nil
		}
		l.programs[key] = program
	}
	return l.programs[key]
}

func (l *Ledger) loadProgram(key programKey) (contract.Program, error) {
	if source := l.store.Get(key.sourceKey()); source != nil {
		return l.compile(key.name, string(source))
	}
	for _, definition := range l.config.Contracts {
		if definition.Name == key.name && definition.Version == key.version {
			return definition.Program, nil
		}
	}
	return nil, core.MissingContract{Name: key.name, Version: key.version}
}

func (l *Ledger) compile(name, source string) (contract.Program, error) {
	if l.config.Compile == nil {
		l.broken = errors.New("this binary cannot run deployed contracts")
		return nil, l.broken
	}
	return script.CompileFormat2(name, source)
}

func (l *Ledger) scheduleActivation(activation *wire.Activation) error {
	if err := checkName("contract", activation.Contract.GetName()); err != nil {
		return err
	}
	if activation.Source != "" {
		if err := l.deploy(programKey{activation.Contract.Name, activation.Contract.Version}, activation.Source); err != nil {
			return err
		}
	}
	c := l.charter
	c.Known = append(c.Known, activation.Contract)
	c.Activations = slices.DeleteFunc(c.Activations, func(a *wire.Activation) bool {
		return a.Contract.Name == activation.Contract.Name
	})
	c.Activations = append(c.Activations, &wire.Activation{Contract: activation.Contract, Height: activation.Height})
	l.activateContracts()
	return nil
}

func (l *Ledger) deploy(key programKey, source string) error {
	for _, known := range l.charter.Known {
		if known.Name == key.name && known.Version == key.version {
			return fmt.Errorf("contract %s has a version %d already; deploy this source under a new number", key.name, key.version)
		}
	}
	if _, err := l.compile(key.name, source); err != nil {
		return err
	}
	l.store.Set(key.sourceKey(), []byte(source))
	return nil
}

func (l *Ledger) activateContracts() {
	c := l.charter
	due := func(a *wire.Activation) bool { return a.Height <= l.chain.Height }
	for _, activation := range c.Activations {
		if next := activation.Contract; due(activation) {
			replaced := func(old *wire.ContractVersion) bool { return old.Name == next.Name }
			c.Contracts = append(slices.DeleteFunc(slices.Clone(c.Contracts), replaced), next)
			l.program(next.Name, next.Version)
		}
	}
	c.Activations = slices.DeleteFunc(c.Activations, due)
}
