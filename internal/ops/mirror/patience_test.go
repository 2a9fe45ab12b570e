package mirror

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/failover"
)

func TestASlowStatementGetsItsTimeAndAnOldSilenceIsForgotten(t *testing.T) {
	var p patience
	now := time.Unix(1e9, 0)
	for _, step := range []struct{ later, times time.Duration }{{0, 1}, {0, 2}, {time.Hour, 4}, {2 * silenceLasts, 1}, {0, 2}} {
		now = now.Add(step.later)
		if got := p.limit(now); got != step.times*failover.QueryTimeout {
			t.Errorf("the limit is %v, and should be %d times the first", got, step.times)
		}
		p = p.after(now)
	}
}
