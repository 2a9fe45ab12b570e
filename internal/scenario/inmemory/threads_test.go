package inmemory

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/testing/testbed"
)

// A workload's faults are left out, since the simulator has those. Long blocks bring together calls that fight over a key.
func TestThreadsChangeNoResultOfANamedWorkload(t *testing.T) {
	const mostCalls, blockMs = 1500, 250
	filled := strings.NewReplacer("LEDGER", "cash", "PEER", "title", "HOW", fault.Lies[0], "SITE", "frankfurt")
	for n, named := range workload.Catalogue {
		t.Run(named.Usage, func(t *testing.T) {
			t.Parallel()
			mix, err := workload.Lookup(filled.Replace(named.Usage))
			require.NoError(t, err)
			mix.Rate, mix.Accounts, mix.Reads = 20, 300, 0
			mix.Duration = min(mix.Duration, 2*time.Minute)
			load, err := mix.Generate()
			require.NoError(t, err)
			squeezed := func(yield func(*workload.Line, error) bool) {
				calls := 0
				for line, err := range load.Lines {
					require.NoError(t, err)
					if line.Call == "" {
						continue
					}
					early := *line
					early.AtMs, calls = float64(calls), calls+1
					if calls > mostCalls || !yield(&early, nil) {
						return
					}
				}
			}
			run, err := Prepare(ConfigOf(load.Genesis), squeezed, blockMs)
			require.NoError(t, err)
			crew := testbed.Crew{Size: 4}
			if n%4 == 3 {
				crew.Shuffle = rand.NewPCG(uint64(n), 0)
			}
			require.Greater(t, compareWithThreads(t, run, crew), run.Calls/10, "too few trials were accepted")
		})
	}
}

func compareWithThreads(t *testing.T, run *Run, crew testbed.Crew) (accepted int) {
	var replicas []*testbed.Ledger
	for _, l := range run.Ledgers {
		config := l.Config
		config.Crew = crew
		replica, err := l.Replica(config)
		require.NoError(t, err)
		replicas = append(replicas, replica)
	}
	for after := 0; after < 10; {
		for i, payload := range run.NextPayloads() {
			want, err := run.Ledgers[i].Execute(payload)
			require.NoError(t, err)
			got, err := replicas[i].Repeat(payload, want)
			require.NoError(t, err)
			accepted += got.Trials.Accepted
		}
		if run.AllSent() {
			after++
		}
	}
	for i, replica := range replicas {
		require.NoError(t, replica.Equals(run.Ledgers[i]))
	}
	return accepted
}
