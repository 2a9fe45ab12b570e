package mirror

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/pgsetup"
)

func TestASlowStatementGetsItsTimeAndAnOldSilenceIsForgotten(t *testing.T) {
	var p patience
	now := time.Unix(1e9, 0)
	for _, step := range []struct {
		later   time.Duration
		doubled int
	}{{0, 0}, {0, 1}, {time.Hour, 2}, {2 * silenceLasts, 0}, {0, 1}} {
		now = now.Add(step.later)
		if got := p.limit(now); got != pgsetup.QueryTimeout<<step.doubled {
			t.Errorf("the limit is %v, and should have doubled %d times", got, step.doubled)
		}
		p = p.after(now)
	}
}
