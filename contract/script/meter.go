package script

import (
	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
)

// A step stands for a small, fixed amount of time and memory, so one budget bounds both.
const (
	bytesPerStep = 16
	dictSteps    = 16 // even an empty dict is about 500 bytes
	// Keys can be chosen to collide, so a look-up is charged as a search of the whole dict.
	entriesPerStep = 8
	// largeIntSteps is the surcharge for printing or comparing an int of over 64 bits.
	largeIntSteps = 4
)

var errNesting = fault.New(reason.ScriptNesting, limits.ScriptNesting)

// meter is the budget of one run. It counts nothing of the interpreter's own, whose steps change between releases.
type meter struct {
	dialect
	budget, left int
	tooDeep      bool
	// weighed counts the values that weigh has visited. A run can fail after weighing and before the charge.
	weighed int
	// surcharge is for work that takes more than its steps say. The block pays for it, but it does not count against the
	// run's budget, so pricing such work better never makes a method fail.
	surcharge int

	// members holds the entries of the dicts that are being walked. collect is addMember, bound once.
	members []member
	collect func(key, value starlark.Value) bool
}

type member struct{ key, value starlark.Value }

func (m *meter) addMember(key, value starlark.Value) bool {
	m.members = append(m.members, member{key, value})
	return true
}

// membersOf lists a dict's entries without allocating. The caller passes them to drop when it has done with them.
func (m *meter) membersOf(dict *starlark.Dict) []member {
	base := len(m.members)
	dict.Entries()(m.collect)
	return m.members[base:]
}

func (m *meter) drop(members []member) { m.members = m.members[:len(m.members)-len(members)] }

func (m *meter) charge(steps int) error {
	if m.tooDeep {
		return errNesting
	}
	m.left -= steps
	if m.left < 0 {
		return m.exhausted()
	}
	return nil
}

func (m *meter) exhausted() error { return fault.New(reason.ScriptSteps, m.budget) }

// spent is the work that the run has done. A charge that was refused counts only up to the budget.
func (m *meter) spent() int {
	steps := min(max(m.budget-m.left, m.weighed), m.budget)
	if m.format2 {
		return steps
	}
	return steps + m.surcharge
}

// weigh returns the steps that it takes to compare, print or copy a value, counting shared parts each time they appear.
// It stops once that is more than is left, so the caller must charge at least the result.
func (m *meter) weigh(value starlark.Value) int { return m.add(0, value, 0) }

func (m *meter) weighArguments(args starlark.Tuple, kwargs []starlark.Tuple) int {
	total := m.weigh(nil) // This is weigh(args), which would allocate.
	for i := 0; i < len(args) && total <= m.left; i++ {
		total = m.add(total, args[i], 1)
	}
	for _, pair := range kwargs {
		total = m.add(total, pair, 0)
	}
	return total
}

func (m *meter) add(total int, value starlark.Value, depth int) int {
	m.tooDeep = m.tooDeep || depth > limits.ScriptNesting+1
	if m.tooDeep || total > m.left {
		return m.left + 1
	}
	total++
	m.weighed++
	switch value := value.(type) {
	case nil, starlark.Bool:
	case starlark.Int:
		if _, small := value.Int64(); !small {
			m.surcharge += largeIntSteps
		}
	case starlark.String:
		total += len(value) / bytesPerStep
	case starlark.Indexable: // a list, tuple or range
		for i := 0; i < value.Len() && total <= m.left; i++ {
			total = m.add(total, value.Index(i), depth+1)
		}
	case *starlark.Dict:
		total += value.Len() * lookUpSteps(value)
		members := m.membersOf(value)
		for _, each := range members {
			total = m.add(m.add(total, each.key, depth+1), each.value, depth+1)
		}
		m.drop(members)
	case *starlark.Builtin:
		total = m.add(total, value.Receiver(), depth+1)
	case callable:
		for i := range value.NumParams() {
			total = m.add(total, value.ParamDefault(i), depth+1)
		}
		for i := range value.NumFreeVars() {
			_, captured := value.FreeVar(i)
			total = m.add(total, captured, depth+1)
		}
	}
	return min(total, m.left+1)
}

func lookUpSteps(dict *starlark.Dict) int { return dict.Len() / entriesPerStep }

// fillSteps is the cost of making a dict of so many entries.
func fillSteps(entries int) int { return dictSteps + entries*(2+entries/entriesPerStep) }

// checkKey allows only keys that are compared in one step.
func checkKey(key starlark.Value) error {
	switch key.(type) {
	case starlark.String, starlark.Int, starlark.Bool:
		return nil
	}
	return fault.New(reason.ScriptKeyType, key.Type())
}

func checkInt(value starlark.Value) error {
	if n, ok := value.(starlark.Int); ok {
		if _, small := n.Int64(); !small && n.BigInt().BitLen() > limits.ScriptIntBits {
			return errLargeInt
		}
	}
	return nil
}

var errLargeInt = fault.New(reason.ScriptLargeInt, limits.ScriptIntBits)

// intDigits is more than any int takes, in any base. Parsing a longer one would take quadratic time.
const intDigits = limits.ScriptIntBits + 8
