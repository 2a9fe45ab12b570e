package workload

import "time"

// Demo is a short, light standard mix that begins with two insured sales. The first can commit. The second buyer is
// short of euros, which comes out only when the other ledgers have done their parts.
func Demo() Mix {
	m := Standard()
	m.Rate, m.Duration, m.Accounts = 50, 8*time.Second, 1000
	m.script = func(g *generator) {
		const rich, poor = 42, 43
		g.balances[BalanceKey+Account(poor)+"/EUR"] = 50_000
		for _, buyer := range []int{rich, poor} {
			from := g.freshCargo(g.regions[0])
			args, _ := g.trade(from, buyer, 1_000_000, "NL")
			g.call(Sell, args.text("currency", "EUR").text("insurer", Insurers[0]), signer(buyer), signer(from.owner))
		}
	}
	return m
}
