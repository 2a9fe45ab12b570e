package script

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/contract/internal/verbatim"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
)

// method is a function that calls may name. Its first parameter is the context, and the rest are the call's arguments.
type method struct {
	dialect
	function   callable
	parameters []parameter
	// rules is good only for Allows.
	rules contract.Handler
	// named are the members and the contracts in the rules' lists. Searching those costs a step for each.
	named []string
	// format1 returns the same method on the library's interpreter.
	format1 func() *method
}

type parameter struct {
	name      string
	kind      string         // as Value.Type gives it
	byDefault starlark.Value // nil if the argument is required
}

// kinds maps the builtins that stand for types in a declaration to those types.
var kinds = map[starlark.Value]string{
	functions["str"].value: "string", functions["int"].value: "int", functions["bool"].value: "bool",
	functions["list"].value: "list", functions["dict"].value: "dict",
}

type declarations map[string]*method

// declare is the builtin method(function, takes, any_member, signed_by, called_by).
func declare(call *invocation) (starlark.Value, error) {
	d := call.declared
	if d == nil {
		return nil, fault.New(reason.ScriptLateMethod)
	}
	if err := call.charge(call.weighArguments(call.args, call.kwargs)); err != nil {
		return nil, err
	}
	var (
		function           functionArgument
		takes              = new(starlark.Dict)
		anyMember          bool
		signedBy, calledBy stringList
	)
	err := call.unpack(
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
	parameters, err := parametersOf(function.callable, takes)
	if err != nil {
		return nil, fault.At(name, err)
	}
	rules := []contract.Rule{contract.SignedBy(signedBy...), contract.CalledBy(calledBy...)}
	if anyMember {
		rules = append(rules, contract.AnyMember)
	}
	d[name] = &method{
		dialect: call.dialect, function: function.callable, parameters: parameters,
		rules: contract.Func[struct{}, struct{}](nil, rules...), named: slices.Concat(signedBy, calledBy),
	}
	return starlark.None, nil
}

func parametersOf(function callable, takes *starlark.Dict) ([]parameter, error) {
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
		parameters = append(parameters, parameter{name, kinds[kind], function.ParamDefault(i)})
	}
	if takes.Len() > len(parameters) {
		return nil, fault.New(reason.ScriptStrayType)
	}
	return parameters, nil
}

type functionArgument struct{ callable }

// Unpack implements starlark.Unpacker.
func (f *functionArgument) Unpack(value starlark.Value) error {
	f.callable, _ = value.(callable)
	if f.callable == nil {
		return fmt.Errorf("got %s, want function", value.Type())
	}
	return nil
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
	spend(host, len(m.named))
	return m.rules.Allows(host)
}

// Run implements contract.Handler.
func (m *method) Run(host contract.Host, args []byte) []byte {
	run := borrowMachine(limits.ScriptSteps, m.dialect)
	defer func() {
		spend(host, len(args)/decodedBytesPerStep+run.spent())
		run.release()
	}()
	run.method, run.context = m, context{handle: contextType, host: host}
	if fault.Format1(host) {
		run.method = m.format1()
	}
	return run.handler.Run(host, args)
}

// decodedBytesPerStep prices the decoding of arguments, which comes before the method's own budget applies.
const decodedBytesPerStep = 2

func spend(host contract.Host, steps int) {
	if meter, ok := host.(contract.Meter); ok {
		meter.Spend(steps)
	}
}

// runMethod is the machine's method as a Go function.
func (m *machine) runMethod(ctx contract.Context, args verbatim.Object) (verbatim.JSON, error) {
	m.context.Context = ctx
	if err := m.pushArguments(args); err != nil {
		fault.At("arguments", err).Reject(m.context.host, contract.Invalid)
	}
	result, err := m.run(m.method.function, m.stack)
	if m.failure == errForwarded {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if result == starlark.None {
		return verbatim.JSON("{}"), nil
	}
	text, err := m.toJSON(result)
	if err != nil {
		return nil, fault.At(m.method.function.Position().String(), fault.At("the result", err))
	}
	return text, nil
}

// pushArguments checks a call's arguments as strictly as a Go method's.
func (m *machine) pushArguments(args verbatim.Object) error {
	object, _ := args.(map[string]any)
	var members []verbatim.Member
	if flat, isFlat := args.(*verbatim.Flat); isFlat {
		members = flat.Members
	} else if object == nil {
		return fault.New(reason.JSONNotObject)
	}
	m.stack = append(m.stack, &m.context)
	unknown := len(object) + len(members)
	for _, p := range m.method.parameters {
		var value starlark.Value
		var err error
		if i := slices.IndexFunc(members, func(given verbatim.Member) bool { return given.Name == p.name }); i >= 0 {
			value, err = m.fromMember(&members[i])
		} else if data, given := object[p.name]; given {
			value, err = m.fromJSON(data)
		} else if p.byDefault != nil {
			m.stack = append(m.stack, p.byDefault)
			continue
		} else {
			return fault.New(reason.JSONMissingField, fault.Quote(p.name))
		}
		if err != nil {
			return fault.At(fault.Quote(p.name), err)
		}
		if value.Type() != p.kind {
			return fault.At(fault.Quote(p.name), fault.New(reason.ScriptArgumentType, p.kind))
		}
		m.stack = append(m.stack, value)
		unknown--
	}
	if unknown == 0 {
		return nil
	}
	if object == nil {
		object = map[string]any{}
	}
	for _, given := range members {
		object[given.Name] = nil
	}
	for _, p := range m.method.parameters {
		delete(object, p.name)
	}
	return fault.New(reason.JSONUnknownField, fault.Quote(slices.Min(slices.Collect(maps.Keys(object)))))
}
