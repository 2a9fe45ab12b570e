package impact

import (
	"math/big"
	"regexp"
	"strings"

	"go.starlark.net/resolve"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/schema"
)

// computed stands in a site's method for any text that is known only when it runs.
const computed = "*"

// site is a place in a Starlark source that calls a method, or sets a timer for one.
type site struct {
	line int32
	// method is ledger/contract.method.
	method string
	timer  bool
	// args is nil unless they are written out there.
	args *schema.Type
}

func (s site) exact() bool { return !strings.Contains(s.method, computed) }

func (s site) mayCall(method string) bool {
	first, rest, vague := strings.Cut(s.method, computed)
	if !vague {
		return method == first
	}
	method, ok := strings.CutPrefix(method, first)
	parts := strings.Split(rest, computed)
	for _, part := range parts[:len(parts)-1] {
		if ok {
			_, method, ok = strings.Cut(method, part)
		}
	}
	return ok && strings.HasSuffix(method, parts[len(parts)-1])
}

// methodPlaces has the context's operations that name a method, with the place of that. Its arguments come next. Nothing else in
// the dialect has attributes of these names, and it has no getattr, so every call is found.
var methodPlaces = map[string]int{"call": 0, "start": 0, "forward": 0, "schedule": 2}

// sitesIn reads the source of the contract ledger/name, which has compiled.
func sitesIn(address, source string) (sites []site, err error) {
	file, err := (&syntax.FileOptions{}).Parse(address, strings.TrimPrefix(source, "\ufeff"), 0)
	if err == nil {
		err = resolve.File(file, func(string) bool { return true }, func(string) bool { return false })
	}
	if err != nil {
		return nil, err
	}
	known, calls := constantsIn(file), map[*syntax.DotExpr]*syntax.CallExpr{}
	syntax.Walk(file, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.CallExpr:
			if dot, ok := node.Fn.(*syntax.DotExpr); ok {
				calls[dot] = node
			}
		case *syntax.DotExpr:
			place, ours := methodPlaces[node.Name.Name]
			if !ours {
				break
			}
			s := site{line: node.Dot.Line, method: computed, timer: node.Name.Name == "schedule"}
			if call := calls[node]; call != nil {
				s.method, s.args = known.text(argument(call, place, "method")), known.arguments(argument(call, place+1, "args"))
			}
			if s.timer {
				s.method = address + "." + s.method
			}
			sites = append(sites, s)
			if fallback := argument(calls[node], place+2, "on_reject"); s.timer && fallback != nil && !isNone(fallback) {
				s.method = address + "." + known.text(fallback)
				sites = append(sites, s)
			}
		}
		return true
	})
	return sites, nil
}

func isNone(e syntax.Expr) bool {
	name, ok := e.(*syntax.Ident)
	return ok && name.Name == "None"
}

// argument returns nil if there is no call, or it has none in that place or of that name.
func argument(call *syntax.CallExpr, place int, name string) syntax.Expr {
	if call == nil {
		return nil
	}
	for i, arg := range call.Args {
		named, ok := arg.(*syntax.BinaryExpr)
		switch isNamed := ok && named.Op == syntax.EQ; {
		case isNamed && named.X.(*syntax.Ident).Name == name:
			return named.Y
		case !isNamed && i == place:
			return arg
		}
	}
	return nil
}

// constants are the texts of global names, which can be given a value only once.
type constants map[string]string

func constantsIn(file *syntax.File) constants {
	known := constants{}
	for _, statement := range file.Stmts {
		if assigned, ok := statement.(*syntax.AssignStmt); ok {
			if name, ok := assigned.LHS.(*syntax.Ident); ok {
				known[name.Name] = known.text(assigned.RHS)
			}
		}
	}
	return known
}

var conversion = regexp.MustCompile(`%(\([^)]*\))?.`)

// text returns as much of a string as can be seen in the source.
func (known constants) text(e syntax.Expr) string {
	text := computed
	switch e := e.(type) {
	case *syntax.ParenExpr:
		text = known.text(e.X)
	case *syntax.Literal:
		if e.Token == syntax.STRING {
			text = e.Value.(string)
		}
	case *syntax.Ident:
		if value, ok := known[e.Name]; ok && e.Binding.(*resolve.Binding).Scope == resolve.Global {
			text = value
		}
	case *syntax.BinaryExpr:
		if left := known.text(e.X); e.Op == syntax.PLUS {
			text = left + known.text(e.Y)
		} else if e.Op == syntax.PERCENT && !strings.Contains(left, computed) {
			text = conversion.ReplaceAllString(left, computed)
		}
	}
	if len(text) > limits.KeyBytes {
		return computed
	}
	return text
}

// arguments returns the type of a dict whose keys are all written out, and otherwise nil.
func (known constants) arguments(e syntax.Expr) *schema.Type {
	args := &schema.Type{Kind: schema.Struct}
	if e == nil {
		return args
	}
	dict, ok := e.(*syntax.DictExpr)
	if !ok {
		return nil
	}
	for _, entry := range dict.List {
		entry := entry.(*syntax.DictEntry)
		name := known.text(entry.Key)
		if strings.Contains(name, computed) {
			return nil
		}
		args.Fields = append(args.Fields, schema.Field{Name: name, Type: known.typeOf(entry.Value)})
	}
	return args
}

func (known constants) typeOf(e syntax.Expr) *schema.Type {
	if fields := known.arguments(e); fields != nil {
		return fields
	}
	if literal, ok := e.(*syntax.Literal); ok {
		switch value := literal.Value.(type) {
		case string:
			return &schema.Type{Kind: schema.String}
		case int64:
			return &schema.Type{Kind: schema.Integer, Bits: big.NewInt(value).BitLen()}
		}
	}
	return &schema.Type{Kind: schema.Any}
}
