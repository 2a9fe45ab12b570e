package script

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// invocation is a call of a builtin function, or of a method of a builtin type.
type invocation struct {
	*machine
	name     string
	receiver starlark.Value
	args     starlark.Tuple
	kwargs   []starlark.Tuple
}

// price returns the most steps that an invocation can take, or refuses it.
type price func(*invocation) (int, error)

// The library's functions and methods that a contract may use. Those left out make floats, sets or lazy values, reach
// methods by name, or are of no use in a contract.
var (
	functionPrices = map[string]price{
		"abs": constant, "bool": constant, "chr": constant, "len": constant, "type": constant,
		"all": linear, "any": linear, "enumerate": linear, "list": linear, "ord": linear,
		"repr": linear, "reversed": linear, "str": linear, "tuple": linear, "zip": linear,
		"int": parsing, "max": ordering, "min": ordering, "sorted": ordering, "dict": filling,
		"fail": separating, "range": ranging,
	}
	methodPrices = map[string]map[string]price{
		"list": {
			"append": constant, "extend": linear, "clear": listing, "insert": listing, "pop": listing,
			"index": searching, "remove": searching,
		},
		"dict": {
			"get": keyed, "pop": keyed, "setdefault": keyed, "update": filling,
			"clear": listing, "items": listing, "keys": listing, "values": listing,
		},
		"string": {
			"count": searching, "endswith": searching, "find": searching, "index": searching, "isalnum": searching,
			"isalpha": searching, "isdigit": searching, "join": searching, "lower": searching, "lstrip": searching,
			"partition": searching, "removeprefix": searching, "removesuffix": searching, "rfind": searching,
			"rpartition": searching, "rstrip": searching, "startswith": searching, "strip": searching, "upper": searching,
			"format": expanding, "replace": expanding, "rsplit": splitting, "split": expanding, "splitlines": expanding,
		},
	}
)

// functions are the builtins that have no receiver.
var functions = func() map[string]*native {
	all := map[string]*native{}
	for name, price := range functionPrices {
		all[name] = priced(name, price)
	}
	all["$dict"] = all["dict"]
	for name, convert := range conversions {
		all[name] = converting(name, convert)
	}
	for name, run := range reckoning {
		all[name] = newNative(name, run)
	}
	return all
}()

// predeclared is every name that a file begins with.
var predeclared = func() starlark.StringDict {
	all := interpreterHooks()
	all["None"], all["True"], all["False"] = starlark.None, starlark.True, starlark.False
	all["method"] = newNative("method", declare).value
	for name, function := range functions {
		all[name] = function.value
	}
	return all
}()

// methods is by type and name.
var methods = func() map[string]map[string]*native {
	all := map[string]map[string]*native{contextType: contextMethods(), pendingType: {"wait": newNative("wait", wait)}}
	for kind, prices := range methodPrices {
		all[kind] = map[string]*native{}
		for name, price := range prices {
			all[kind][name] = priced(name, price)
		}
	}
	return all
}()

// native is a builtin function or method.
type native struct {
	run func(*invocation) (starlark.Value, error)
	// value stands for it where the source does anything but call it by name.
	value *starlark.Builtin
}

func newNative(name string, run func(*invocation) (starlark.Value, error)) *native {
	n := &native{run: run}
	n.value = starlark.NewBuiltin(name,
		func(thread *starlark.Thread, b *starlark.Builtin, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
			return machineOf(thread).callNative(n, b.Receiver(), args, kwargs)
		})
	return n
}

func (m *machine) callNative(
	n *native, receiver starlark.Value, args starlark.Tuple, kwargs []starlark.Tuple,
) (starlark.Value, error) {
	if m.nativeDepth == len(m.invocations) {
		m.invocations = append(m.invocations, &invocation{machine: m})
	}
	call := m.invocations[m.nativeDepth]
	call.name, call.receiver, call.args, call.kwargs = n.value.Name(), receiver, args, kwargs
	m.nativeDepth++
	result, err := n.run(call)
	m.nativeDepth--
	return result, err
}

// priced returns the library's function or method of that name, behind a charge.
func priced(name string, price price) *native {
	function := starlark.Universe[name]
	return newNative(name, func(call *invocation) (starlark.Value, error) {
		steps, err := price(call)
		if err == nil {
			err = call.charge(steps)
		}
		if err != nil {
			return nil, err
		}
		original := function
		if call.receiver != nil {
			original, _ = call.receiver.(starlark.HasAttrs).Attr(name) // Builtin types return no error.
		}
		result, err := original.(*starlark.Builtin).CallInternal(call.thread, call.args, call.kwargs)
		if err != nil {
			return nil, err
		}
		if dict, ok := call.receiver.(*starlark.Dict); ok && name == "clear" {
			*dict = starlark.Dict{} // The library keeps the table, and would wipe all of it again at each later clear.
		}
		return result, checkInt(result)
	})
}

// conversions are the dialect's own functions, each from one string to another.
var conversions = map[string]func(string) string{
	"key_part": contract.KeyPart,
	"sha256": func(text string) string {
		digest := sha256.Sum256([]byte(text))
		return hex.EncodeToString(digest[:])
	},
}

// A conversion costs conversionSteps, and one step for each convertedBytesPerStep bytes that it is given.
const (
	conversionSteps       = 8
	convertedBytesPerStep = 4
)

func converting(name string, convert func(string) string) *native {
	return newNative(name, func(call *invocation) (starlark.Value, error) {
		var text string
		if err := starlark.UnpackPositionalArgs(name, call.args, call.kwargs, 1, &text); err != nil {
			return nil, err
		}
		if err := call.charge(conversionSteps + len(text)/convertedBytesPerStep); err != nil {
			return nil, err
		}
		return starlark.String(convert(text)), nil
	})
}

func constant(*invocation) (int, error) { return 1, nil }

func linear(call *invocation) (int, error) {
	return 2 * call.weighArguments(call.args, call.kwargs), nil
}

func listing(call *invocation) (int, error) { return 1 + 2*starlark.Len(call.receiver), nil }

// searching allows for every part of the receiver to meet all the arguments.
func searching(call *invocation) (int, error) {
	return call.weigh(call.receiver) * call.weighArguments(call.args, call.kwargs), nil
}

// expanding allows for every byte of a string to become a copy of all the arguments.
func expanding(call *invocation) (int, error) {
	return (1 + starlark.Len(call.receiver)) * call.weighArguments(call.args, call.kwargs), nil
}

// splitting is rsplit, which makes room for as many parts as it is allowed to find.
func splitting(call *invocation) (int, error) {
	if len(call.args) == 2 {
		var most int
		if length := starlark.Len(call.receiver); starlark.AsInt(call.args[1], &most) == nil && most > length {
			call.args = starlark.Tuple{call.args[0], starlark.MakeInt(length)}
		}
	}
	return expanding(call)
}

// separating allows for a keyword's value to be copied between every two arguments.
func separating(call *invocation) (int, error) {
	return 2*call.weigh(call.args) + len(call.args)*call.weighArguments(nil, call.kwargs), nil
}

// rangeBits keeps the library's arithmetic on a range from overflowing, which would make it silently empty.
const rangeBits = 62

func ranging(call *invocation) (int, error) {
	for _, arg := range call.args {
		if n, ok := arg.(starlark.Int); ok && n.BigInt().BitLen() > rangeBits {
			return 0, fault.New(reason.ScriptRangeBits, rangeBits)
		}
	}
	return 1, nil
}

func parsing(call *invocation) (int, error) {
	for _, arg := range slices.Concat(append([]starlark.Tuple{call.args}, call.kwargs...)...) {
		if text, ok := arg.(starlark.String); ok && len(text) > intDigits {
			return 0, errLargeInt
		}
	}
	return linear(call)
}

func keyed(call *invocation) (int, error) {
	if len(call.args) == 0 {
		return 1, nil
	}
	return call.weigh(call.args[0]) + lookUpSteps(call.receiver.(*starlark.Dict)), checkKey(call.args[0])
}

// filling is dict and update, which take a dict or pairs, and keywords.
func filling(call *invocation) (int, error) {
	steps, entries := call.weighArguments(call.args, call.kwargs), len(call.kwargs)
	if len(call.args) > 0 && steps <= call.left {
		entries += max(starlark.Len(call.args[0]), 0)
		if pairs, ok := call.args[0].(starlark.Indexable); ok {
			for i := range pairs.Len() {
				pair, ok := pairs.Index(i).(starlark.Indexable)
				if !ok || pair.Len() != 2 {
					return 0, fault.New(reason.ScriptPairs)
				}
				if err := checkKey(pair.Index(0)); err != nil {
					return 0, err
				}
			}
		}
	}
	if dict, ok := call.receiver.(*starlark.Dict); ok {
		steps += entries * lookUpSteps(dict)
	}
	return steps + fillSteps(entries), nil
}

// comparisons is about how often sorting looks at one element.
const comparisons = 16

// ordering is sorted, min and max. What a key function returns is compared later, so it must not be able to grow.
func ordering(call *invocation) (int, error) {
	if call.name == "sorted" && len(call.args) > 1 {
		return 0, fault.New(reason.ScriptSortedNames)
	}
	for _, pair := range call.kwargs {
		if function := pair[1]; pair[0] == starlark.String("key") {
			pair[1] = newNative("key", func(call *invocation) (starlark.Value, error) { return sortKey(call, function) }).value
		}
	}
	return comparisons * call.weighArguments(call.args, call.kwargs), nil
}

func sortKey(call *invocation, function starlark.Value) (starlark.Value, error) {
	key, err := starlark.Call(call.thread, function, call.args, nil)
	if err != nil {
		return nil, err
	}
	parts, ok := key.(starlark.Tuple)
	if !ok {
		parts = starlark.Tuple{key}
	}
	if slices.ContainsFunc(parts, func(part starlark.Value) bool { return checkKey(part) != nil }) {
		return nil, fault.New(reason.ScriptSortKey)
	}
	return key, call.charge(comparisons * call.weigh(key))
}
