package script

import (
	"sync"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/internal/fault"
)

// machine is the state of one run. No value outlives a method's run, since all that it can reach is frozen, so the next
// run takes over the machine and its memory. Nothing that a run can observe depends on what the machine ran before.
type machine struct {
	meter
	// thread is what the library's functions run on.
	thread *starlark.Thread

	// stack holds the variables of the functions that are running, and the arguments of calls.
	stack   []starlark.Value
	callers []*code
	// The first nativeDepth of the invocations are running. A sort and its key count towards the depth of calls.
	invocations []*invocation
	nativeDepth int
	// locals and captured belong to the innermost function, and result carries a value out of a return or an iterator.
	locals   []starlark.Value
	captured []*cell
	result   starlark.Value
	failure  *fault.Fault

	// declared is set only while the top level runs.
	declared declarations
	method   *method
	context  context
	handler  contract.Handler

	dicts     [reusedDicts]starlark.Dict
	dictsUsed int
}

const (
	machineKey = "machine"
	// reusedDicts is more than most runs make. A dict is large, and would be most of what a run allocates.
	reusedDicts = 16
	// reusedStack is the largest stack that a machine keeps for its next run.
	reusedStack = 1024
)

func newMachine(budget int) *machine {
	m := &machine{thread: new(starlark.Thread)}
	m.thread.SetLocal(machineKey, m)
	m.collect = m.addMember
	m.budget, m.left = budget, budget
	return m
}

func machineOf(thread *starlark.Thread) *machine { return thread.Local(machineKey).(*machine) }

var idleMachines sync.Pool

// borrowMachine returns a machine whose values may be used only until it is released.
func borrowMachine(budget int, rules dialect) *machine {
	m, ok := idleMachines.Get().(*machine)
	if !ok {
		m = newMachine(budget)
		m.handler = contract.Func(m.runMethod)
	}
	m.meter = meter{dialect: rules, budget: budget, left: budget, members: m.members[:0], collect: m.collect}
	return m
}

func (m *machine) release() {
	if cap(m.stack) > reusedStack || cap(m.members) > reusedStack {
		return
	}
	clear(m.dicts[:m.dictsUsed])
	m.stack, m.callers, m.nativeDepth, m.dictsUsed = m.stack[:0], m.callers[:0], 0, 0
	m.failure, m.context = nil, context{}
	idleMachines.Put(m)
}

func (m *machine) newDict() *starlark.Dict {
	if m.dictsUsed == reusedDicts {
		return new(starlark.Dict)
	}
	m.dictsUsed++
	return &m.dicts[m.dictsUsed-1]
}

// fail ends the run. Starlark cannot catch an error, so it unwinds to run, as a host's wait unwinds to the ledger.
func (m *machine) fail(at syntax.Position, err error) {
	m.failure = fault.At(at.String(), classified(err))
	panic(m.failure)
}

// run calls a function from outside, and places any error in the source.
func (m *machine) run(f callable, args starlark.Tuple) (result starlark.Value, err error) {
	defer func() {
		if m.failure != nil {
			_, err = recover(), m.failure
		}
	}()
	if own, ok := f.(*function); ok {
		return m.callFunction(own, args, nil), nil
	}
	if result, err = starlark.Call(m.thread, f, args, nil); err != nil {
		return nil, located(f.Position().String(), err)
	}
	return result, nil
}
