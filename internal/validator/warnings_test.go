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
		got := strings.Join(clockWarnings(&ledger.View{TimeMs: now.Add(ahead).UnixMilli()}, now), "; ")
		if !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%v ahead: got %q, want %q", ahead, got, want)
		}
	}
}
