package figures

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/workload"
)

func TestTheSummaryOfATrouble(t *testing.T) {
	tally := NewTally(&workload.Workload{
		EndMs: 39_990, Trouble: &workload.Trouble{FromMs: 10_000, UntilMs: 30_000, Members: []string{"inst01"}},
	})
	deal := func(member string, atMs, waitMs float64) {
		tally.Add(history.Pair{
			Asked:  &workload.Line{AtMs: atMs, Call: workload.Remit, Signers: []string{member}},
			Answer: &history.Line{Outcome: history.Committed, Commit: &history.Commit{AppliedMs: atMs + waitMs}},
		})
	}
	for atMs := 0.0; atMs < 40_000; atMs += 100 {
		deal("inst02", atMs, 400)
		switch {
		case atMs >= 10_000 && atMs < 11_000:
			deal("inst01", atMs, 6000)
		case atMs >= 11_000 && atMs < 33_000:
			deal("inst01", atMs, 2000)
		}
	}
	var summary strings.Builder
	tally.Figures().PrintSummary(&summary)
	for _, want := range []string{
		"the first 10 s had p50 400 ms and p99 400 ms, and the rest 400 ms and 6000 ms",
		"0 refused, p99 6000 ms, 97.50% within 5 s; the worst second's p99 6000 ms; the other members' p99 400 ms",
		"20 were applied a second, 50.00% within 1 s of their last sending",
		"p99 was under 1 s again 3.0 s after it",
	} {
		require.Contains(t, summary.String(), want)
	}
	deal("inst01", 39_500, 1500)
	require.Nil(t, tally.Figures().Trouble.RecoveredMs, "a run that ends slow has not recovered")
}
