package script

import (
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
)

// call translates a call. Hooks, builtins and methods that the source names are found now, and then called directly.
func (t *translator) call(e *syntax.CallExpr) expression {
	name := predeclaredName(e.Fn)
	switch {
	case name == "$step":
		steps := int(e.Args[0].(*syntax.Literal).Value.(int64))
		return func(m *machine) starlark.Value {
			return m.checked(&e.Lparen, starlark.None, m.step(len(m.callers)+m.nativeDepth, steps))
		}
	case name == "$attribute":
		x, named := t.dot(e)
		return func(m *machine) starlark.Value {
			value, err := named.of(m, x(m))
			return m.checked(&e.Lparen, value, err)
		}
	case hooks[name] != nil:
		operands := append(t.expressions(e.Args), t.expression(nil))
		return applying(&e.Lparen, hooks[name], operands[0], operands[1])
	case functions[name] != nil:
		site, builtin := t.callSite(e), functions[name]
		return func(m *machine) starlark.Value { return site.call(m, builtin, nil) }
	}
	site := t.callSite(e)
	dot, ok := e.Fn.(*syntax.CallExpr)
	if !ok || predeclaredName(dot.Fn) != "$attribute" {
		callee := t.expression(e.Fn)
		return func(m *machine) starlark.Value { return site.call(m, nil, callee(m)) }
	}
	x, named := t.dot(dot)
	return func(m *machine) starlark.Value {
		receiver := x(m)
		if method := named.methodOf(receiver); method != nil {
			return site.call(m, method, receiver)
		}
		callee, err := named.of(m, receiver)
		return site.call(m, nil, m.checked(&dot.Lparen, callee, err))
	}
}

// dot takes apart a call of $attribute.
func (t *translator) dot(e *syntax.CallExpr) (expression, *attribute) {
	return t.expression(e.Args[0]), attributeNamed(e.Args[1].(*syntax.Literal).Value.(string))
}

func predeclaredName(e syntax.Expr) string {
	if name, ok := e.(*syntax.Ident); ok && name.Binding.(*resolve.Binding).Scope == resolve.Predeclared {
		return name.Name
	}
	return ""
}

// step pays for one repetition of a body, which runs beneath so many calls.
func (m *meter) step(depth, steps int) error {
	if depth > limits.ScriptCallDepth {
		return errCallDepth
	}
	return m.charge(steps)
}

var errCallDepth = fault.New(reason.ScriptCallDepth, limits.ScriptCallDepth)

type callSite struct {
	at syntax.Position
	// operands are the positional arguments, and then the name and the value of each of the others.
	operands   []expression
	positional int
}

func (t *translator) callSite(e *syntax.CallExpr) *callSite {
	site := &callSite{at: e.Lparen}
	for _, argument := range e.Args {
		if named, ok := argument.(*syntax.BinaryExpr); ok && named.Op == syntax.EQ {
			site.operands = append(site.operands, always(starlark.String(named.X.(*syntax.Ident).Name)), t.expression(named.Y))
		} else {
			site.operands = append(site.operands, t.expression(argument))
			site.positional++
		}
	}
	return site
}

// call evaluates the arguments onto the stack. It then calls the builtin with x as its receiver or, with no builtin, x
// itself. No builtin that a contract may use keeps the slice of its arguments.
func (site *callSite) call(m *machine, builtin *native, x starlark.Value) (result starlark.Value) {
	base := len(m.stack)
	for _, operand := range site.operands {
		value := operand(m)
		m.stack = append(m.stack, value)
	}
	args := starlark.Tuple(slices.Clip(m.stack[base : base+site.positional]))
	var kwargs []starlark.Tuple
	for i := base + site.positional; i < len(m.stack); i += 2 {
		kwargs = append(kwargs, slices.Clip(m.stack[i:i+2]))
	}
	var err error
	if builtin != nil {
		result, err = m.callNative(builtin, x, args, kwargs)
	} else if f, ok := x.(*function); ok {
		result = m.callFunction(f, args, kwargs)
	} else {
		result, err = starlark.Call(m.thread, x, args, kwargs)
	}
	m.stack = m.stack[:base]
	return m.checked(&site.at, result, err)
}
