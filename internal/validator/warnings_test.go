package validator

import (
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
)

func TestALedgersTimeThatIsFarFromTheClockIsWarnedOf(t *testing.T) {
	now := time.Unix(1e9, 0)
	for ahead, want := range map[time.Duration]string{
		0: "", -5 * time.Second: "", 10 * time.Minute: "10m0s ahead of this validator's clock", -time.Minute: "1m0s behind",
	} {
		got := strings.Join(clockWarnings(&ledger.View{TimeMs: now.Add(ahead).UnixMilli()}, now, true, nil), "; ")
		if !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%v ahead: got %q, want %q", ahead, got, want)
		}
	}
}

func TestNoClockIsBlamedWhileNoBlocksArrive(t *testing.T) {
	now := time.Unix(1e9, 0)
	if got := clockWarnings(&ledger.View{TimeMs: now.Add(-time.Minute).UnixMilli()}, now, false, nil); got != nil {
		t.Errorf("got %q", got)
	}
}

func TestAnotherLedgerWhoseClocksAreAheadIsWarnedOfUntilItIsExpelled(t *testing.T) {
	now := time.Unix(1e9, 0)
	ahead := now.Add(time.Hour).UnixMilli()
	got := clockWarnings(&ledger.View{TimeMs: now.UnixMilli(), Peers: map[string]*ledger.Peer{
		"early": {WaitsUntilMs: ahead}, "gone": {WaitsUntilMs: ahead, Expelled: true}, "well": {}, "fast": {},
	}}, now, true, map[string]time.Duration{"well": time.Second, "fast": time.Minute})
	if len(got) != 2 || !strings.Contains(got[0], "early are 1h0m0s ahead") || !strings.Contains(got[1], "fast are 1m0s ahead") {
		t.Errorf("got %q", got)
	}
}
