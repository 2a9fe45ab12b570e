package impact_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/wire"
)

func stopping(contract string) *wire.Inspection {
	return &wire.Inspection{Cut: &wire.CutState{Stopped: []*wire.ContractVersion{{Name: contract, Version: 1}}}}
}

func TestAStoppedVersionIsNotTakenForOneThatRuns(t *testing.T) {
	w := withFirst(nil)
	require.Empty(t, w.checkAs("c", 1, first))
	w.amends = map[string]*wire.Inspection{"a": stopping("c")}
	w.checkAs("c", 1, first).has(t, "opens access", "a cut has stopped version 1, so all that version 1 allows is allowed anew")
	r := w.check(edited("method(mint", "#"))
	r.has(t, "breaks", "methods: mint is gone")
	r.has(t, "unchecked methods: how", "version 2 differs from the successor of version 1 that the cut has lost")
}

func TestAStoppedCallerOrCalleeIsNotJudgedByItsSource(t *testing.T) {
	const why = "a cut has stopped that contract, and its next version is not known"
	w := withFirst(map[string]string{"b/shop": shop})
	w.amends = map[string]*wire.Inspection{"b": stopping("shop")}
	r := w.check(`def f(ctx): ctx.call("b/shop.sell")` + edited("method(close", "#"))
	r.has(t, "breaks", "methods: close is gone")
	r.has(t, "unchecked callers", "b/shop, which may call close: "+why)
	r.has(t, "unchecked calls", "those to b/shop: "+why)
}

func TestANumberThatACutHasSkippedIsNeverCalledChecked(t *testing.T) {
	w := withFirst(nil)
	w.amends = map[string]*wire.Inspection{"a": {
		SkippedVersions: []*wire.ContractVersion{{Version: 5000}, {Name: "c", Version: 6000}},
		HighestVersions: []*wire.ContractVersion{{Name: "c", Version: 3}},
	}}
	const refusal = "unchecked everything: a would refuse the number, since a cut has skipped those of "
	w.checkAs("c", 6000, first).has(t, "", refusal+"c up to 6000")
	w.checkAs("new", 1, first).has(t, "", refusal+"new up to 5000")
	require.Empty(t, w.checkAs("new", 5001, first))
	require.Empty(t, w.checkAs("c", 1, first))
	for _, taken := range []uint32{3, 6001} {
		w.checkAs("c", taken, first).has(t, "checked methods", "3 methods of version 1: names, arguments, and who may call")
	}
}
