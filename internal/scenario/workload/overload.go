package workload

import (
	"time"

	"harbourline.example/calltree/internal/testing/fault"
)

// surge sends half of the rate, and some times the rate in the middle half of the run.
func surge(times float64) script {
	return func(g *generator) {
		g.repeat(g.endMs/4, g.endMs*3/4, g.poissonGaps(g.Rate*(times-0.5)), func() { g.deal(pick(g, g.regions), g.payer()) })
		g.Rate /= 2
	}
}

// away takes a ledger's quorum from a fifteenth of the run until two fifteenths are left, which is two minutes by default.
func away(m *Mix, args []string) {
	m.Duration = 150 * time.Second
	m.script = func(g *generator) {
		g.fault(g.endMs/15, fault.Fault{Kind: "split", Ledger: args[0]})
		g.fault(g.endMs*13/15, fault.Fault{Kind: "heal"})
		bystanders(g)
	}
}
