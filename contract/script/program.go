// Package script runs contracts that are written in Starlark. A ledger's governance deploys their source, so they need
// no validator release. docs/starlark.md describes the dialect.
package script

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
)

// readRule is the function with which a contract says who may read its keys.
const readRule = "may_read"

// Compile checks a contract's source and runs its top level. Errors name the line, in a file called name.star.
func Compile(name, source string) (_ contract.Program, err error) {
	path := name + ".star"
	defer func() { // A ledger survives a panic in a method, but calls this unprotected.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s: the interpreter panicked: %v", path, cause)
		}
	}()
	if len(source) > limits.SourceBytes {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, limits.SourceBytes)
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
		return nil, located(err)
	}
	if len(declared) == 0 {
		return nil, fmt.Errorf("%s declares no method", path)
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
		return nil, fmt.Errorf("%s: the global values: %w", path, err)
	}
	reachable.Freeze()

	if rule, defined := globals[readRule]; defined {
		if function, ok := rule.(*starlark.Function); !ok || function.NumParams() != 2 {
			return nil, fmt.Errorf("%s: %s must be a function of a member and a key", path, readRule)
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
		return nil, fmt.Errorf("%s:%d: the source has a NUL byte", path, 1+strings.Count(before, "\n"))
	}
	file, err := (&syntax.FileOptions{}).Parse(path, source, 0)
	if err != nil {
		return nil, err
	}
	if err := guard(file); err != nil {
		return nil, err
	}
	program, err := starlark.FileProgram(file, predeclared.Has)
	if err != nil {
		return nil, err
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		if name, ok := node.(*syntax.Ident); ok && err == nil {
			if binding, _ := name.Binding.(*resolve.Binding); binding != nil && binding.Scope == resolve.Universal {
				err = syntax.Error{Pos: name.NamePos, Msg: name.Name + " is not available in a contract"}
			}
		}
		return err == nil
	})
	return program, err
}

// located prefixes an error with the innermost place in the contract's source.
func located(err error) error {
	if failure, ok := errors.AsType[*starlark.EvalError](err); ok {
		for _, frame := range slices.Backward(failure.CallStack) {
			if frame.Pos.Line > 0 {
				return fmt.Errorf("%v: %s", frame.Pos, failure.Msg)
			}
		}
	}
	return err
}
