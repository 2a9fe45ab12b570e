package virtual

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/internal/testing/seven"
)

func TestAPlannedChangeOfEveryLeaderCostsADealLessThanOneBlock(t *testing.T) {
	t.Parallel()
	const tripMs, blockMs = 80, 120
	layout := geography.Apart(workload.Kinds, seven.Seats, tripMs)
	usual, changed := measure(t, Options{Layout: layout}), measure(t, Options{Layout: layout, StepDown: workload.Kinds})
	if slices.ContainsFunc(changed.Leaders, func(leader string) bool { return slices.Contains(usual.Leaders, leader) }) {
		t.Error("a leader has stayed")
	}
	if *changed.Applied.P99Ms > *usual.Applied.P99Ms+blockMs {
		t.Error("the change cost more than a block")
	}
}

func TestTheLeadOfAnIdleLedgerLeavesVirginiaWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	mix, err := workload.Lookup("standard")
	if err != nil {
		t.Fatal(err)
	}
	mix.Rate, mix.Duration, mix.Accounts = 100, 100*time.Millisecond, 200
	w, err := mix.Generate()
	if err != nil {
		t.Fatal(err)
	}
	w.Lines = func(func(*workload.Line, error) bool) {}
	report, err := Run(w, Options{Layout: workload.FourSites(workload.Genesis{}), Idle: 2*time.Second - mix.Duration, Unit: *unit})
	if err != nil {
		t.Fatal(err)
	}
	if leaders := strings.Join(report.Leaders, ", "); strings.Contains(leaders, geography.Virginia) {
		t.Error("the leaders are", leaders)
	}
}
