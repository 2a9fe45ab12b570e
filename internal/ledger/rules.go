package ledger

import (
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// judgedBytesPerStep prices a record that a rule decodes, since a rule in Go reports no steps of its own.
const judgedBytesPerStep = 2

// askContract puts a question about a key to its contract, unless the member is an auditor. A rule that panics allows nothing.
func (l *Ledger) askContract(member, key string, rule func(guard contract.Guard, rest string) (bool, int)) (allowed bool) {
	l.meter.spent += replaySteps
	name, rest, _ := strings.Cut(key, "/")
	active := l.activeVersion(name)
	if auditor := l.members[member].GetAuditor(); auditor || active == nil {
		return auditor
	}
	program := l.program(name, active.Version)
	defer func() { _ = recover() }()
	allowed, steps := rule(contract.GuardOf(program), rest)
	l.meter.spent += steps
	return allowed
}

func (l *Ledger) maySeeStatement(member, key string) bool {
	return l.askContract(member, key, func(guard contract.Guard, rest string) (bool, int) {
		return guard.MaySeeStatement(member, rest)
	})
}

func (l *Ledger) mayRead(member, key string) bool {
	return l.allows(member, key, func() hold.Value { return l.store.Get(key) })
}

// allows is mayRead with a way to get the committed value, which is used once if the rule looks at that, and otherwise never.
func (l *Ledger) allows(member, key string, get func() hold.Value) bool {
	return l.askContract(member, key, func(guard contract.Guard, rest string) (bool, int) {
		var value hold.Value
		var got bool
		return guard.MayReadValue(member, rest, func() []byte {
			if !got {
				value, got = get(), true
				l.meter.spent += operationSteps + len(value)/judgedBytesPerStep
			}
			return value.JSON()
		})
	})
}

// withheld returns why a member is not shown something about a key, or nil.
func (l *Ledger) withheld(member, key string, allowed bool, barred reason.Cause) *wire.Fault {
	name, _, _ := strings.Cut(key, "/")
	switch {
	case l.activeVersion(name) == nil:
		return l.fault(contract.NotFound, reason.NoContract, l.name, name)
	case !allowed:
		return l.fault(contract.Unauthorized, barred, member, key)
	}
	return nil
}
