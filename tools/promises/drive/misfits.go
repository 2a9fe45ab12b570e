package drive

import (
	"math"
	"slices"

	"harbourline.example/calltree/tools/promises/record"
)

// From docs/limits.md.
const (
	mostDepth = 16
	mostCalls = 64
	mostSteps = 500_000
)

// misfit draws a tree that meets one of the manual's rules or limits, on a ledger other than its root's.
func (a *author) misfit() *record.Call {
	l := shuffled(a, ledgers...)
	root, child := a.marked(l[0]), a.marked(l[1])
	root.Steps = append(root.Steps, step{Op: "call", Calls: []*segment{child}})
	fan := func(calls int) step {
		s := step{Op: "call"}
		for range calls {
			s.Calls = append(s.Calls, a.marked(pick(a, ledgers...)))
		}
		return s
	}
	racer := &segment{l[2], []step{{Op: "bump", Key: record.RegisterPrefix + a.label(), Label: a.label()}}}
	type misstep struct {
		step
		doom string
	}
	drawn := pick(a,
		misstep{step{Op: "dive", Amount: mostDepth - 1}, ""},
		misstep{step{Op: "dive", Amount: mostDepth}, "failed"},
		misstep{fan(mostCalls), ""},
		misstep{fan(mostCalls + 1), "failed"},
		misstep{step{Op: "spin", Amount: mostSteps + 1}, "failed"},
		misstep{step{Op: "call", Calls: []*segment{racer, racer}}, "failed"},
		misstep{step{Op: "conflict"}, "failed"},
		misstep{step{Op: "credit", Key: "vault", Amount: math.MaxInt64}, "invalid"},
		misstep{child.Steps[0], "invalid"},
		misstep{step{Op: "debit", Key: "nothing", Amount: 1}, "not_found"},
		misstep{step{Op: "call", Calls: []*segment{{"pool", []step{}}}}, "not_found"},
	)
	child.Steps = append(child.Steps, drawn.step)
	call := a.call(root)
	call.Plan.Doom = drawn.doom
	return call
}

// theft is a sale that the seller has not signed.
func (a *author) theft() *record.Call {
	call := a.offers()[0]
	if len(call.Signers) > 1 {
		call.Signers, call.Plan.Doom = slices.Clone(call.Signers[:1]), "unauthorized"
	}
	return call
}

// trespass calls a method that is only for contracts.
func (a *author) trespass() *record.Call {
	root := a.marked(pick(a, ledgers...))
	call := a.call(root)
	call.Method, call.Plan.Doom = root.Ledger+"/probe.inner", "unauthorized"
	return call
}

// impostor is another call under the id of one that has committed.
func impostor(of *record.Call) *record.Call {
	return &record.Call{
		ID: of.ID, Method: of.Method, Signers: of.Signers, Args: `{"steps":[]}`, Deadline: longDeadline,
		Plan: record.Plan{Doom: "id_reused", Impostor: true},
	}
}
