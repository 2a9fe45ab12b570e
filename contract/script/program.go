// Package script runs contracts that are written in Starlark. A ledger's governance deploys their source, so they need
// no validator release. docs/contracts.md describes the dialect.
package script

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
)

// Compile checks a contract's source and runs its top level. Errors name the line, in a file called name.star.
// Their text is for the developer. A ledger certifies only what their method Because returns.
func Compile(name, source string) (contract.Program, error) { return dialect{}.build(name, source) }

func (rules dialect) build(name, source string) (_ contract.Program, err error) {
	path := name + ".star"
	defer func() { // A ledger survives a panic in a method, but calls this unprotected.
		if cause := recover(); cause != nil {
			err = fault.Worded(fmt.Sprintf("%s: the interpreter panicked: %v", path, cause), reason.ScriptPanicked, path)
		}
	}()
	if len(source) > limits.SourceBytes {
		return nil, fault.New(reason.ScriptTooLarge, path, limits.SourceBytes)
	}
	source = strings.TrimPrefix(source, "\ufeff")
	file, _, err := rules.compile(path, source)
	if err != nil {
		return nil, err
	}
	// The top level has no effects, so it can run again for format 1.
	format1 := sync.OnceValues(func() (*program, error) {
		_, bytecode, _ := rules.compile(path, source) // It has compiled once.
		return rules.load(path, func(m *machine) (starlark.StringDict, error) { return interpreted(m, bytecode) })
	})
	p, err := rules.load(path, func(m *machine) (starlark.StringDict, error) { return translated(m, file) })
	if err != nil {
		_, worded := format1() // No host says which format asks, and format 1 certified the words of a refusal.
		return nil, cmp.Or(worded, err)
	}
	for name, m := range p.methods {
		m.format1 = func() *method {
			old, _ := format1() // Both ways of running a file accept the same ones.
			return old.methods[name]
		}
	}
	return p, nil
}

// load runs a file's top level, and gathers what it declares.
func (rules dialect) load(path string, topLevel func(*machine) (starlark.StringDict, error)) (*program, error) {
	m, declared := newMachine(limits.ScriptSteps), declarations{}
	m.declared, m.dictsUsed = declared, reusedDicts // A global dict should not keep the machine alive.
	m.dialect = rules
	globals, err := topLevel(m)
	if err != nil {
		return nil, err
	}
	if len(declared) == 0 {
		return nil, fault.New(reason.ScriptNoMethod, path)
	}

	// Nothing may outlive a run, so all that a method can reach is frozen. That walks it, and so must be paid for.
	var reachable starlark.Tuple
	for _, name := range globals.Keys() {
		reachable = append(reachable, globals[name])
	}
	program := &program{dialect: rules, methods: declared}
	for _, name := range slices.Sorted(maps.Keys(declared)) {
		reachable = append(reachable, declared[name].function)
	}
	if err := m.charge(m.weigh(reachable)); err != nil {
		return nil, fault.At(path, fault.At("the global values", err))
	}
	reachable.Freeze()

	if err := program.takeRules(globals); err != nil {
		return nil, fault.At(path, err)
	}
	return program, nil
}

type program struct {
	dialect
	methods                 declarations
	readRule, statementRule callable
}

// Method implements contract.Program.
func (p *program) Method(name string) contract.Handler {
	if m := p.methods[name]; m != nil {
		return m
	}
	return nil
}

// compile returns a source guarded and resolved, and as code for the library's interpreter.
func (rules dialect) compile(path, source string) (*syntax.File, *starlark.Program, error) {
	if before, _, found := strings.Cut(source, "\x00"); found { // The parser would silently ignore the rest.
		return nil, nil, fault.At(fmt.Sprintf("%s:%d", path, 1+strings.Count(before, "\n")), fault.New(reason.ScriptNUL))
	}
	file, err := (&syntax.FileOptions{}).Parse(path, source, 0)
	if err != nil {
		return nil, nil, uncompilable(path, err)
	}
	if err := guard(file, rules); err != nil {
		return nil, nil, err
	}
	program, err := starlark.FileProgram(file, rules.predeclares)
	if err != nil {
		return nil, nil, uncompilable(path, err)
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		if name, ok := node.(*syntax.Ident); ok && err == nil {
			if binding, _ := name.Binding.(*resolve.Binding); binding != nil && binding.Scope == resolve.Universal {
				err = fault.At(name.NamePos.String(), fault.New(reason.ScriptName, name.Name))
			}
		}
		return err == nil
	})
	return file, program, err
}
