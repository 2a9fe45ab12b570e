package watch

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

// judged returns the health of seven ready seats, v0 to v6, after some change to their reports. One that is nil does not answer.
func judged(change func(reports []*wire.HealthResponse)) *Health {
	set, reports := &wire.ValidatorSet{Ledger: "cash"}, make([]*wire.HealthResponse, seven.Seats)
	for seat := range reports {
		set.Validators = append(set.Validators, &wire.Validator{Name: fmt.Sprint("v", seat)})
		reports[seat] = &wire.HealthResponse{Ready: true, HistoryFrom: 1}
	}
	change(reports)
	replies := make([]reply[*wire.HealthResponse], seven.Seats)
	for seat, report := range reports {
		replies[seat].from, replies[seat].value = &client.Validator{Validator: set.Validators[seat]}, report
		if report == nil {
			replies[seat].err = errors.New("connection refused")
		}
	}
	health := &Health{Ledger: "cash"}
	health.judge(set, replies)
	return health
}

func TestWhatSlowsALedgerIsNamedAndIsNoProblem(t *testing.T) {
	health := judged(func(r []*wire.HealthResponse) {
		r[0].Vitals = &wire.Vitals{SyncUs: 3000, LatePercent: 5, OverloadedPercent: 10}
		r[1].Vitals, r[2].Vitals = &wire.Vitals{SyncUs: 50_000}, &wire.Vitals{LatePercent: 35}
		r[3].Vitals = &wire.Vitals{OverloadedPercent: 80}
		r[4].Links = []*wire.LinkStatus{
			{Ledger: "cash", To: "v0", LossPermille: 3}, {Ledger: "cash", To: "v1", LossPermille: 104},
			{Ledger: "fx", To: "\x1b[2J", Via: "v1"},
		}
	})
	require.Empty(t, health.Problems)
	require.Equal(t, []string{
		"slow disk: v1 (seat 1) says that a sync takes 50ms",
		"short of CPU: v2 (seat 2) says that it is kept from running 35% of the time",
		"overloaded: v3 (seat 3) says that more was offered than fits in 8 of the last 10 s",
		"lossy link: v4 (seat 4) says that it loses packets, 10% to v1",
		`broken link: v4 (seat 4) says that it needs a relay to "\x1b[2J"`,
	}, health.Slow)
}

func TestAFillingDiskOrASlowSeatCastsNoDoubtOnALedger(t *testing.T) {
	for warning, want := range map[string]bool{reason.DiskFilling: false, reason.Declining + "it is slow": false, "a split": true} {
		health := judged(func(r []*wire.HealthResponse) { r[3].Warnings = []string{warning} })
		require.Len(t, health.Ailments, 1)
		require.Equal(t, want, health.Doubted, warning)
	}
}

func TestSixNearSeatsAreAdvised(t *testing.T) {
	advice := func(near int, agreed bool) string {
		return strings.Join(judged(func(r []*wire.HealthResponse) {
			for a := range r {
				for b := range r {
					link := &wire.LinkStatus{Ledger: "cash", To: fmt.Sprint("v", b), Up: true, RoundTripUs: 17_000}
					if (a < near) != (b < near) && (agreed || a >= near) {
						link.RoundTripUs = 80_000
					}
					r[a].Links = append(r[a].Links, link)
				}
			}
		}).Warnings, "\n")
	}
	require.Contains(t, advice(5, true), "only 5 of its seats are within 40ms of one of them. Keep 6 of the 7")
	require.Empty(t, advice(6, true))
	require.Empty(t, advice(5, false), "two liars have made up the distance")
}

func TestALiarIsNotTheOnlySeatThatIsReady(t *testing.T) {
	health := judged(func(r []*wire.HealthResponse) {
		r[0], r[1] = nil, nil
		for _, honest := range r[3:] {
			honest.Ready, honest.Stalled = false, "no block"
		}
	})
	require.NotContains(t, health.Seats, true)
	require.Contains(t, health.Problems, "v2 (seat 2) says that it is ready, which too few others bear out")
}
