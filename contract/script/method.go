package script

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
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
		return nil, fault.New(reason.ScriptLateMethod)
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
	if !request.ValidName(name) {
		return nil, fault.New(reason.ScriptMethodName, strconv.Quote(name), limits.NameBytes)
	}
	if d[name] != nil {
		return nil, fault.New(reason.ScriptMethodTwice, name)
	}
	parameters, err := parametersOf(function, takes)
	if err != nil {
		return nil, fault.At(name, err)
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
		return nil, fault.New(reason.ScriptNoContext)
	}
	var parameters []parameter
	for i := 1; i < function.NumParams(); i++ {
		name, _ := function.Param(i)
		declared, _, _ := takes.Get(starlark.String(name)) // A string always has a hash.
		kind, _ := declared.(*starlark.Builtin)
		if kinds[kind] == "" {
			return nil, fault.New(reason.ScriptUntyped, fault.Quote(name))
		}
		parameters = append(parameters, parameter{name, kinds[kind], function.ParamDefault(i) != nil})
	}
	if takes.Len() > len(parameters) {
		return nil, fault.New(reason.ScriptStrayType)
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
	return m.on(host, nil).Allows(host)
}

// Run implements contract.Handler.
func (m *method) Run(host contract.Host, args []byte) []byte {
	thread, meter := newThread(limits.ScriptSteps)
	defer func() { spend(host, len(args)/decodedBytesPerStep+meter.spent()) }()
	return m.on(host, thread).Run(host, args)
}

// decodedBytesPerStep prices the decoding of arguments, which comes before the method's own budget applies.
const decodedBytesPerStep = 2

func spend(host contract.Host, steps int) {
	if meter, ok := host.(contract.Meter); ok {
		meter.Spend(steps)
	}
}

// on returns the method as a Go function that runs on a thread.
func (m *method) on(host contract.Host, thread *starlark.Thread) contract.Handler {
	return contract.Func(func(ctx contract.Context, args map[string]any) (any, error) {
		return m.run(thread, &context{contextType, ctx, host}, args)
	}, m.rules...)
}

func (m *method) run(thread *starlark.Thread, ctx *context, args map[string]any) (any, error) {
	meter := meterOf(thread)
	kwargs, err := m.bind(meter, args)
	if err != nil {
		fault.At("arguments", err).Reject(ctx.host, contract.Invalid)
	}
	result, err := starlark.Call(thread, m.function, starlark.Tuple{ctx}, kwargs)
	if err != nil {
		return nil, located(m.function.Position().String(), err)
	}
	if result == starlark.None {
		return struct{}{}, nil
	}
	data, err := meter.toJSON(result)
	if err != nil {
		return nil, fault.At(m.function.Position().String(), fault.At("the result", err))
	}
	return data, nil
}

// bind checks a call's arguments as strictly as a Go method's.
func (m *method) bind(meter *meter, args map[string]any) ([]starlark.Tuple, error) {
	if args == nil {
		return nil, fault.New(reason.JSONNotObject)
	}
	kwargs := make([]starlark.Tuple, 0, len(m.parameters))
	for _, p := range m.parameters {
		data, given := args[p.name]
		if !given && p.optional {
			continue
		} else if !given {
			return nil, fault.New(reason.JSONMissingField, fault.Quote(p.name))
		}
		value, err := meter.fromJSON(data)
		if err != nil {
			return nil, fault.At(fault.Quote(p.name), err)
		}
		if value.Type() != p.kind {
			return nil, fault.At(fault.Quote(p.name), fault.New(reason.ScriptArgumentType, p.kind))
		}
		kwargs = append(kwargs, starlark.Tuple{starlark.String(p.name), value})
		delete(args, p.name)
	}
	if len(args) > 0 {
		return nil, fault.New(reason.JSONUnknownField, fault.Quote(slices.Min(slices.Collect(maps.Keys(args)))))
	}
	return kwargs, nil
}
