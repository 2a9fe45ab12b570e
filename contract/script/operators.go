package script

import (
	"cmp"
	"errors"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// hook is a builtin that the guard calls with one or two operands.
type hook func(m *machine, x, y starlark.Value) (starlark.Value, error)

// hooks has all but $step and $attribute, whose operands are partly constant.
var hooks = func() map[string]hook {
	all := map[string]hook{"$key": key, "$container": container, "$copied": copied}
	for _, op := range []syntax.Token{syntax.EQL, syntax.NEQ, syntax.LT, syntax.LE, syntax.GT, syntax.GE} {
		all["$"+op.String()] = comparison(op)
	}
	for _, op := range []syntax.Token{syntax.IN, syntax.NOT_IN} {
		all["$"+op.String()] = binary(op)
	}
	for augmented, op := range map[syntax.Token]syntax.Token{
		syntax.PLUS_EQ: syntax.PLUS, syntax.MINUS_EQ: syntax.MINUS, syntax.STAR_EQ: syntax.STAR,
		syntax.SLASHSLASH_EQ: syntax.SLASHSLASH, syntax.PERCENT_EQ: syntax.PERCENT, syntax.AMP_EQ: syntax.AMP,
		syntax.PIPE_EQ: syntax.PIPE, syntax.CIRCUMFLEX_EQ: syntax.CIRCUMFLEX, syntax.LTLT_EQ: syntax.LTLT, syntax.GTGT_EQ: syntax.GTGT,
	} {
		all["$"+op.String()], all["$"+augmented.String()] = binary(op), inPlace(op)
	}
	return all
}()

func key(m *machine, x, _ starlark.Value) (starlark.Value, error) {
	if err := checkKey(x); err != nil {
		return nil, err
	}
	return x, m.charge(m.weigh(x))
}

func container(m *machine, x, _ starlark.Value) (starlark.Value, error) {
	if dict, ok := x.(*starlark.Dict); ok {
		return dict, m.charge(lookUpSteps(dict))
	}
	return x, nil
}

func copied(m *machine, x, _ starlark.Value) (starlark.Value, error) { return x, m.charge(m.weigh(x)) }

func comparison(op syntax.Token) hook {
	return func(m *machine, x, y starlark.Value) (starlark.Value, error) {
		if x.Type() == y.Type() {
			if err := m.charge(m.weigh(x) + m.weigh(y)); err != nil {
				return nil, err
			}
		}
		holds, err := starlark.CompareDepth(op, x, y, limits.ScriptNesting+2)
		return starlark.Bool(holds), err
	}
}

func binary(op syntax.Token) hook {
	return func(m *machine, x, y starlark.Value) (starlark.Value, error) {
		if err := m.charge(binarySteps(&m.meter, op, x, y)); err != nil {
			return nil, err
		}
		if n, ok := x.(starlark.Int); ok && (op == syntax.IN || op == syntax.NOT_IN) && y.Type() == "range" {
			if _, err := starlark.AsInt32(n); err != nil { // The library would not find it.
				return nil, fault.New(reason.ScriptRangeSearch)
			}
		}
		result, err := starlark.Binary(op, x, y)
		if err != nil {
			return nil, err
		}
		return result, checkInt(result)
	}
}

func binarySteps(m *meter, op syntax.Token, x, y starlark.Value) int {
	text, xIsText := x.(starlark.String)
	dict, yIsDict := y.(*starlark.Dict)
	_, xIsInt := x.(starlark.Int)
	_, yIsInt := y.(starlark.Int)
	searches := op == syntax.IN || op == syntax.NOT_IN
	switch {
	case xIsInt && yIsInt:
		return 1
	case op == syntax.STAR && yIsInt:
		return repeatSteps(m, x, y)
	case op == syntax.STAR && xIsInt:
		return repeatSteps(m, y, x)
	case op == syntax.PERCENT && xIsText:
		return (1 + len(text)) * m.weigh(y)
	case searches && yIsDict:
		return m.weigh(x) + lookUpSteps(dict)
	case searches:
		return m.weigh(x) * m.weigh(y)
	case yIsDict:
		return dictSteps + 2*(m.weigh(x)+m.weigh(y))
	}
	return m.weigh(x) + m.weigh(y)
}

func repeatSteps(m *meter, sequence, times starlark.Value) int {
	n, err := starlark.AsInt32(times)
	if err != nil {
		return m.left + 1
	}
	return m.weigh(sequence) * max(n, 1)
}

// inPlace is an augmented assignment, which changes a list or a dict rather than making a new one.
func inPlace(op syntax.Token) hook {
	otherwise := binary(op)
	return func(m *machine, x, y starlark.Value) (starlark.Value, error) {
		var method *native
		if _, ok := x.(*starlark.List); ok && op == syntax.PLUS {
			method = methods["list"]["extend"]
		} else if _, ok := x.(*starlark.Dict); ok && op == syntax.PIPE {
			if !m.format2 {
				return m.unite(x, y, otherwise)
			}
			method = methods["dict"]["update"]
		} else {
			return otherwise(m, x, y)
		}
		_, err := m.callNative(method, x, starlark.Tuple{y}, nil)
		return x, err
	}
}

// unite is |= on a dict. Unlike update it takes only another dict, and it fails on a dict that may not change even if there
// is nothing to add.
func (m *machine) unite(dict, other starlark.Value, otherwise hook) (starlark.Value, error) {
	if _, ok := other.(*starlark.Dict); !ok {
		return otherwise(m, dict, other)
	}
	steps, err := filling(&invocation{machine: m, receiver: dict, args: starlark.Tuple{other}})
	if err = cmp.Or(err, m.charge(steps)); err != nil {
		return nil, err
	}
	_, err = m.askLibrary("unite", dict, other)
	return dict, errors.Unwrap(err) // The error is placed in the contract's source, not in the library's.
}

// attribute is what a name after a dot can mean.
type attribute struct {
	// since is the rule without which a context lacks it, or 0.
	since    rule.Rule
	name     string
	methods  []methodOfType
	property func(contract.Context) starlark.Value
}

type methodOfType struct {
	kind   string
	method *native
}

func attributeNamed(name string) *attribute {
	a := &attribute{name: name, property: properties[name]}
	switch {
	case logOperations()[name] != nil:
		a.since = rule.NumberedLogs
	case portOperations()[name] != nil:
		a.since = rule.Ports
	case timerOperations()[name] != nil || timerProperties()[name] != nil:
		a.since, a.property = rule.Timers, timerProperties()[name]
	}
	for kind, all := range methods {
		if all[name] != nil {
			a.methods = append(a.methods, methodOfType{kind, all[name]})
		}
	}
	return a
}

func (a *attribute) isTooNewFor(receiver starlark.Value) bool {
	ctx, ok := receiver.(*context)
	return a.since != 0 && ok && !fault.Follows(ctx.host, a.since)
}

func (a *attribute) methodOf(receiver starlark.Value) *native {
	if a.isTooNewFor(receiver) {
		return nil
	}
	for _, each := range a.methods {
		if each.kind == receiver.Type() {
			return each.method
		}
	}
	return nil
}

func (a *attribute) of(m *machine, receiver starlark.Value) (starlark.Value, error) {
	if method := a.methodOf(receiver); method != nil {
		return method.value.BindReceiver(receiver), nil
	}
	if ctx, ok := receiver.(*context); ok && a.property != nil && (!m.format2 || a.name != "raw_id") && !a.isTooNewFor(ctx) {
		return a.property(ctx.Context), nil
	}
	return nil, fault.New(reason.ScriptAttribute, receiver.Type(), a.name)
}
