package client

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The members that make most of the calls are prompt, and the trees of some small ones begin to wait.
func TestTreesThatOnlyWaitCostOtherMembersNoCall(t *testing.T) {
	t.Parallel()
	for _, waiters := range []int{3, 6} {
		t.Run(fmt.Sprint(waiters), func(t *testing.T) {
			withCrowds(t, func(t *testing.T, c *crowd) {
				const length = 10 * time.Second
				c.offered, c.surge, c.patience = 6000, 3000, 0
				c.run(length)
				for member := range waiters {
					c.waits[surgers+member] = 8 * time.Second
				}
				for range 4 {
					c.run(length)
					for _, r := range c.roots {
						offered := (c.offered/modelMembers + c.surge/surgers) * r.share * length.Seconds()
						if decided := r.byMember[:surgers]; float64(slices.Min(decided)) < 0.9*offered {
							t.Errorf("of about %.0f calls each, the others had these decided: %v", offered, decided)
						}
					}
				}
			})
		})
	}
}

// Its trees are quicker than the others' too, but here they do wait for the same machines.
func TestAMemberWithShortTreesDoesNotMakeTheOthersLateInAnOverload(t *testing.T) {
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.offered, c.capacity, c.patience, c.shorter[0] = 2000, 4000, 0, 0.7
		c.run(10 * time.Second)
		c.offered, c.surge = 2*c.capacity, 8*c.capacity
		c.run(10 * time.Second)
		c.run(10 * time.Second)
		if slices.ContainsFunc(c.roots, hasSlowTrees) {
			t.Error(c.roots)
		}
	})
}
