package script

import (
	"go.starlark.net/starlark"
)

// interpreted runs a file's top level on the library's interpreter, and so makes functions that run on it too. Format 1
// certified that interpreter's own words and positions, so its last blocks are replayed this way.
func interpreted(m *machine, program *starlark.Program) (starlark.StringDict, error) {
	globals, err := program.Init(m.thread, predeclared)
	if err != nil {
		return nil, located(program.Filename(), err)
	}
	return globals, nil
}

// interpreterHooks are the guard's hooks as values that the interpreter can call.
func interpreterHooks() starlark.StringDict {
	all := starlark.StringDict{}
	add := func(name string, apply hook) {
		all[name] = newNative(name, func(call *invocation) (starlark.Value, error) {
			return apply(call.machine, call.args[0], call.args[len(call.args)-1])
		}).value
	}
	for name, apply := range hooks {
		add(name, apply)
	}
	add("$step", func(m *machine, toll, _ starlark.Value) (starlark.Value, error) {
		steps, _ := toll.(starlark.Int).Int64()
		return starlark.None, m.step(m.thread.CallStackDepth()-1, int(steps))
	})
	add("$attribute", func(m *machine, x, name starlark.Value) (starlark.Value, error) {
		return attributeNamed(string(name.(starlark.String))).of(m, x)
	})
	return all
}
