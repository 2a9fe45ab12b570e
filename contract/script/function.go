package script

import (
	"fmt"
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// callable is a function of the source: a function or, for format 1, a starlark.Function.
type callable interface {
	starlark.Callable
	Position() syntax.Position
	NumParams() int
	Param(i int) (string, syntax.Position)
	ParamDefault(i int) starlark.Value
	NumFreeVars() int
	FreeVar(i int) (starlark.Binding, starlark.Value)
}

// code is a def, a lambda or the top level, translated.
type code struct {
	*resolve.Function
	body statement
	// cells are the locals that inner functions capture.
	cells []int
}

// cell holds a captured variable. It lies among the locals, but is never a value of the language.
type cell struct{ starlark.Value }

// function is the value of a def or a lambda.
type function struct {
	*code
	// defaults are those of the last parameters.
	defaults starlark.Tuple
	captured []*cell
}

func (f *function) Name() string              { return f.code.Name }
func (f *function) String() string            { return "<function " + f.Name() + ">" }
func (*function) Type() string                { return "function" }
func (*function) Truth() starlark.Bool        { return true }
func (f *function) Hash() (uint32, error)     { return starlark.String(f.Name()).Hash() }
func (f *function) Position() syntax.Position { return f.Pos }
func (f *function) NumParams() int            { return len(f.Params) }
func (f *function) NumFreeVars() int          { return len(f.captured) }

func (f *function) Param(i int) (string, syntax.Position) {
	return f.Locals[i].First.Name, f.Locals[i].First.NamePos
}

func (f *function) ParamDefault(i int) starlark.Value {
	i -= len(f.Params) - len(f.defaults)
	if i >= 0 {
		return f.defaults[i]
	}
	return nil
}

func (f *function) FreeVar(i int) (starlark.Binding, starlark.Value) {
	return starlark.Binding{Name: f.FreeVars[i].First.Name}, f.captured[i].Value
}

func (f *function) Freeze() {
	f.defaults.Freeze()
	for _, variable := range f.captured {
		if variable.Value != nil {
			variable.Freeze()
		}
	}
}

// CallInternal is how the library calls a sort's key.
func (f *function) CallInternal(thread *starlark.Thread, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	return machineOf(thread).callFunction(f, args, kwargs), nil
}

func (m *machine) callFunction(f *function, args starlark.Tuple, kwargs []starlark.Tuple) starlark.Value {
	if slices.Contains(m.callers, f.code) {
		m.fail(f.Pos, fault.New(reason.ScriptRecursion, f.Name()))
	}
	// If the stack moves as it grows, each caller goes on using its part of the old one.
	base, top := len(m.stack), len(m.stack)+len(f.Locals)
	m.stack = slices.Grow(m.stack, len(f.Locals))[:top]
	locals := m.stack[base:]
	clear(locals)
	if err := f.bind(locals[:len(f.Params)], args, kwargs); err != nil {
		m.fail(f.Pos, err)
	}
	for _, i := range f.cells {
		locals[i] = &cell{locals[i]}
	}

	outerLocals, outerCaptured := m.locals, m.captured
	m.locals, m.captured, m.callers = locals, f.captured, append(m.callers, f.code)
	var result starlark.Value = starlark.None
	if f.body(m) == returned {
		result = m.result
	}
	m.locals, m.captured, m.callers, m.stack = outerLocals, outerCaptured, m.callers[:len(m.callers)-1], m.stack[:base]
	return result
}

func (f *function) bind(parameters, args starlark.Tuple, kwargs []starlark.Tuple) error {
	if copy(parameters, args) < len(args) {
		return fmt.Errorf("%s takes at most %d arguments, not %d", f.Name(), len(parameters), len(args))
	}
	for _, pair := range kwargs {
		name := string(pair[0].(starlark.String))
		i := slices.IndexFunc(f.Locals[:len(parameters)], func(b *resolve.Binding) bool { return b.First.Name == name })
		if i < 0 {
			return fmt.Errorf("%s has no parameter %s", f.Name(), name)
		} else if parameters[i] != nil {
			return fmt.Errorf("%s was given %s twice", f.Name(), name)
		}
		parameters[i] = pair[1]
	}
	for i := len(args); i < len(parameters); i++ {
		if parameters[i] != nil {
			continue
		}
		parameters[i] = f.ParamDefault(i)
		if parameters[i] == nil {
			return fmt.Errorf("%s was not given %s", f.Name(), f.Locals[i].First.Name)
		}
	}
	return nil
}

func (t *translator) code(f *resolve.Function) *code {
	c := &code{Function: f, body: t.block(f.Body)}
	for i, local := range f.Locals {
		if local.Scope == resolve.Cell {
			c.cells = append(c.cells, i)
		}
	}
	return c
}

func (t *translator) function(f *resolve.Function) expression {
	var defaults []expression
	for _, parameter := range f.Params {
		if optional, ok := parameter.(*syntax.BinaryExpr); ok {
			defaults = append(defaults, t.expression(optional.Y))
		}
	}
	c := t.code(f)
	return func(m *machine) starlark.Value {
		made := &function{c, m.evaluate(defaults), make([]*cell, len(f.FreeVars))}
		for i, variable := range f.FreeVars {
			made.captured[i] = m.cellOf(variable)
		}
		return made
	}
}

func (m *machine) cellOf(variable *resolve.Binding) *cell {
	if variable.Scope == resolve.Free {
		return m.captured[variable.Index]
	}
	return m.locals[variable.Index].(*cell)
}
