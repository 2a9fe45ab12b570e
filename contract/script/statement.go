package script

import (
	"fmt"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// translator turns a file that the guard has rewritten, and the library has resolved, into Go closures.
//
// The library's interpreter can run such a file too, but it pushes a frame and copies the arguments for each of the
// guard's calls, which costs ten times the work itself. The translator owns only control flow, variables and calls.
// Values, operators and builtins are the library's, and every charge is the guard's, so both ways of running a file take
// the same steps. FuzzTranslation holds them to that.
type translator struct {
	globals []starlark.Value
}

type (
	statement func(*machine) flow
	// target stores a value in a variable, an element, or a sequence of targets.
	target func(*machine, starlark.Value)
)

// flow is how a statement ended.
type flow uint8

const (
	completed flow = iota
	continued
	broke
	returned
)

// translated runs a file's top level as closures.
func translated(m *machine, file *syntax.File) (starlark.StringDict, error) {
	module := file.Module.(*resolve.Module)
	t := &translator{globals: make([]starlark.Value, len(module.Globals))}
	top := &function{code: t.code(&resolve.Function{Body: file.Stmts, Locals: module.Locals})}
	_, err := m.run(top, nil)
	globals := starlark.StringDict{}
	for i, value := range t.globals {
		if value != nil {
			globals[module.Globals[i].First.Name] = value
		}
	}
	return globals, err
}

func (t *translator) block(source []syntax.Stmt) statement {
	statements := make([]statement, len(source))
	for i, s := range source {
		statements[i] = t.statement(s)
	}
	return func(m *machine) flow {
		for _, s := range statements {
			if ended := s(m); ended != completed {
				return ended
			}
		}
		return completed
	}
}

func (t *translator) statement(source syntax.Stmt) statement {
	switch s := source.(type) {
	case *syntax.AssignStmt:
		return assignment(t.target(s.OpPos, s.LHS), t.expression(s.RHS))
	case *syntax.DefStmt:
		return assignment(t.target(s.Def, s.Name), t.function(s.Function.(*resolve.Function)))
	case *syntax.ExprStmt:
		x := t.expression(s.X)
		return func(m *machine) flow { x(m); return completed }
	case *syntax.ReturnStmt:
		x := t.expression(s.Result)
		return func(m *machine) flow { m.result = x(m); return returned }
	case *syntax.BranchStmt:
		ended := map[syntax.Token]flow{syntax.PASS: completed, syntax.CONTINUE: continued, syntax.BREAK: broke}[s.Token]
		return func(*machine) flow { return ended }
	case *syntax.IfStmt:
		return choice(t.expression(s.Cond), t.block(s.True), t.block(s.False))
	case *syntax.ForStmt:
		return t.loop(s.For, s.Vars, s.X, t.block(s.Body))
	}
	panic(fmt.Sprintf("the guard let a %T pass", source))
}

func assignment(store target, x expression) statement {
	return func(m *machine) flow { store(m, x(m)); return completed }
}

func choice[Result any](condition expression, yes, no func(*machine) Result) func(*machine) Result {
	return func(m *machine) Result {
		if condition(m).Truth() {
			return yes(m)
		}
		return no(m)
	}
}

func (t *translator) loop(at syntax.Position, variables, over syntax.Expr, body statement) statement {
	store, x := t.target(at, variables), t.expression(over)
	return func(m *machine) flow {
		sequence := x(m)
		elements := starlark.Iterate(sequence)
		if elements == nil {
			m.fail(at, fault.New(reason.ScriptNotIterable, sequence.Type()))
		}
		ended := completed
		for ended <= continued && elements.Next(&m.result) {
			store(m, m.result)
			ended = body(m)
		}
		elements.Done()
		if ended == returned {
			return returned
		}
		return completed
	}
}

func (t *translator) target(at syntax.Position, source syntax.Expr) target {
	switch e := source.(type) {
	case *syntax.ParenExpr:
		return t.target(at, e.X)
	case *syntax.TupleExpr:
		return t.unpacking(at, e.List)
	case *syntax.ListExpr:
		return t.unpacking(at, e.List)
	case *syntax.IndexExpr:
		x, y := t.expression(e.X), t.expression(e.Y)
		return func(m *machine, value starlark.Value) {
			if err := m.setElement(x(m), y(m), value); err != nil {
				m.fail(e.Lbrack, err)
			}
		}
	}
	variable := source.(*syntax.Ident).Binding.(*resolve.Binding)
	switch i := variable.Index; variable.Scope {
	case resolve.Local:
		return func(m *machine, value starlark.Value) { m.locals[i] = value }
	case resolve.Global:
		return func(_ *machine, value starlark.Value) { t.globals[i] = value }
	default:
		return func(m *machine, value starlark.Value) { m.cellOf(variable).Value = value }
	}
}

func (t *translator) unpacking(at syntax.Position, source []syntax.Expr) target {
	targets := make([]target, len(source))
	for i, e := range source {
		targets[i] = t.target(at, e)
	}
	return func(m *machine, sequence starlark.Value) {
		base, elements := len(m.stack), starlark.Iterate(sequence)
		if elements == nil || starlark.Len(sequence) != len(targets) {
			m.fail(at, fmt.Errorf("this %s is not a sequence of %d values", sequence.Type(), len(targets)))
		}
		for elements.Next(&m.result) {
			m.stack = append(m.stack, m.result)
		}
		elements.Done()
		for i, value := range m.stack[base:] {
			targets[i](m, value)
		}
		m.stack = m.stack[:base]
	}
}
