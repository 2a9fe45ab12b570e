package workload

import "harbourline.example/calltree/internal/testing/fault"

// limping has the leader of cash, which most deals need, limp after the first third of the run.
func limping(kind string, ms *float64) script {
	return func(g *generator) {
		g.fault(g.endMs/3, fault.Fault{Kind: kind, Ledger: "cash", Validator: fault.Leader, Ms: ms})
	}
}

// rollingRestart restarts one validator of each ledger at a time, after a quiet part to compare with.
func rollingRestart(g *generator) {
	fromMs, _ := g.window()
	ledgers := g.ledgers()
	for n, ledger := range ledgers {
		seats := g.size(ledger).Seats()
		for seat := range seats {
			turn := float64(seat) + float64(n)/float64(len(ledgers))
			g.hit(fromMs+(g.endMs-fromMs)*turn/float64(seats+1), "restart", ledger, fault.Seat((n+seat)%seats))
		}
	}
}
