package ledger_test

import (
	"testing"

	"harbourline.example/calltree/contract"
	starlark "harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestATreeSeesItsIDOneWayAcrossTheUpgrade(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	w.upgrade(2)
	w.submit(w.call("old/1", "a", "claim call b [ ] claim"))
	w.upgrade(limits.Format)
	w.submit(w.call("new/1", "a", "claim call b [ ] claim"))
	w.settle()
	w.wantCommitted("old/1", "new/1")
	if state := w.ledger("a").State(); len(state) != 2 || state["s/old/1"] == "" || state["s/new%2F1"] == "" {
		t.Errorf("the state is %v", state)
	}
}

func TestASourceIsJudgedByTheFormatThatDeploysIt(t *testing.T) {
	const (
		run     = "def run(ctx): return d\nmethod(run, any_member = True)\n"
		onlyOld = "def make():\n  d = {}\n  d |= [('k', 1)]\n  return d\nd = make()\n" + run
		onlyNew = "d = {'k': sha256('')}\n" + run
	)
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	a.Config.Compile, w.restarts = starlark.Compile, true
	w.upgrade(2)
	w.block(a, &wire.Payload{})
	deploy := func(name, source string) {
		activation := &wire.Activation{Contract: &wire.ContractVersion{Name: name, Version: 1}, Source: source}
		decree := a.Decree(&wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation}})
		w.block(a, &wire.Payload{Decrees: [][]byte{decree}})
	}
	deploy("kept", onlyOld)
	deploy("early", onlyNew)
	w.upgrade(limits.Format)
	deploy("late", onlyOld)
	deploy("fresh", onlyNew)
	for name, code := range map[string]string{"kept": "", "early": contract.NotFound, "late": contract.NotFound, "fresh": ""} {
		call := w.call(name, "a", "{}")
		call.Method = "a/" + name + ".run"
		w.block(a, &wire.Payload{Calls: [][]byte{testbed.SignCall(call, 1)}})
		if w.outcomes[name] == nil || w.outcomes[name].Fault.GetCode() != code {
			t.Errorf("%s: got %v, want the code %q", name, w.outcomes[name], code)
		}
	}
}
