package fleet

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

type besideLeader struct{}

func (besideLeader) Published(string, *ledger.Result)         {}
func (besideLeader) Overheard(string, string, *wire.Delivery) {}

func TestABlockOverFourSitesTakesFewMessagesAndOneSyncOnEachValidator(t *testing.T) {
	s := newSurvivorsWith(t, 1, func(c *Config) {
		c.Layout, c.Unit, c.Client = geography.FourSites([]string{"cash"}), leastUnit, besideLeader{}
	})
	s.every(5*time.Millisecond, func() { s.submit() })
	s.run(7 * time.Second) // Seats that led at first expect clients for a while.
	before := len(s.chain)
	s.Census = map[string]int{}
	s.run(time.Second)
	blocks := len(s.chain) - before
	if blocks < 50 || s.Census["messages"] > 50*blocks || s.Census["syncs"] > 3*seven.Seats*blocks/2 {
		t.Errorf("%d blocks took %v", blocks, s.Census)
	}
}
