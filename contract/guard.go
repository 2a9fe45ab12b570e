package contract

import (
	"slices"
	"strings"

	"harbourline.example/calltree/contract/internal/fault"
)

// Guard is a Program with finer rules than MayRead. Each also returns the interpreter's steps that it took, if any.
type Guard interface {
	// MayReadValue takes the place of MayRead. The function value returns the key's committed JSON, or nil if there is
	// none. A rule that does not need it should not call it.
	MayReadValue(member, key string, value func() []byte) (allowed bool, steps int)
	// MaySeeStatement reports whether a member may see every change to a balance. Auditors see them all.
	MaySeeStatement(member, key string) (allowed bool, steps int)
}

// GuardOf returns a program's rules. One that is not a Guard has its own MayRead, and the other rules of the Native that it
// is or embeds.
func GuardOf(program Program) Guard {
	if guard, ok := program.(Guard); ok {
		return guard
	}
	guard := nativeGuard{program: program}
	if embedding, ok := program.(interface{ native() Native }); ok {
		guard.rules = embedding.native()
	}
	return guard
}

// nativeGuard keeps Native from being a Guard itself. A program that embeds one and has a MayRead of its own would be a
// Guard too, and that MayRead would never be asked.
type nativeGuard struct {
	program Program
	rules   Native
}

func (n Native) native() Native { return n }

// RecordRule lets members read records by what those hold. [Records.ReadableBy] makes one.
type RecordRule func(member, key string, value func() []byte) bool

// ReadableBy lets a member read one of these records if the rule allows it, given the record's key without the prefix. A
// record that is missing, or does not fit T, is not allowed. So those who may not read one cannot tell whether it exists.
func (r Records[T]) ReadableBy(rule func(member, key string, record T) bool) RecordRule {
	return func(member, key string, value func() []byte) bool {
		key, ours := strings.CutPrefix(key, string(r))
		if !ours || value() == nil {
			return false
		}
		record, err := decode[T](nil, value(), fromStore)
		return err == nil && rule(member, key, record)
	}
}

// MayReadValue implements Guard.
func (g nativeGuard) MayReadValue(member, key string, value func() []byte) (allowed bool, steps int) {
	allows := func(rule RecordRule) bool { return rule(member, key, value) }
	return g.program.MayRead(member, key) || slices.ContainsFunc(g.rules.RecordRules, allows), 0
}

// MaySeeStatement implements Guard.
func (g nativeGuard) MaySeeStatement(member, key string) (allowed bool, steps int) {
	return g.rules.Statements != nil && g.rules.Statements(member, key), 0
}

// Announcer is a Host that can show an event to members who did not sign. Every ledger's Host is one.
type Announcer interface {
	// EmitTo is Emit for an event that these members see too.
	EmitTo(members []string, name string, data []byte)
}

// EmitTo is Emit for an event that some members see even if they did not sign the call. They see the event, each other's
// names, and the call's root, submitter and id. They see nothing else of the call.
func (c Context) EmitTo(members []string, name string, data any) {
	// A block from before there were such events must replay without them, although the contract has since gained some.
	if !fault.BeforeFormat3(c.host) {
		c.host.(Announcer).EmitTo(members, name, operand(c, data))
	}
}
