package validator_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// No start logs as much as the validators are to keep, and all of them together log far more.
func TestCometValidatorsThatRestartOftenStillPrune(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "comet")
	var lead atomic.Int64 // Clocks that run fast bring checkpoints sooner.
	for _, v := range c.seats {
		v.LogBytes, v.Clock = 1<<20, func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
	}
	for start := range 6 {
		if start > 0 {
			c.stop(c.seats...)
		}
		c.start(c.seats...)
		for range 6 {
			lead.Add(int64(limits.CheckpointEveryMs * time.Millisecond))
			c.add(60 << 10)
		}
	}
	wiped := c.seats[6]
	c.stop(wiped)
	c.must(os.RemoveAll(wiped.Dir))
	c.start(wiped)
	c.ready(wiped)
	c.wantInstalls(wiped, 2) // It imported the genesis, and found that the blocks after it had gone.
}
