// Package script runs contracts that are written in Starlark. A ledger's governance deploys their source, so they need
// no validator release. docs/starlark.md describes the dialect.
package script

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
)

// readRule is the function with which a contract says who may read its keys.
const readRule = "may_read"

// Compile checks a contract's source and runs its top level. Errors name the line, in a file called name.star.
// Their text is for the developer. A ledger certifies only what their method Because returns.
func Compile(name, source string) (_ contract.Program, err error) {
	path := name + ".star"
	defer func() { // A ledger survives a panic in a method, but calls this unprotected.
		if cause := recover(); cause != nil {
			err = fault.Worded(fmt.Sprintf("%s: the interpreter panicked: %v", path, cause), reason.ScriptPanicked, path)
		}
	}()
	if len(source) > limits.SourceBytes {
		return nil, fault.New(reason.ScriptTooLarge, path, limits.SourceBytes)
	}
	declared := declarations{}
	predeclared := maps.Clone(builtins)
	predeclared["method"] = starlark.NewBuiltin("method", declared.declare)
	compiled, err := compile(path, strings.TrimPrefix(source, "\ufeff"), predeclared)
	if err != nil {
		return nil, err
	}
	thread, m := newThread(limits.ScriptSteps)
	globals, err := compiled.Init(thread, predeclared)
	if err != nil {
		return nil, located(path, err)
	}
	if len(declared) == 0 {
		return nil, fault.New(reason.ScriptNoMethod, path)
	}

	// Nothing may outlive a run, so all that a method can reach is frozen. That walks it, and so must be paid for.
	var reachable starlark.Tuple
	for _, name := range globals.Keys() {
		reachable = append(reachable, globals[name])
	}
	program := &program{methods: declared}
	for _, name := range slices.Sorted(maps.Keys(declared)) {
		reachable = append(reachable, declared[name].function)
	}
	if err := m.charge(m.weigh(reachable)); err != nil {
		return nil, fault.At(path, fault.At("the global values", err))
	}
	reachable.Freeze()

	if rule, defined := globals[readRule]; defined {
		if function, ok := rule.(*starlark.Function); !ok || function.NumParams() != 2 {
			return nil, fault.At(path, fault.New(reason.ScriptReadRule))
		}
		program.readRule = rule
	}
	return program, nil
}

type program struct {
	methods  declarations
	readRule starlark.Value
}

// Method implements contract.Program.
func (p *program) Method(name string) contract.Handler {
	if m := p.methods[name]; m != nil {
		return m
	}
	return nil
}

// MayRead implements contract.Program.
func (p *program) MayRead(member, key string) bool {
	allowed, _ := p.MayReadMetered(member, key)
	return allowed
}

// MayReadMetered implements contract.MeteredReader.
func (p *program) MayReadMetered(member, key string) (allowed bool, steps int) {
	if p.readRule == nil {
		return false, 0
	}
	thread, m := newThread(limits.ScriptReadSteps)
	verdict, err := starlark.Call(thread, p.readRule, starlark.Tuple{starlark.String(member), starlark.String(key)}, nil)
	return err == nil && verdict == starlark.True, m.spent()
}

func compile(path, source string, predeclared starlark.StringDict) (*starlark.Program, error) {
	if before, _, found := strings.Cut(source, "\x00"); found { // The parser would silently ignore the rest.
		return nil, fault.At(fmt.Sprintf("%s:%d", path, 1+strings.Count(before, "\n")), fault.New(reason.ScriptNUL))
	}
	file, err := (&syntax.FileOptions{}).Parse(path, source, 0)
	if err != nil {
		return nil, uncompilable(path, err)
	}
	if err := guard(file); err != nil {
		return nil, err
	}
	program, err := starlark.FileProgram(file, predeclared.Has)
	if err != nil {
		return nil, uncompilable(path, err)
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		if name, ok := node.(*syntax.Ident); ok && err == nil {
			if binding, _ := name.Binding.(*resolve.Binding); binding != nil && binding.Scope == resolve.Universal {
				err = fault.At(name.NamePos.String(), fault.New(reason.ScriptName, name.Name))
			}
		}
		return err == nil
	})
	return program, err
}
