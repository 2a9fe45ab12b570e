package script

import (
	"fmt"
	"math/big"
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

type expression func(*machine) starlark.Value

func (t *translator) expressions(source []syntax.Expr) []expression {
	all := make([]expression, len(source))
	for i, e := range source {
		all[i] = t.expression(e)
	}
	return all
}

func (m *machine) evaluate(all []expression) []starlark.Value {
	values := make([]starlark.Value, len(all))
	for i, x := range all {
		values[i] = x(m)
	}
	return values
}

// expression translates a part that was left out, such as a bound of a slice, as None.
func (t *translator) expression(source syntax.Expr) expression {
	switch e := source.(type) {
	case nil:
		return always(starlark.None)
	case *syntax.Literal:
		return always(literal(e))
	case *syntax.Ident:
		return t.variable(e)
	case *syntax.ParenExpr:
		return t.expression(e.X)
	case *syntax.CondExpr:
		return choice(t.expression(e.Cond), t.expression(e.True), t.expression(e.False))
	case *syntax.ListExpr:
		elements := t.expressions(e.List)
		return func(m *machine) starlark.Value { return starlark.NewList(m.evaluate(elements)) }
	case *syntax.TupleExpr:
		elements := t.expressions(e.List)
		return func(m *machine) starlark.Value { return starlark.Tuple(m.evaluate(elements)) }
	case *syntax.DictExpr:
		return t.dict(e)
	case *syntax.UnaryExpr:
		x := t.expression(e.X)
		return func(m *machine) starlark.Value {
			value, err := starlark.Unary(e.Op, x(m))
			return m.checked(&e.OpPos, value, err)
		}
	case *syntax.BinaryExpr: // The guard leaves only "and" and "or".
		x, y, decisive := t.expression(e.X), t.expression(e.Y), starlark.Bool(e.Op == syntax.OR)
		return func(m *machine) starlark.Value {
			if value := x(m); value.Truth() == decisive {
				return value
			}
			return y(m)
		}
	case *syntax.IndexExpr:
		return applying(&e.Lbrack, (*machine).element, t.expression(e.X), t.expression(e.Y))
	case *syntax.SliceExpr:
		x, low, high, step := t.expression(e.X), t.expression(e.Lo), t.expression(e.Hi), t.expression(e.Step)
		return func(m *machine) starlark.Value {
			value, err := m.slice(x(m), low(m), high(m), step(m))
			return m.checked(&e.Lbrack, value, err)
		}
	case *syntax.CallExpr:
		return t.call(e)
	case *syntax.LambdaExpr:
		return t.function(e.Function.(*resolve.Function))
	case *syntax.Comprehension:
		return t.comprehension(e)
	}
	panic(fmt.Sprintf("the guard let a %T pass", source))
}

func (m *machine) checked(at *syntax.Position, value starlark.Value, err error) starlark.Value {
	if err != nil {
		m.fail(*at, err)
	}
	return value
}

func applying(at *syntax.Position, apply hook, x, y expression) expression {
	return func(m *machine) starlark.Value {
		value, err := apply(m, x(m), y(m))
		return m.checked(at, value, err)
	}
}

func always(value starlark.Value) expression { return func(*machine) starlark.Value { return value } }

func literal(e *syntax.Literal) starlark.Value {
	switch value := e.Value.(type) {
	case int64:
		return starlark.MakeInt64(value)
	case *big.Int:
		return starlark.MakeBigInt(value)
	}
	return starlark.String(e.Value.(string))
}

func (t *translator) variable(name *syntax.Ident) expression {
	variable := name.Binding.(*resolve.Binding)
	assigned := func(m *machine, value starlark.Value) starlark.Value {
		if value == nil {
			m.fail(name.NamePos, fault.New(reason.ScriptUnassigned, name.Name))
		}
		return value
	}
	switch i := variable.Index; variable.Scope {
	case resolve.Predeclared:
		return always(predeclared[name.Name])
	case resolve.Local:
		return func(m *machine) starlark.Value { return assigned(m, m.locals[i]) }
	case resolve.Global:
		return func(m *machine) starlark.Value { return assigned(m, t.globals[i]) }
	default:
		return func(m *machine) starlark.Value { return assigned(m, m.cellOf(variable).Value) }
	}
}

func (t *translator) dict(e *syntax.DictExpr) expression {
	var keys, values []expression
	for _, entry := range e.List {
		entry := entry.(*syntax.DictEntry)
		keys, values = append(keys, t.expression(entry.Key)), append(values, t.expression(entry.Value))
	}
	return func(m *machine) starlark.Value {
		dict := m.newDict()
		for i := range keys {
			key := keys[i](m)
			if err := dict.SetKey(key, values[i](m)); err != nil || dict.Len() == i { // The guard has checked the key's type.
				m.fail(e.List[i].(*syntax.DictEntry).Colon, fmt.Errorf("the key %v appears twice", key))
			}
		}
		return dict
	}
}

// comprehension gathers its elements on the stack. The guard leaves only those that make lists.
func (t *translator) comprehension(e *syntax.Comprehension) expression {
	body := assignment(func(m *machine, element starlark.Value) { m.stack = append(m.stack, element) }, t.expression(e.Body))
	for _, clause := range slices.Backward(e.Clauses) {
		if loop, ok := clause.(*syntax.ForClause); ok {
			body = t.loop(loop.For, loop.Vars, loop.X, body)
		} else {
			body = choice(t.expression(clause.(*syntax.IfClause).Cond), body, t.block(nil))
		}
	}
	return func(m *machine) starlark.Value {
		base := len(m.stack)
		body(m)
		elements := slices.Clone(m.stack[base:])
		m.stack = m.stack[:base]
		return starlark.NewList(elements)
	}
}

// libraryOperations reaches the operations that the library has but does not export.
var libraryOperations = func() starlark.StringDict {
	functions, err := starlark.ExecFileOptions(&syntax.FileOptions{}, new(starlark.Thread), "", `
def get(x, i): return x[i]
def set(x, i, value): x[i] = value
def unite(x, y): x |= y
def slice(x, low, high, step): return x[low:high:step]`, nil)
	if err != nil {
		panic(err)
	}
	return functions
}()

func (m *machine) askLibrary(operation string, operands ...starlark.Value) (starlark.Value, error) {
	return starlark.Call(m.thread, libraryOperations[operation], operands, nil)
}

// element is x[key]. It leaves all but the plain cases to the library, as setElement and slice do.
func (m *machine) element(x, key starlark.Value) (starlark.Value, error) {
	switch x := x.(type) {
	case *starlark.Dict:
		if value, found, _ := x.Get(key); found {
			return value, nil
		}
	case starlark.Indexable:
		if i, ok := indexIn(x, key); ok {
			return x.Index(i), nil
		}
	}
	return m.askLibrary("get", x, key)
}

func (m *machine) setElement(x, key, value starlark.Value) error {
	switch x := x.(type) {
	case *starlark.Dict:
		return x.SetKey(key, value)
	case *starlark.List:
		if i, ok := indexIn(x, key); ok {
			return x.SetIndex(i, value)
		}
	}
	_, err := m.askLibrary("set", x, key, value)
	return err
}

func (m *machine) slice(x, low, high, step starlark.Value) (starlark.Value, error) {
	if x, ok := x.(starlark.Sliceable); ok && step == starlark.None {
		from, lowFits := boundIn(x, low, 0)
		if to, highFits := boundIn(x, high, x.Len()); lowFits && highFits && from <= to {
			return x.Slice(from, to, 1), nil
		}
	}
	return m.askLibrary("slice", x, low, high, step)
}

func boundIn(x starlark.Indexable, bound starlark.Value, byDefault int) (int, bool) {
	if bound == starlark.None {
		return byDefault, true
	}
	return indexIn(x, bound)
}

func indexIn(x starlark.Indexable, key starlark.Value) (int, bool) {
	i, err := starlark.AsInt32(key)
	if i < 0 {
		i += x.Len()
	}
	return i, err == nil && 0 <= i && i < x.Len()
}
