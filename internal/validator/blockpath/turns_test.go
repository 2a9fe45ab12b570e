package blockpath

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/pool"
)

func TestAStreamThatFillsEveryBlockDelaysTheOthersByOneAtMost(t *testing.T) {
	const ledgers, blocks = 12, 50
	c := &carrier{links: &links{room: pool.LeastRoom}}
	for n := range ledgers {
		bytes := 100
		if n == 0 {
			bytes = 2 * pool.LeastRoom
		}
		p := &peer{name: fmt.Sprint(n), in: inbox{executed: &ledger.Peer{}}}
		p.in.batches = []batch{{bytes: make([]byte, bytes)}}
		c.peers = append(c.peers, p)
	}
	waited := map[*peer]int{}
	for range blocks {
		_, taken := c.takeDeliveries(deliveryBytes)
		for _, p := range c.peers {
			waited[p]++
			if _, served := taken[p]; served {
				waited[p], p.in.proposed = 0, progress{} // It has as much again.
			}
			if waited[p] > 1 {
				t.Fatalf("ledger %s has been left out of %d blocks in a row", p.name, waited[p])
			}
		}
	}
}
