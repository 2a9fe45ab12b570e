package ledger_test

import (
	"testing"

	starlark "harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/wire"
)

func TestABuiltInVersionCannotTakeTheNumberOfADeployedOne(t *testing.T) {
	for format, want := range map[uint32]uint32{3: 2, 4: 3} {
		w := newWorld(t, "", nil)
		w.upgrade(format)
		a := w.ledger("a")
		a.Config.Compile = starlark.Compile
		must(0, a.Restart(a.Checkpoint()))
		activate := func(version uint32, source string) {
			activation := &wire.Activation{Contract: &wire.ContractVersion{Name: "s", Version: version}, Source: source}
			w.decree(a, &wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation}})
		}
		activate(2, "def run(ctx):\n  return 1\nmethod(run)\n")
		activate(3, "def run(ctx):\n  return 2\nmethod(run)\n")
		activate(2, "")
		if got := a.View().Sources["s"]; got.GetVersion() != want || got.GetSource() == "" {
			t.Errorf("format %d runs %v, want version %d", format, got, want)
		}
	}
}
