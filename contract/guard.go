package contract

import (
	"cmp"
	"reflect"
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

// Judge is a Guard whose rules can fail. The reader is then told so, and is not merely denied.
type Judge interface {
	JudgeRead(member, key string, value func() []byte) (allowed bool, steps int, err error)
	JudgeStatement(member, key string) (allowed bool, steps int, err error)
}

// JudgeOf returns a program's rules. One that is neither a Judge nor a Guard has its own MayRead, and the other rules of the
// Native that it is or embeds.
func JudgeOf(program Program) Judge {
	switch rules := program.(type) {
	case Guard:
		return guardJudge{rules}
	case Judge:
		return rules
	case interface{ native() Native }:
		return nativeJudge{program, rules.native()}
	}
	return nativeJudge{program: program}
}

type guardJudge struct{ guard Guard }

func (g guardJudge) JudgeRead(member, key string, value func() []byte) (allowed bool, steps int, err error) {
	allowed, steps = g.guard.MayReadValue(member, key, value)
	return allowed, steps, nil
}

func (g guardJudge) JudgeStatement(member, key string) (allowed bool, steps int, err error) {
	allowed, steps = g.guard.MaySeeStatement(member, key)
	return allowed, steps, nil
}

// nativeJudge keeps Native from being a Judge itself. A program that embeds one and has a MayRead of its own would be a
// Judge too, and that MayRead would never be asked.
type nativeJudge struct {
	program Program
	rules   Native
}

func (n Native) native() Native { return n }

// RecordRule lets members read records by what those hold. [Records.ReadableBy] makes one.
type RecordRule func(member, key string, value func() []byte) (allowed bool, err error)

// ReadableBy lets a member read one of these records if the rule allows it, given the record's key without the prefix. A
// record that is missing is not allowed, so those who may not read one cannot tell whether it exists. One that does not fit T
// fails the read, unless another rule allows it.
func (r Records[T]) ReadableBy(rule func(member, key string, record T) bool) RecordRule {
	return func(member, key string, value func() []byte) (bool, error) {
		key, ours := strings.CutPrefix(key, string(r))
		if !ours || value() == nil {
			return false, nil
		}
		record, err := decode[T](nil, value(), fromStore)
		if err != nil {
			return false, fault.At("a record does not fit "+reflect.TypeFor[T]().String(), err)
		}
		return rule(member, key, record), nil
	}
}

// JudgeRead implements Judge.
func (g nativeJudge) JudgeRead(member, key string, value func() []byte) (allowed bool, steps int, err error) {
	if g.program.MayRead(member, key) {
		return true, 0, nil
	}
	for _, rule := range g.rules.RecordRules {
		allowed, failure := rule(member, key, value)
		if allowed {
			return true, 0, nil
		}
		err = cmp.Or(err, failure)
	}
	return false, 0, err
}

// JudgeStatement implements Judge.
func (g nativeJudge) JudgeStatement(member, key string) (allowed bool, steps int, err error) {
	return g.rules.Statements != nil && g.rules.Statements(member, key), 0, nil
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
