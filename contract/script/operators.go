package script

import (
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
)

// hook is a builtin that the guard calls, always with the right arguments.
type hook func(*starlark.Thread, *meter, starlark.Tuple) (starlark.Value, error)

func hooks() map[string]hook {
	all := map[string]hook{"$step": step, "$key": key, "$container": container, "$copied": copied, "$attribute": attribute}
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
}

func step(thread *starlark.Thread, m *meter, args starlark.Tuple) (starlark.Value, error) {
	if thread.CallStackDepth() > limits.ScriptCallDepth+1 {
		return nil, fault.New(reason.ScriptCallDepth, limits.ScriptCallDepth)
	}
	steps, _ := args[0].(starlark.Int).Int64()
	return starlark.None, m.charge(int(steps))
}

func key(_ *starlark.Thread, m *meter, args starlark.Tuple) (starlark.Value, error) {
	if err := checkKey(args[0]); err != nil {
		return nil, err
	}
	return args[0], m.charge(m.weigh(args[0]))
}

func container(_ *starlark.Thread, m *meter, args starlark.Tuple) (starlark.Value, error) {
	if dict, ok := args[0].(*starlark.Dict); ok {
		return dict, m.charge(lookUpSteps(dict))
	}
	return args[0], nil
}

func copied(_ *starlark.Thread, m *meter, args starlark.Tuple) (starlark.Value, error) {
	return args[0], m.charge(m.weigh(args[0]))
}

func comparison(op syntax.Token) hook {
	return func(_ *starlark.Thread, m *meter, args starlark.Tuple) (starlark.Value, error) {
		if args[0].Type() == args[1].Type() {
			if err := m.charge(m.weigh(args[0]) + m.weigh(args[1])); err != nil {
				return nil, err
			}
		}
		holds, err := starlark.CompareDepth(op, args[0], args[1], limits.ScriptNesting+2)
		return starlark.Bool(holds), err
	}
}

func binary(op syntax.Token) hook {
	return func(_ *starlark.Thread, m *meter, args starlark.Tuple) (starlark.Value, error) {
		if err := m.charge(binarySteps(m, op, args[0], args[1])); err != nil {
			return nil, err
		}
		if n, ok := args[0].(starlark.Int); ok && (op == syntax.IN || op == syntax.NOT_IN) && args[1].Type() == "range" {
			if _, err := starlark.AsInt32(n); err != nil { // The library would not find it.
				return nil, fault.New(reason.ScriptRangeSearch)
			}
		}
		result, err := starlark.Binary(op, args[0], args[1])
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
	return func(thread *starlark.Thread, m *meter, args starlark.Tuple) (starlark.Value, error) {
		var name string
		switch kind := args[0].Type(); {
		case op == syntax.PLUS && kind == "list":
			name = "extend"
		case op == syntax.PIPE && kind == "dict":
			name = "update"
		default:
			return otherwise(thread, m, args)
		}
		_, err := starlark.Call(thread, methods[args[0].Type()][name].BindReceiver(args[0]), args[1:], nil)
		return args[0], err
	}
}

func attribute(_ *starlark.Thread, _ *meter, args starlark.Tuple) (starlark.Value, error) {
	receiver, name := args[0], string(args[1].(starlark.String))
	if method := methods[receiver.Type()][name]; method != nil {
		return method.BindReceiver(receiver), nil
	}
	if ctx, ok := receiver.(*context); ok && properties[name] != nil {
		return properties[name](ctx.Context), nil
	}
	return nil, fault.New(reason.ScriptAttribute, receiver.Type(), name)
}
