package script

import (
	"cmp"

	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/contract/internal/verbatim"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
)

// The functions with which a contract says who may read its keys, and who may see the statements of its balances.
const (
	readRule      = "may_read"
	statementRule = "may_see_statement"
)

// A rule takes a member and a key, and the read rule may take the record as well.
const (
	byKey    = 2
	byRecord = 3
)

func (p *program) takeRules(globals starlark.StringDict) error {
	if rule, defined := globals[readRule]; defined {
		switch p.readRule, _ = rule.(callable); {
		case takes(p.readRule, byKey):
		case p.format2:
			return fault.New(reason.ScriptReadRule)
		case !takes(p.readRule, byRecord):
			return fault.New(reason.ScriptRecordRule)
		}
	}
	if rule, defined := globals[statementRule]; defined && !p.format2 {
		p.statementRule, _ = rule.(callable)
		if !takes(p.statementRule, byKey) {
			return fault.New(reason.ScriptStatementRule)
		}
	}
	return nil
}

func takes(rule callable, parameters int) bool { return rule != nil && rule.NumParams() == parameters }

// MayRead implements contract.Program, for a key that has no value.
func (p *program) MayRead(member, key string) bool {
	allowed, _, _ := p.JudgeRead(member, key, func() []byte { return nil })
	return allowed
}

// JudgeRead implements contract.Judge.
func (p *program) JudgeRead(member, key string, value func() []byte) (allowed bool, steps int, err error) {
	return p.judge(p.readRule, member, key, value)
}

// JudgeStatement implements contract.Judge.
func (p *program) JudgeStatement(member, key string) (allowed bool, steps int, err error) {
	return p.judge(p.statementRule, member, key, nil)
}

// judge runs a rule. Reading the record does not count against the rule's own budget, so that a large one can be judged too.
func (p *program) judge(rule callable, member, key string, value func() []byte) (allowed bool, steps int, err error) {
	if rule == nil {
		return false, 0, nil
	}
	m := borrowMachine(limits.ScriptSteps, p.dialect)
	defer m.release()
	args := starlark.Tuple{starlark.String(member), starlark.String(key)}
	if takes(rule, byRecord) {
		var decoded any
		keep := records.ReadableBy(func(_, _ string, record verbatim.Value) bool { decoded = record; return true })
		_, undecoded := keep(member, key, value)
		record, unconverted := m.fromJSON(decoded)
		args, steps = append(args, record), len(value())/decodedBytesPerStep+m.spent()
		if err := cmp.Or(undecoded, unconverted); err != nil {
			return false, steps, fault.At(rule.Position().String()+": the record cannot be given to it", err)
		}
	}
	m.budget, m.left = limits.ScriptReadSteps, limits.ScriptReadSteps
	verdict, err := m.run(rule, args)
	if err == nil && verdict != starlark.True && verdict.Truth() {
		err = fault.At(rule.Position().String()+": its result is not a bool", fault.New(reason.ScriptArgumentType, "bool"))
	}
	return err == nil && verdict == starlark.True, steps + m.spent(), err
}
