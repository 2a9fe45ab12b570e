package validator_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
)

func TestValidatorsThatRestartWithoutAQuorumShowWhatTheyHad(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up := c.seats[:limits.Quorum]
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
		var count int64
		c.must(validators[0].Export(c.ctx, alice, func(_ string, value []byte) error {
			_, err := fmt.Sscan(string(value), &count)
			return err
		}))
		if count != c.count {
			c.t.Errorf("it exports the count %d, not %d", count, c.count)
		}
		if _, err := validators[6].Inspect(c.ctx, alice); err == nil && c.seats[6].health().Height == 0 {
			c.t.Error("a validator with an empty disk shows the first state as the ledger's")
		}
	})
}
