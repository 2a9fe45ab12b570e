package watch

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

func TestDoubtsAddUpEachWayWithoutOverflow(t *testing.T) {
	reservation := func(amount, ageMs int64) *wire.HoldDetail {
		return &wire.HoldDetail{Key: "fund/main", Root: "cash", Mode: "reservation", Amount: amount, AgeMs: ageMs}
	}
	queued := reservation(-7, 9000)
	queued.Queued = true
	doubts := sum("pool", []*wire.HoldDetail{
		reservation(math.MinInt64, 3000), reservation(-2, 4000), reservation(5, 2000), reservation(-7, 1999), queued,
		{Key: "fund/loan", Root: "cash", Mode: "insert", AgeMs: 2500},
	}, 2*time.Second)
	const want = "{cash pool/fund/loan insert 1 0 0 2500} {cash pool/fund/main reservation 3 9223372036854775810 5 4000}"
	if got := fmt.Sprintf("%v %v", *doubts[0], *doubts[1]); len(doubts) != 2 || got != want {
		t.Errorf("got %s in %d lines, want %s", got, len(doubts), want)
	}
}

func TestTwoLiarsCannotChooseTheWitness(t *testing.T) {
	for _, heights := range [][]int{{900, 10, 901, 11, 12}, {0, 10, 0, 11, 12}, {0, 10, 900, 11, 12, 12, 10}} {
		if got := highestHonest(seven.Set(), heights, cmp.Compare); got < 10 || got > 12 {
			t.Errorf("took %d from %v", got, heights)
		}
	}
}

func TestAValidatorThatLagsUnawaresIsNotReady(t *testing.T) {
	var replies []reply[*wire.HealthResponse]
	for seat, height := range []uint64{1000, 1001, 40, 990, 1000, math.MaxUint32, 1000} {
		from := &client.Validator{Validator: &wire.Validator{Name: fmt.Sprint("v", seat)}}
		replies = append(replies, reply[*wire.HealthResponse]{from: from, value: &wire.HealthResponse{Ready: true, Height: height}})
	}
	var health Health
	health.judge(seven.Set(), replies)
	if want := "[v2 (seat 2) is 960 blocks behind]"; health.Ready != 6 || fmt.Sprint(health.Problems) != want {
		t.Errorf("%d are ready, with the problems %q; want 6 and %s", health.Ready, health.Problems, want)
	}
}

func TestAWarningIsShownOnceAsTextAndThreeMakeAProblem(t *testing.T) {
	var replies []reply[*wire.HealthResponse]
	for seat, warnings := range [][]string{{"a split"}, {"a split"}, {"\x1b[2J\n"}, nil, nil} {
		from := &client.Validator{Validator: &wire.Validator{Name: fmt.Sprint("v", seat)}}
		replies = append(replies, reply[*wire.HealthResponse]{from: from, value: &wire.HealthResponse{Ready: true, Warnings: warnings}})
	}
	var health Health
	health.judge(seven.Set(), replies)
	if want := `[warning from v2: "\x1b[2J\n" warning from v0, v1: "a split"]`; fmt.Sprint(health.Problems) != want {
		t.Errorf("got %s, want %s", health.Problems, want)
	}
	replies[2].value.Warnings, health = nil, Health{}
	if health.judge(seven.Set(), replies); len(health.Problems) != 0 || len(health.Warnings) != 1 {
		t.Errorf("with two that warn, the problems are %q and the warnings %q", health.Problems, health.Warnings)
	}
}

func TestAFillingDiskIsShownAndIsNoProblem(t *testing.T) {
	var replies []reply[*wire.HealthResponse]
	for seat := range 7 {
		from := &client.Validator{Validator: &wire.Validator{Name: fmt.Sprint("v", seat)}}
		value := &wire.HealthResponse{Ready: true, Warnings: []string{reason.DiskFilling}}
		replies = append(replies, reply[*wire.HealthResponse]{from: from, value: value})
	}
	var health Health
	if health.judge(seven.Set(), replies); len(health.Problems) != 0 || len(health.Warnings) != 1 {
		t.Errorf("the problems are %q and the warnings %q", health.Problems, health.Warnings)
	}
}

func TestALedgerWhoseTimeIsFarFromTheOthersIsNamed(t *testing.T) {
	report := []Health{
		{Ledger: "a", TimeMs: 1e6}, {Ledger: "b", TimeMs: 1e6 + 600e3}, {Ledger: "c", TimeMs: 1e6 + 2e3}, {Ledger: "down"},
	}
	compareTimes(report)
	got := fmt.Sprint(report[0].Problems, report[1].Problems, report[2].Problems, report[3].Problems)
	if want := "[] [its time is 9m58s ahead of c's; check their clocks] [] []"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAWaitingStreamIsAProblemAndAnExpulsionIsNot(t *testing.T) {
	var health Health
	health.judgeFlight(&wire.Inspection{TimeMs: 1e6, Queued: 4, Peers: []*wire.PeerState{
		{Ledger: "early", WaitsUntilMs: 1e6 + 60e3}, {Ledger: "gone", Expelled: true, Suspected: true}, {Ledger: "well"},
	}})
	got := fmt.Sprint(health.Problems, health.Flight.Expelled, health.Flight.Queued)
	if want := "[the messages of early wait, because its clocks are 1m0s ahead] [gone] 4"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAStalledValidatorIsAProblemAndAMixOfReleasesAWarning(t *testing.T) {
	var replies []reply[*wire.HealthResponse]
	for seat, version := range []string{"v1", "v1", "v2", "v1", "v1", "v1"} {
		from := &client.Validator{Validator: &wire.Validator{Name: fmt.Sprint("s", seat)}}
		replies = append(replies, reply[*wire.HealthResponse]{from: from, value: &wire.HealthResponse{Ready: true, Version: version}})
	}
	replies[1].value.Ready, replies[1].value.Stalled = false, "cut off"
	var health Health
	health.judge(seven.Set(), replies)
	if want := `[s1 (seat 1) is not ready, at block 0: "cut off"]`; health.Ready != 5 || fmt.Sprint(health.Problems) != want {
		t.Errorf("%d are ready, with the problems %q", health.Ready, health.Problems)
	}
	want := `[its validators run different releases: "v1" on s0, s1, s3, s4, s5; "v2" on s2]`
	if fmt.Sprint(health.Warnings) != want {
		t.Errorf("the warnings are %q", health.Warnings)
	}
}

func TestLedgersWithNoQuorumSetTheTimeForNoOther(t *testing.T) {
	report := []Health{{Ledger: "a", TimeMs: 1e6}, {Ledger: "b"}, {Ledger: "c"}}
	for i := 1; i < len(report); i++ {
		report[i].judge(seven.Set(), threeDown(1e6-17e3))
		report[i].Problems = nil
	}
	compareTimes(report)
	got := fmt.Sprint(report[0].Problems, report[1].Problems, report[2].Problems)
	if want := "[] [its time is 17s behind a's] [its time is 17s behind a's]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestALostQuorumIsSaidFirstAndItsEffectOnce(t *testing.T) {
	var health Health
	health.judge(seven.Set(), threeDown(1e6))
	want := []string{
		"no quorum: 4 of 7 validators are up, and it takes 5",
		"v0 (seat 0, host:0) does not answer", "v1 (seat 1, host:1) does not answer", "v2 (seat 2, host:2) does not answer",
		`v3 (seat 3), v4 (seat 4), v5 (seat 5), v6 (seat 6) are not ready, at block 9: "no blocks"`,
	}
	if !slices.Equal(health.Problems, want) {
		t.Errorf("got %q, want %q", health.Problems, want)
	}
}

// threeDown returns the replies of seven seats whose ledger has stood still since some time.
func threeDown(timeMs int64) []reply[*wire.HealthResponse] {
	replies := make([]reply[*wire.HealthResponse], 7)
	for seat := range replies {
		listed := &wire.Validator{Name: fmt.Sprint("v", seat), ApiAddress: fmt.Sprint("host:", seat)}
		if replies[seat].from = (&client.Validator{Validator: listed}); seat < 3 {
			replies[seat].err = io.EOF
		} else {
			replies[seat].value = &wire.HealthResponse{Height: 9, TimeMs: timeMs, Stalled: "no blocks"}
		}
	}
	return replies
}
