package workload

import "harbourline.example/calltree/internal/testing/fault"

// rollingUpgrade restarts every validator on this release during the first quarter of the run. One of each ledger is taken back
// on the way, and is upgraded again last. The ledgers then switch an eighth of the run apart, if there are six.
func rollingUpgrade(g *generator) {
	ledgers := g.ledgers()
	for n, ledger := range ledgers {
		seats := g.size(ledger).Seats()
		steps, turn := float64(seats+3), 0.5+float64(n)/float64(len(ledgers))
		restart := func(kind string, seat int) {
			g.hit(g.endMs/4*turn/steps, kind, ledger, fault.Seat((n+seat)%seats))
			turn++
		}
		for seat := range seats {
			restart("upgrade", seat)
			if seat == seats/2 {
				restart("downgrade", 0)
			}
		}
		restart("upgrade", 0)
		g.hit(g.endMs*(0.3+0.625*float64(n)/float64(len(ledgers)-1)), "switch", ledger, "")
	}
}
