package workload_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/internal/testing/seven"
)

func faultsOnly(t *testing.T, name string, seed uint64) *workload.Workload {
	return generate(t, name, func(m *workload.Mix) { m.Rate, m.Accounts, m.Seed = 0, 10, seed })
}

func TestSickMachinesAreOnBothSidesOfTheOceanAndNotAtTheLostSite(t *testing.T) {
	layout := workload.FourSites(workload.Genesis{})
	for seed := range uint64(10) {
		sites := map[string]int{}
		for _, line := range faultsOnly(t, "sick-flap:london", seed).Faults {
			if seat, _ := line.Validator.Seat(); line.Kind == "sicken" {
				sites[layout.SiteOf(line.Ledger, seat)]++
			}
		}
		require.Len(t, sites, 2)
		require.Equal(t, len(workload.Kinds), sites[geography.Virginia])
		require.Equal(t, len(workload.Kinds), sites[geography.Frankfurt]+sites[geography.Amsterdam])
	}
}

func TestCutLinksLeaveEachQuorumConnected(t *testing.T) {
	for seed := range uint64(40) {
		w := faultsOnly(t, []string{"cut-links", "cut-seat-links"}[seed%2], seed)
		links, err := w.Faults[1].Links.Parse(workload.Kinds)
		require.NoError(t, err)
		for _, ledger := range workload.Kinds {
			part := []int{0, 1, 2, 3, 4, 5, 6}
			for step := range seven.Seats * seven.Seats * seven.Seats {
				a, b := fault.End{Ledger: ledger, Seat: step % seven.Seats}, fault.End{Ledger: ledger, Seat: step / seven.Seats % seven.Seats}
				if !slices.Contains(links, fault.Link{a, b}) && !slices.Contains(links, fault.Link{b, a}) {
					part[a.Seat] = min(part[a.Seat], part[b.Seat])
				}
			}
			sizes := make([]int, seven.Seats)
			for _, lowest := range part {
				sizes[lowest]++
			}
			require.GreaterOrEqual(t, slices.Max(sizes), seven.Set().Quorum(), "seed %d, %s", seed, ledger)
		}
	}
}

func TestTheJumpComesFromFourMembersForTenSeconds(t *testing.T) {
	w := generate(t, "jump", func(m *workload.Mix) { m.Rate, m.Duration = 1000, 30*time.Second })
	require.Len(t, w.Trouble.Members, 4)
	require.InDelta(t, 10_000, w.Trouble.UntilMs-w.Trouble.FromMs, 0.001)
	var outside, during, theirs float64
	eachDeal(t, w, func(line *workload.Line, _ string, _ arguments) {
		if line.AtMs < w.Trouble.FromMs || line.AtMs >= w.Trouble.UntilMs {
			outside++
			return
		}
		during++
		if slices.Contains(w.Trouble.Members, line.Signers[0]) {
			theirs++
		}
	})
	near(t, "the rate outside the jump", outside/20, 250)
	near(t, "the rate in it", during/10, 1000)
	near(t, "the four members' share of that", theirs/during, 0.76)
}
