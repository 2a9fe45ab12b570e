package script

import (
	"fmt"
	"math/big"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
)

// guard rewrites a file so that it pays for all that it does, before it does it.
//
// The interpreter's own step limit is not enough: [0] * 1000000000 is one step that ends the process, and so is printing
// or comparing a list that shares its parts. So every body begins by paying for its own syntax, which covers whatever
// takes constant time, and everything else becomes a call of a builtin that weighs its operands first. Those builtins
// have names that no source can spell. A construct that the guard does not know is refused.
func guard(file *syntax.File, rules dialect) error {
	g := &rewriter{dialect: rules}
	toll := g.toll(syntax.MakePosition(&file.Path, 1, 1), func() { file.Stmts = g.statements(file.Stmts) })
	file.Stmts = paid(toll, file.Stmts)
	return g.err
}

type rewriter struct {
	dialect
	steps       int // of the body so far
	depth       int
	temporaries int
	err         error
}

func (g *rewriter) refuse(at syntax.Position, cause reason.Cause, details ...any) {
	if g.err == nil {
		g.err = fault.At(at.String(), fault.New(cause, details...))
	}
}

// enter reports whether to rewrite a node. If so, leave must follow.
func (g *rewriter) enter(node syntax.Node) bool {
	if g.depth == limits.ScriptSyntaxDepth && g.err == nil {
		g.refuse(syntax.Start(node), reason.ScriptSourceNesting, limits.ScriptSyntaxDepth)
	}
	if g.err != nil {
		return false
	}
	g.steps++
	g.depth++
	return true
}

func (g *rewriter) leave() { g.depth-- }

// toll runs rewrite on a part that may be repeated, and returns the call that pays for one repetition. The part counts
// towards the enclosing body too, whose frame holds its variables.
func (g *rewriter) toll(at syntax.Position, rewrite func()) syntax.Expr {
	before := g.steps
	rewrite()
	return call("$step", at, &syntax.Literal{Token: syntax.INT, TokenPos: at, Value: int64(1 + g.steps - before)})
}

func (g *rewriter) statements(statements []syntax.Stmt) []syntax.Stmt {
	var rewritten []syntax.Stmt
	for _, statement := range statements {
		if g.enter(statement) {
			rewritten = append(rewritten, g.statement(statement)...)
			g.leave()
		}
	}
	return rewritten
}

func (g *rewriter) statement(statement syntax.Stmt) []syntax.Stmt {
	switch s := statement.(type) {
	case *syntax.AssignStmt:
		if s.Op != syntax.EQ {
			return g.augmented(s)
		}
		s.LHS, s.RHS = g.target(s.LHS), g.expression(s.RHS)
	case *syntax.DefStmt:
		g.expression(s.Name)
		toll := g.toll(s.Def, func() { s.Params, s.Body = g.parameters(s.Def, s.Params), g.statements(s.Body) })
		s.Body = paid(toll, s.Body)
	case *syntax.ForStmt:
		s.X = g.expression(s.X)
		toll := g.toll(s.For, func() { s.Vars, s.Body = g.target(s.Vars), g.statements(s.Body) })
		s.Body = paid(toll, s.Body)
	case *syntax.IfStmt:
		s.Cond, s.True, s.False = g.expression(s.Cond), g.statements(s.True), g.statements(s.False)
	case *syntax.ExprStmt:
		s.X = g.expression(s.X)
	case *syntax.ReturnStmt:
		s.Result = g.expression(s.Result)
	case *syntax.BranchStmt:
	default:
		g.refuse(syntax.Start(s), reason.ScriptStatement)
	}
	return []syntax.Stmt{statement}
}

// augmented spells out x += y. The operands of a[k] += y are evaluated once, into variables.
func (g *rewriter) augmented(s *syntax.AssignStmt) (statements []syntax.Stmt) {
	assign := func(target, value syntax.Expr) {
		statements = append(statements, &syntax.AssignStmt{OpPos: s.OpPos, Op: syntax.EQ, LHS: target, RHS: value})
	}
	var target func() syntax.Expr
	switch lhs := s.LHS.(type) {
	case *syntax.Ident:
		target = func() syntax.Expr { return identifier(lhs.Name, lhs.NamePos) }
	case *syntax.IndexExpr:
		g.temporaries++
		container, key := fmt.Sprint("$container", g.temporaries), fmt.Sprint("$key", g.temporaries)
		assign(identifier(container, s.OpPos), g.expression(lhs.X))
		assign(identifier(key, s.OpPos), g.expression(lhs.Y))
		target = func() syntax.Expr {
			return &syntax.IndexExpr{X: identifier(container, s.OpPos), Lbrack: lhs.Lbrack, Y: identifier(key, s.OpPos)}
		}
	default:
		g.refuse(s.OpPos, reason.ScriptAugmented, s.Op)
		return nil
	}
	assign(g.target(target()), g.operator(s.Op, s.OpPos, target(), s.RHS))
	return statements
}

func (g *rewriter) target(target syntax.Expr) syntax.Expr {
	switch target.(type) {
	case *syntax.Ident, *syntax.IndexExpr:
		return g.expression(target)
	}
	if !g.format2 {
		if !g.enter(target) {
			return target
		}
		defer g.leave()
	}
	switch t := target.(type) {
	case *syntax.ParenExpr:
		t.X = g.target(t.X)
	case *syntax.ListExpr:
		t.List = each(t.List, g.target)
	case *syntax.TupleExpr:
		t.List = each(t.List, g.target)
	default:
		g.refuse(syntax.Start(t), reason.ScriptTarget)
	}
	return target
}

func (g *rewriter) parameters(at syntax.Position, parameters []syntax.Expr) []syntax.Expr {
	if len(parameters) > limits.ScriptParameters {
		g.refuse(at, reason.ScriptParameters, limits.ScriptParameters)
	}
	return each(parameters, g.argument)
}

// argument rewrites an argument or a parameter, either of which may be name = value.
func (g *rewriter) argument(argument syntax.Expr) syntax.Expr {
	if named, ok := argument.(*syntax.BinaryExpr); ok && named.Op == syntax.EQ {
		named.X, named.Y = g.expression(named.X), g.expression(named.Y)
		return named
	}
	return g.expression(argument)
}

func (g *rewriter) expression(expression syntax.Expr) syntax.Expr {
	if expression == nil || !g.enter(expression) {
		return expression
	}
	defer g.leave()
	switch e := expression.(type) {
	case *syntax.Ident:
		if len(e.Name) > limits.NameBytes {
			g.refuse(e.NamePos, reason.ScriptLongName, limits.NameBytes)
		}
	case *syntax.Literal:
		g.literal(e)
	case *syntax.ParenExpr:
		e.X = g.expression(e.X)
	case *syntax.CondExpr:
		e.Cond, e.True, e.False = g.expression(e.Cond), g.expression(e.True), g.expression(e.False)
	case *syntax.ListExpr:
		e.List = each(e.List, g.expression)
	case *syntax.TupleExpr:
		e.List = each(e.List, g.expression)
	case *syntax.DictExpr:
		g.steps += fillSteps(len(e.List))
		e.List = each(e.List, g.expression)
	case *syntax.DictEntry:
		e.Key, e.Value = call("$key", e.Colon, g.expression(e.Key)), g.expression(e.Value)
	case *syntax.UnaryExpr:
		if e.Op == syntax.STAR || e.Op == syntax.STARSTAR {
			g.refuse(e.OpPos, reason.ScriptVariadic)
		}
		e.X = g.expression(e.X)
	case *syntax.BinaryExpr:
		if e.Op != syntax.AND && e.Op != syntax.OR {
			return g.operator(e.Op, e.OpPos, e.X, e.Y)
		}
		e.X, e.Y = g.expression(e.X), g.expression(e.Y)
	case *syntax.CallExpr:
		e.Fn, e.Args = g.expression(e.Fn), each(e.Args, g.argument)
	case *syntax.DotExpr:
		g.expression(e.Name)
		return call("$attribute", e.Dot, g.expression(e.X), &syntax.Literal{Token: syntax.STRING, TokenPos: e.Dot, Value: e.Name.Name})
	case *syntax.IndexExpr:
		e.X, e.Y = call("$container", e.Lbrack, g.expression(e.X)), call("$key", e.Lbrack, g.expression(e.Y))
	case *syntax.SliceExpr:
		e.X, e.Lo, e.Hi, e.Step = g.expression(e.X), g.expression(e.Lo), g.expression(e.Hi), g.expression(e.Step)
		return call("$copied", e.Lbrack, e) // A slice is no larger than something that has been paid for.
	case *syntax.LambdaExpr:
		toll := g.toll(e.Lambda, func() { e.Params, e.Body = g.parameters(e.Lambda, e.Params), g.expression(e.Body) })
		e.Body = &syntax.BinaryExpr{X: toll, OpPos: e.Lambda, Op: syntax.OR, Y: e.Body} // The toll is None.
	case *syntax.Comprehension:
		return g.comprehension(e)
	default:
		g.refuse(syntax.Start(e), reason.ScriptExpression)
	}
	return expression
}

func (g *rewriter) literal(literal *syntax.Literal) {
	if literal.Token != syntax.INT && literal.Token != syntax.STRING {
		g.refuse(literal.TokenPos, reason.ScriptLiteral)
	}
	if n, ok := literal.Value.(*big.Int); ok && checkInt(starlark.MakeBigInt(n)) != nil {
		g.refuse(literal.TokenPos, reason.ScriptLargeInt, limits.ScriptIntBits)
	}
}

func (g *rewriter) operator(op syntax.Token, at syntax.Position, x, y syntax.Expr) syntax.Expr {
	if op == syntax.SLASH || op == syntax.SLASH_EQ {
		g.refuse(at, reason.ScriptSlash)
	}
	return call("$"+op.String(), at, g.expression(x), g.expression(y))
}

// comprehension pays for the whole of itself at each turn of each of its loops.
func (g *rewriter) comprehension(c *syntax.Comprehension) syntax.Expr {
	if len(c.Clauses) > limits.ScriptSyntaxDepth {
		g.refuse(c.Lbrack, reason.ScriptClauses, limits.ScriptSyntaxDepth)
	}
	entry, isDict := c.Body.(*syntax.DictEntry)
	if isDict {
		c.Curly, c.Body = false, &syntax.TupleExpr{List: []syntax.Expr{entry.Key, entry.Value}}
	}
	first := c.Clauses[0].(*syntax.ForClause)
	first.X = g.expression(first.X)
	toll := g.toll(c.Lbrack, func() {
		for _, clause := range c.Clauses {
			switch clause := clause.(type) {
			case *syntax.ForClause:
				clause.Vars = g.target(clause.Vars)
				if clause != first {
					clause.X = g.expression(clause.X)
				}
			case *syntax.IfClause:
				clause.Cond = g.expression(clause.Cond)
			}
		}
		c.Body = g.expression(c.Body)
	})
	var clauses []syntax.Node
	for _, clause := range c.Clauses {
		clauses = append(clauses, clause)
		if _, loops := clause.(*syntax.ForClause); loops {
			clauses = append(clauses, &syntax.IfClause{If: c.Lbrack, Cond: &syntax.UnaryExpr{OpPos: c.Lbrack, Op: syntax.NOT, X: toll}})
		}
	}
	c.Clauses = clauses
	if isDict {
		return call("$dict", c.Lbrack, c)
	}
	return c
}

func each(list []syntax.Expr, rewrite func(syntax.Expr) syntax.Expr) []syntax.Expr {
	for i := range list {
		list[i] = rewrite(list[i])
	}
	return list
}

func paid(toll syntax.Expr, body []syntax.Stmt) []syntax.Stmt {
	return append([]syntax.Stmt{&syntax.ExprStmt{X: toll}}, body...)
}

func identifier(name string, at syntax.Position) *syntax.Ident {
	return &syntax.Ident{Name: name, NamePos: at}
}

func call(builtin string, at syntax.Position, args ...syntax.Expr) syntax.Expr {
	return &syntax.CallExpr{Fn: identifier(builtin, at), Lparen: at, Args: args, Rparen: at}
}
