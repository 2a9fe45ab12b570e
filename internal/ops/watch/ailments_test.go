package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/wire"
)

func TestEveryWarningOfAFaultIsAnAilmentAndAdviceIsNot(t *testing.T) {
	health := judged(func(r []*wire.HealthResponse) {
		r[1].HistoryFrom, r[1].HistoryCopying = 50, true
		r[2].HistoryFrom = 70
		r[3].AsideSeconds = 60
		for _, report := range r[:6] {
			report.Version = "2"
		}
	})
	health.judgeObserver(&wire.Validator{Name: "o0", ApiAddress: "far:1"}, nil)
	health.judgeObserver(&wire.Validator{Name: "o1"},
		&wire.HealthResponse{Ledger: "cash", Ready: true, Warnings: []string{"a clock is wrong"}})
	require.Empty(t, health.Problems)
	require.Equal(t, []string{
		"v1 (seat 1) is still copying the history below block 50",
		"history is missing before block 70 on v2, and no other validator has it",
		`its validators run different releases: "" on v6; "2" on v0, v1, v2, v3, v4, v5`,
		"observer o0 (far:1) does not answer",
		`observer o1 warns: "a clock is wrong"`,
	}, health.Ailments)
	require.Subset(t, health.Warnings, health.Ailments)
	require.Contains(t, health.Warnings, "v3 keeps from leading for another 1m0s, by its operator's order")
}
