package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/wire"
)

// runsAt reports whether a call commits on a once that has reached a height. If not, its contract must have been stopped.
func (w cutWorld) runsAt(height uint64) bool {
	w.t.Helper()
	for a := w.ledger("a"); a.View().Height < height; {
		w.block(a, &wire.Payload{})
	}
	w.nowMs++
	id := datedID(w.nowMs)
	w.submit(w.call(id, "a", "put k 1"))
	o := w.outcomes[id]
	if o.Status != wire.Status_STATUS_COMMITTED && o.Fault.GetCause() != string(reason.ContractStopped) {
		w.t.Fatal(describe(o))
	}
	return o.Status == wire.Status_STATUS_COMMITTED
}

func TestAVersionRunsOnlyUntilTheHeightOfASuccessorThatACutHasLost(t *testing.T) {
	long.Test(t)
	const due, later = 200, 300
	type proposals = []*wire.Proposal
	next := proposals{builtInVersion(2, due)}
	for name, c := range map[string]struct {
		kept, lost, closed, open proposals
		runs                     bool
	}{
		"lost":                  {lost: next},
		"brought forward":       {kept: proposals{builtInVersion(2, later)}, lost: next},
		"kept":                  {kept: next, lost: proposals{bobsRole(true), bobsRole(false)}, runs: true},
		"called off":            {lost: append(next, builtInVersion(1, 0)), runs: true},
		"put off":               {lost: append(next, builtInVersion(2, later)), runs: true},
		"proposed while closed": {lost: next, closed: proposals{builtInVersion(2, later)}, runs: true},
		"proposed once open":    {lost: next, open: proposals{builtInVersion(2, later)}, runs: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCutWorld(t, nil)
			a := w.ledger("a")
			w.enactAtA(c.kept...)
			kept := a.Checkpoint()
			w.enactAtA(c.lost...)
			file := must(a.Cut(kept, ledger.CutTerms{}))
			w.enactAtA(c.closed...)
			w.accept(file, "b", "c", "d")
			if w.enactAtA(c.open...); !w.runsAt(due - 2) {
				t.Fatal("the contract has stopped early")
			}
			if named := a.Inspect().Cut.Revoked; w.runsAt(due-1) != c.runs || !c.runs && len(named) == 0 {
				t.Errorf("a has %v, and had named %q", a.Inspect().Cut, named)
			}
			if w.enactAtA(builtInVersion(2, 0)); !w.runsAt(later) {
				t.Error("the successor does not run")
			}
		})
	}
}

func TestASecondCutDoesNotForgetALostSuccessor(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept := a.Checkpoint()
	w.enactAtA(builtInVersion(2, 200))
	var file *wire.Succession
	for range 2 {
		file = must(a.Cut(kept, ledger.CutTerms{Handovers: file.GetHandovers()}))
		w.accept(file, "b", "c", "d")
	}
	if w.runsAt(200) {
		t.Error("version 1 runs on")
	}
}

func TestALateDepositStopsNoScheduleThatTheCutHasKept(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	w.enactAtA(builtInVersion(2, 100), builtInVersion(1, 120))
	kept := a.Checkpoint()
	w.enactAtA(bobsRole(true), bobsRole(false))
	file := must(a.Cut(kept, ledger.CutTerms{}))
	for a.View().Height < 130 {
		w.block(a, &wire.Payload{})
	}
	if w.accept(file, "b", "c", "d"); !w.runsAt(0) {
		t.Error("a has", a.Inspect().Cut)
	}
}

func TestNoDepositCallsOffAVersionThatIsEnactedAfterTheCut(t *testing.T) {
	for _, height := range []uint64{0, 200} {
		for _, cutAgain := range []bool{false, true} {
			w := newCutWorld(t, nil)
			a := w.ledger("a")
			w.enactAtA(builtInVersion(2, 200))
			kept := a.Checkpoint()
			w.enactAtA(builtInVersion(1, 0))
			files := []*wire.Succession{must(a.Cut(kept, ledger.CutTerms{}))}
			if w.enactAtA(builtInVersion(2, height)); cutAgain {
				files = append(files, must(a.Cut(a.Checkpoint(), ledger.CutTerms{})))
			}
			w.accept(files[len(files)-1], "b", "c", "d")
			w.run()
			if !w.runsAt(200) || a.Inspect().Contracts[0].Version != 2 {
				t.Errorf("due at %d, after %d cuts, a has %v", height, len(files), a.Inspect().Contracts)
			}
		}
	}
}

func TestASecondCutRevivesNoVersionThatWasEnactedBeforeTheLedgerOpened(t *testing.T) {
	for _, height := range []uint64{0, 200} {
		w := newCutWorld(t, nil)
		a := w.ledger("a")
		first := must(a.Cut(a.Checkpoint(), ledger.CutTerms{}))
		w.enactAtA(builtInVersion(2, 0))
		closed := a.Checkpoint()
		w.accept(first, "b", "c", "d")
		w.enactAtA(builtInVersion(1, height))
		w.accept(must(a.Cut(closed, ledger.CutTerms{})), "b", "c", "d")
		if w.run(); w.runsAt(200) && a.Inspect().Contracts[0].Version == 2 {
			t.Errorf("with a successor at %d, a runs %v", height, a.Inspect().Contracts)
		}
	}
}
