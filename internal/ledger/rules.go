package ledger

import (
	"cmp"
	"errors"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// judgedBytesPerStep prices a record that a rule decodes, since a rule in Go reports no steps of its own.
const judgedBytesPerStep = 2

// permission is what a contract's rule has said about a key.
type permission struct {
	allowed bool
	// failure is set if the rule gave no answer. It says where that happened, but not why, which might quote the record.
	failure string
}

// askContract puts a question about a key to its contract, unless the member is an auditor.
func (l *catalogue) askContract(member, key string, ask func(_ contract.Judge, rest string) (bool, int, error)) (p permission) {
	l.meter.spent += replaySteps
	name, rest, _ := strings.Cut(key, "/")
	active := l.activeVersion(name)
	if auditor := l.members[member].GetAuditor(); auditor || active == nil || l.isStopped(name) {
		return permission{allowed: auditor}
	}
	program, shown := l.program(name, active.Version), l.has(rule.FailedRulesShown)
	defer func() {
		if recover() != nil && shown {
			p.failure = "it panicked"
		}
	}()
	allowed, steps, err := ask(contract.JudgeOf(program), rest)
	l.meter.spent += steps
	if err != nil && shown {
		return permission{failure: placeOf(err)}
	}
	return permission{allowed: allowed}
}

func placeOf(err error) (place string) {
	var placed interface{ Place() string }
	if errors.As(err, &placed) {
		place = placed.Place()
	}
	return cmp.Or(place, "it returned an error")
}

func (l *catalogue) maySeeStatement(member, key string) permission {
	return l.askContract(member, key, func(judge contract.Judge, rest string) (bool, int, error) {
		return judge.JudgeStatement(member, rest)
	})
}

func (l *catalogue) mayRead(member, key string) bool { return l.askAboutStored(member, key).allowed }

func (l *catalogue) askAboutStored(member, key string) permission {
	return l.askAbout(member, key, func() hold.Value { return l.store.Get(key) })
}

// askAbout asks the read rule, with a way to get the committed value. That is used once if the rule looks at the value, and
// otherwise never. A rule that fails on a missing record has only denied it: it hides nothing, and an error would tell those
// who are denied a record whether it exists.
func (l *catalogue) askAbout(member, key string, get func() hold.Value) permission {
	var value hold.Value
	var got bool
	p := l.askContract(member, key, func(judge contract.Judge, rest string) (bool, int, error) {
		return judge.JudgeRead(member, rest, func() []byte {
			if !got {
				value, got = get(), true
				l.meter.spent += operationSteps + len(value)/judgedBytesPerStep
			}
			return value.JSON()
		})
	})
	if got && value == nil {
		p.failure = ""
	}
	return p
}

// withheld returns why a member is not shown something about a key, or nil.
func (l *catalogue) withheld(member, key string, p permission, barred reason.Cause) *wire.Fault {
	name, _, _ := strings.Cut(key, "/")
	switch active := l.activeVersion(name); {
	case active == nil:
		return l.fault(contract.NotFound, reason.NoContract, l.name, name)
	case !p.allowed && l.isStopped(name):
		return l.stoppedFault(active)
	case p.failure != "": // The key is left out, since a listing may have come upon it.
		return l.fault(contract.Failed, reason.RuleFailed, active.Version, name, p.failure)
	case !p.allowed:
		return l.fault(contract.Unauthorized, barred, member, key)
	}
	return nil
}
