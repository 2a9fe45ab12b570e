package ledger_test

import (
	"runtime"
	"testing"
	"weak"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/wire"
)

func TestReplacedVersionsLeaveMemory(t *testing.T) {
	type compiled struct {
		script
		_ [64]byte // Tiny objects share an allocation, and are collected only together.
	}
	var programs []weak.Pointer[compiled]
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	a.Config.Compile = func(_, source string) (contract.Program, error) {
		program := &compiled{script: script{len(source)}}
		programs = append(programs, weak.Make(program))
		return program, nil
	}
	w.restart("a")
	source := "123"
	deploy := func() {
		activation := &wire.Activation{Contract: &wire.ContractVersion{Name: "s", Version: uint32(len(source))}, Source: source}
		w.decree(a, &wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation}})
		source += "."
	}
	deploy()
	w.submit(w.fresh("old", "a", "call b [ ] version"))
	for range 20 {
		deploy()
	}
	w.wantEnding("old", "committed {{},v3}")
	runtime.GC()
	kept := 0
	for _, program := range programs {
		if program.Value() != nil {
			kept++
		}
	}
	if runtime.KeepAlive(w); kept > 2 {
		t.Errorf("%d programs are in memory, though only the active one and the old call's were needed", kept)
	}
}
