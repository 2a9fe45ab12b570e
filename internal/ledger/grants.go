package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A cut gives back no grant that a lost block had taken away. The ledger lists its grants before and after each change, whatever
// kind of proposal makes that, and deposits a hash of each one that has gone. When a deposit from a lost block returns, it takes
// away every grant that is named there. A deposit never gives anything, so what was granted in lost blocks is proposed again.
//
// Keys and peers are deposited by name, since a peer's own word counts for those too.

// grant is something that the charter allows.
type grant struct {
	// name says what it is, and differs for any other.
	name string
	// revoke takes it away, given the deposit that asks for that.
	revoke func(*ledgerpb.Deposit)
}

func (g grant) hash() uint64 {
	hash := identity.Hash("calltree grant", []byte(g.name))
	return binary.BigEndian.Uint64(hash[:])
}

func (g grant) isRevokedIn(deposit *ledgerpb.Deposit) bool {
	return slices.Contains(deposit.Revoked, g.hash())
}

// grants is empty in a format that keeps no record of them.
func (l *revocations) grants() (all []grant) {
	if !l.has(rule.GrantsRevoked) {
		return nil
	}
	c := l.charter
	add := func(name string, revoke func()) { all = append(all, grant{name, func(*ledgerpb.Deposit) { revoke() }}) }
	for _, member := range c.Members {
		if member.Auditor {
			add("the auditor's role of "+member.Name, func() { l.demote(member) })
		}
	}
	for _, observer := range c.Observers {
		add(fmt.Sprintf("observer %s, of key %x", observer.Name, observer.NodeKey), func() {
			_ = l.changeObserver(&wire.Validator{Name: observer.Name}) // It is listed.
		})
	}
	if newcomer := c.Rotation.GetNewcomer(); newcomer != nil {
		add(fmt.Sprintf("the seat promised to %s, of key %x", newcomer.Name, newcomer.NodeKey), func() { l.callOffSeatFor(newcomer) })
	} else if c.Rotation != nil {
		add(fmt.Sprintf("the removal of the seat of key %x", c.Rotation.Leaver), func() { c.Rotation, c.ResizingFrom = nil, 0 })
	}
	for _, due := range c.Activations {
		all = append(all, l.grantsOfActivation(due)...)
	}
	for _, active := range c.Contracts {
		if !l.isStopped(active.Name) && !l.port(active.Name).PassesCallsOn() {
			add(versionGrant(active), func() { l.stop(active) })
		}
	}
	for _, book := range l.ports {
		all = append(all, porting{l.state}.grantsOf(book)...)
	}
	if count := l.countOfPorts(); l.has(rule.PortsCounted) && !slices.Contains(c.Revoked, count.hash()) {
		all = append(all, count)
	}
	set := c.Limits.ProtoReflect()
	for fields, i := set.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		field := fields.Get(i)
		name := fmt.Sprintf("a limit of %d for %s", set.Get(field).Interface(), field.Name())
		all = append(all, grant{name, func(lost *ledgerpb.Deposit) { l.tighten(field, lost.Limits) }})
	}
	return all
}

func versionGrant(v *wire.ContractVersion) string {
	return fmt.Sprintf("version %d of contract %s", v.Version, v.Name)
}

// grantsOfActivation are three, so that a deposit shows what became of it. Another schedule takes only the height away, its start
// takes the wait too, and whatever cancels or replaces it takes all. The version is last, since the oldest are forgotten first.
func (l *revocations) grantsOfActivation(due *wire.Activation) []grant {
	stands := enactedSinceCut(l.charter.LostSchedule, due.Contract)
	version := grant{versionGrant(due.Contract), func(*ledgerpb.Deposit) {
		if !stands {
			l.callOff(due)
		}
	}}
	wait := grant{"the wait for " + version.name, func(*ledgerpb.Deposit) {}}
	height := grant{fmt.Sprintf("height %d for %s", due.Height, version.name), func(lost *ledgerpb.Deposit) {
		switch {
		case stands || version.isRevokedIn(lost):
		case !wait.isRevokedIn(lost):
			l.callOff(due)
		case l.charter.ChecksTags: // Otherwise a faulty peer could start it.
			l.bringForward(due)
		}
	}}
	return []grant{height, wait, version}
}

// noteRevoked follows a change, before which the ledger had some grants.
func (l *revocations) noteRevoked(before []grant) {
	c := l.charter
	revoked := slices.Clone(c.Revoked)
	for _, g := range before {
		revoked = append(revoked, g.hash())
	}
	passed := map[uint64]bool{}
	for _, g := range l.grants() {
		passed[g.hash()] = true
	}
	revoked = slices.DeleteFunc(revoked, func(hash uint64) (seen bool) {
		seen, passed[hash] = passed[hash], true
		return seen
	})
	revoked = revoked[max(len(revoked)-limits.RevokedGrants, 0):]
	if !slices.Equal(revoked, c.Revoked) {
		c.Revoked, c.DepositChecked = revoked, 0
	}
}

// tagOf shows the ledger that a deposit is its own, so that a faulty peer can stop no contract and lower no limit.
func (l *revocations) tagOf(deposit *ledgerpb.Deposit) []byte {
	tagged := &ledgerpb.Deposit{Version: deposit.Version, Revoked: deposit.Revoked, Limits: deposit.Limits}
	tagged.Activations, tagged.Accepted = deposit.Activations, deposit.Accepted
	tag := identity.Hash("calltree deposit", l.charter.SerialKey, encode(tagged))
	return tag[:len(tag)/2]
}

// revokeAgain takes a deposit that may be from a lost block. A ledger that cannot check the tag takes the safe side.
func (l *cuts) revokeAgain(deposit *ledgerpb.Deposit) {
	c := l.charter
	if len(deposit.Revoked) > limits.RevokedGrants || c.ChecksTags && !bytes.Equal(deposit.Tag, l.tagOf(deposit)) {
		return
	}
	l.yieldToDeposit(deposit)
	before := l.grants()
	for _, g := range before {
		if g.isRevokedIn(deposit) {
			g.revoke(deposit)
		}
	}
	l.forgetSites()
	l.noteSuspensions()
	c.Revoked = slices.Concat(deposit.Revoked, c.Revoked) // Another cut may go back to a state that has the others.
	l.noteRevoked(before)
	for _, g := range before {
		if slices.Contains(c.Revoked, g.hash()) {
			state := l.changeCut()
			state.Revoked = append(state.Revoked, g.name)
		}
	}
	l.regainSchedule(deposit)
	l.regainAcceptances(deposit)
}

func (l *revocations) demote(auditor *wire.Member) {
	members, plain := slices.Clone(l.charter.Members), proto.CloneOf(auditor)
	members[slices.Index(members, auditor)], plain.Auditor = plain, false
	l.setMembers(members)
	l.voidProposalsOf(request.MemberSubject(plain.Name))
}

// tighten takes one lost limit, if that is the safer: a longer retention, or less of anything else.
func (l *revocations) tighten(field protoreflect.FieldDescriptor, lost *wire.Limits) {
	set, lost := proto.CloneOf(l.charter.Limits), limits.WithDefaults(lost)
	if value := lost.ProtoReflect().Get(field); field.Kind() != protoreflect.Uint32Kind {
		set.IdRetentionMs = max(set.IdRetentionMs, lost.IdRetentionMs)
	} else if value.Uint() < set.ProtoReflect().Get(field).Uint() {
		set.ProtoReflect().Set(field, value)
	}
	if !proto.Equal(set, l.charter.Limits) {
		l.setLimits(set)
		l.voidProposalsOf(request.LimitsSubject)
	}
}

func (l *revocations) callOff(due *wire.Activation) {
	c := l.charter
	c.Activations = slices.DeleteFunc(slices.Clone(c.Activations), func(a *wire.Activation) bool { return a == due })
	c.Cancelled = append(c.Cancelled, due.Contract)
}

func (l *revocations) bringForward(due *wire.Activation) {
	c := l.charter
	c.Activations = slices.Clone(c.Activations)
	c.Activations[slices.Index(c.Activations, due)] = &wire.Activation{Contract: due.Contract}
}

// stop leaves a version in its place, since a call of a missing contract would be rejected for good.
func (l *revocations) stop(active *wire.ContractVersion) {
	state := l.changeCut()
	state.Stopped = append(state.Stopped, active)
}

func (l *losses) isStopped(name string) bool {
	return slices.ContainsFunc(l.charter.Cut.GetStopped(), func(v *wire.ContractVersion) bool { return v.Name == name })
}

func (l *revocations) resume(name string) {
	if l.isStopped(name) {
		state := l.changeCut()
		state.Stopped = slices.DeleteFunc(state.Stopped, func(v *wire.ContractVersion) bool { return v.Name == name })
	}
}

func (l *losses) stoppedFault(stopped *wire.ContractVersion) *wire.Fault {
	fault := l.fault(contract.Conflict, reason.ContractStopped, l.name, stopped.Version, stopped.Name)
	fault.RetryAfterMs = limits.RetryAfterMs
	return fault
}
