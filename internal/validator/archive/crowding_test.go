package archive_test

import (
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/protocol/certify"
)

// slowChecker takes a millisecond for each batch that it has not seen, whatever its size.
type slowChecker struct {
	*certify.Verifier
	busy time.Duration
	last time.Time
	// hurried counts the batches that closely followed another.
	hurried int
}

func (c *slowChecker) Certificates(claims []certify.Claim) []bool {
	before, _ := c.Work()
	verdicts := c.Verifier.Certificates(claims)
	if after, _ := c.Work(); after.Checks > before.Checks {
		if time.Since(c.last) < 30*time.Millisecond {
			c.hurried++
		}
		c.busy, c.last = c.busy+time.Millisecond, time.Now()
		time.Sleep(time.Millisecond)
	}
	return verdicts
}

func TestACopyChecksInBatchesAndLeavesCrowdedMachinesTheirTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		newcomer, checker := n.add(holding(t, blocks), 0), &slowChecker{Verifier: certify.NewVerifier()}
		newcomer.Verifier, newcomer.Crowding = checker, func() time.Duration { return 120 * time.Millisecond }
		n.add(holding(t, 0), 1)
		if wantHistory(t, newcomer, 1); checker.busy > blocks/8*time.Millisecond || checker.hurried > 0 {
			t.Errorf("%d blocks took %v to check, and %d batches had no rest", blocks, checker.busy, checker.hurried)
		}
	})
}
