package validator_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/seven"
)

func TestValidatorsThatRestartWithoutAQuorumShowWhatTheyHad(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up := c.seats[:seven.Quorum]
		c.start(up...)
		c.add(0)
		c.ready(up...)
		c.awaitCheckpoint(up[0])
		c.stop(up...)
		c.start(up[0], c.seats[6])
		validators, err := c.client.Validators("main")
		c.must(err)
		c.until("it answers", func() bool {
			_, err := validators[0].Inspect(c.ctx, alice)
			return err == nil
		})
		_, err = validators[0].Holds(c.ctx, alice, "", "")
		c.must(err)
		count, err := c.exportedCount(0)
		if c.must(err); count != c.count {
			c.t.Errorf("it exports the count %d, not %d", count, c.count)
		}
		if _, err := validators[6].Inspect(c.ctx, alice); err == nil && c.seats[6].health().Height == 0 {
			c.t.Error("a validator with an empty disk shows the first state as the ledger's")
		}
	})
}

// strandedAfter is how long a validator goes without a block before it answers from what it has.
const strandedAfter = 6 * time.Second

func (c *cluster) exportedCount(seat int) (count int64, err error) {
	validators, err := c.client.Validators("main")
	c.must(err)
	operator := client.Signer{Name: c.seats[seat].Name, Key: c.seats[seat].Keys.Node} // After a cut, no member reads.
	err = validators[seat].Export(c.ctx, operator, func(_ string, value []byte) error {
		_, err := fmt.Sscan(string(value), &count)
		return err
	})
	return count, err
}

// wantFirstExport checks that the first state which a seat gives out has every call.
func (c *cluster) wantFirstExport(seat int) {
	c.t.Helper()
	c.until("it answers", func() bool {
		count, err := c.exportedCount(seat)
		if err == nil && count != c.count {
			c.t.Fatalf("it exports the count %d, not %d", count, c.count)
		}
		return err == nil
	})
}

func TestAValidatorShowsNothingFromTheMiddleOfASlowReplay(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		v := c.stoppedWithCalls()[0]
		stall := sync.OnceFunc(func() { time.Sleep(strandedAfter + time.Second) })
		v.Contracts = counterThat(1, func() {
			stall()
			time.Sleep(100 * time.Millisecond) // An export that waits gets its turn before the last block.
		})
		c.start(v)
		c.wantFirstExport(0)
	})
}

// Its ledger may have gone on without it, so it needs time to hear of that.
func TestTheTimeThatAValidatorTakesToOpenItsStateDoesNotStrandIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	c.start(up...)
	c.add(0)
	c.awaitCheckpoint(up[0])
	c.stop(up...)
	disk := make(chan struct{})
	c.delayState(up[0], disk)
	c.start(up[0])
	time.Sleep(strandedAfter + time.Second)
	opened := time.Now()
	close(disk)
	c.wantFirstExport(0)
	if waited := time.Since(opened); waited < strandedAfter {
		t.Errorf("it answered %v after it could read its state", waited)
	}
}
