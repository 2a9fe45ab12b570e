package script

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
)

// method is a function that calls may name. Its first parameter is the context, and the rest are the call's arguments.
type method struct {
	function   *starlark.Function
	parameters []parameter
	rules      []contract.Rule
	// ruleSteps is the cost of searching the rules' lists.
	ruleSteps int
}

type parameter struct {
	name     string
	kind     string // as Value.Type gives it
	optional bool
}

// kinds maps the builtins that stand for types in a declaration to those types.
var kinds = map[starlark.Value]string{
	builtins["str"]: "string", builtins["int"]: "int", builtins["bool"]: "bool", builtins["list"]: "list", builtins["dict"]: "dict",
}

type declarations map[string]*method

// declare is the builtin method(function, takes, any_member, signed_by, called_by).
func (d declarations) declare(
	thread *starlark.Thread, b *starlark.Builtin, args starlark.Tuple, kwargs []starlark.Tuple,
) (starlark.Value, error) {
	if thread.CallFrame(thread.CallStackDepth()-1).Name != "<toplevel>" {
		return nil, errors.New("methods are declared at the top level of the file")
	}
	m := meterOf(thread)
	if err := m.charge(m.weighArguments(args, kwargs)); err != nil {
		return nil, err
	}
	var (
		function           *starlark.Function
		takes              = new(starlark.Dict)
		anyMember          bool
		signedBy, calledBy stringList
	)
	err := starlark.UnpackArgs(b.Name(), args, kwargs,
		"function", &function, "takes?", &takes, "any_member?", &anyMember, "signed_by?", &signedBy, "called_by?", &calledBy)
	if err != nil {
		return nil, err
	}
	name := function.Name()
	if err := request.CheckName("method", name); err != nil {
		return nil, err
	}
	if d[name] != nil {
		return nil, fmt.Errorf("%s is declared twice", name)
	}
	parameters, err := parametersOf(function, takes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	rules := []contract.Rule{contract.SignedBy(signedBy...), contract.CalledBy(calledBy...)}
	d[name] = &method{function, parameters, rules, len(signedBy) + len(calledBy)}
	if anyMember {
		d[name].rules = append(d[name].rules, contract.AnyMember)
	}
	return starlark.None, nil
}

func parametersOf(function *starlark.Function, takes *starlark.Dict) ([]parameter, error) {
	if function.NumParams() == 0 {
		return nil, errors.New("a method's first parameter is its context")
	}
	var parameters []parameter
	for i := 1; i < function.NumParams(); i++ {
		name, _ := function.Param(i)
		declared, _, _ := takes.Get(starlark.String(name)) // A string always has a hash.
		kind, _ := declared.(*starlark.Builtin)
		if kinds[kind] == "" {
			return nil, fmt.Errorf("takes must give the type of %q: str, int, bool, list or dict", name)
		}
		parameters = append(parameters, parameter{name, kinds[kind], function.ParamDefault(i) != nil})
	}
	if takes.Len() > len(parameters) {
		return nil, errors.New("takes names something that is not a parameter")
	}
	return parameters, nil
}

type stringList []string

// Unpack implements starlark.Unpacker.
func (s *stringList) Unpack(value starlark.Value) error {
	list, ok := value.(*starlark.List)
	if !ok {
		return fmt.Errorf("got %s, want list", value.Type())
	}
	for element := range list.Elements() {
		text, ok := starlark.AsString(element)
		if !ok {
			return fmt.Errorf("got a list with %s, want strings", element.Type())
		}
		*s = append(*s, text)
	}
	return nil
}

// Allows implements contract.Handler.
func (m *method) Allows(host contract.Host) bool {
	spend(host, m.ruleSteps)
	return m.on(nil).Allows(host)
}

// Run implements contract.Handler.
func (m *method) Run(host contract.Host, args []byte) []byte {
	thread, meter := newThread(limits.ScriptSteps)
	defer func() { spend(host, len(args)/decodedBytesPerStep+meter.spent()) }()
	return m.on(thread).Run(host, args)
}

// decodedBytesPerStep prices the decoding of arguments, which comes before the method's own budget applies.
const decodedBytesPerStep = 2

func spend(host contract.Host, steps int) {
	if meter, ok := host.(contract.Meter); ok {
		meter.Spend(steps)
	}
}

// on returns the method as a Go function that runs on a thread.
func (m *method) on(thread *starlark.Thread) contract.Handler {
	return contract.Func(func(ctx contract.Context, args map[string]any) (any, error) { return m.run(thread, ctx, args) }, m.rules...)
}

func (m *method) run(thread *starlark.Thread, ctx contract.Context, args map[string]any) (any, error) {
	meter := meterOf(thread)
	kwargs, err := m.bind(meter, args)
	if err != nil {
		ctx.Reject(contract.Invalid, "arguments: %v", err)
	}
	result, err := starlark.Call(thread, m.function, starlark.Tuple{newContext(ctx)}, kwargs)
	if err != nil {
		return nil, located(err)
	}
	if result == starlark.None {
		return struct{}{}, nil
	}
	data, err := meter.toJSON(result)
	if err != nil {
		return nil, fmt.Errorf("%v: the result: %w", m.function.Position(), err)
	}
	return data, nil
}

// bind checks a call's arguments as strictly as a Go method's.
func (m *method) bind(meter *meter, args map[string]any) ([]starlark.Tuple, error) {
	if args == nil {
		return nil, errors.New("must be an object")
	}
	kwargs := make([]starlark.Tuple, 0, len(m.parameters))
	for _, p := range m.parameters {
		data, given := args[p.name]
		if !given && p.optional {
			continue
		} else if !given {
			return nil, fmt.Errorf("%q is missing", p.name)
		}
		value, err := meter.fromJSON(data)
		if err != nil {
			return nil, fmt.Errorf("%q: %w", p.name, err)
		}
		if value.Type() != p.kind {
			return nil, fmt.Errorf("%q: must be of type %s", p.name, p.kind)
		}
		kwargs = append(kwargs, starlark.Tuple{starlark.String(p.name), value})
		delete(args, p.name)
	}
	if len(args) > 0 {
		return nil, fmt.Errorf("%.64q is not a known field", slices.Min(slices.Collect(maps.Keys(args))))
	}
	return kwargs, nil
}
