package workload

import "slices"

// movingHeat has one account pay for half of all deals, and moves on to another every few seconds.
func movingHeat(g *generator) {
	hot := g.random.IntN(g.Accounts)
	g.every(5000, func() { hot = g.random.IntN(g.Accounts) })
	g.payer = func() int {
		if g.chance(0.5) {
			return hot
		}
		return g.accounts.draw()
	}
}

// dryAccount sends a fifth more deals, all paid from one balance, which is refilled with about half of what they ask.
func dryAccount(g *generator) {
	const (
		currency      = "EUR"
		amount        = 100_000
		refillEveryMs = 1000
	)
	home, perSecond := g.regions[0], g.Rate/5
	dry, donor := g.accounts.ranked[g.Accounts-1], g.accounts.ranked[g.Accounts-2]
	refill := max(1, int64(perSecond/2)) * amount
	g.balances[BalanceKey+Account(dry)+"/"+currency] = refill
	g.every(refillEveryMs, func() { g.transfer(home, donor, dry, refill, currency) })
	g.poisson(perSecond, func() {
		g.call(Remit, payment(dry, g.accounts.drawExcept(dry), amount, currency).text("country", g.country()), signer(dry))
	})
}

// hotRow sends every deal through one country. Its tariff is rewritten, and the hot pool read, in turn.
func hotRow(g *generator) {
	const everyMs = 2000
	g.countries = newZipf(g.random, 1, 0)
	g.every(everyMs, func() {
		g.setTariff(g.regions[0], g.country())
		g.at(g.nowMs+everyMs/2, func() { g.call(Statement, newObject().text("pool", Pools[0]), pick(g, Institutions)) })
	})
}

const foughtOver = 8

// contention asks more of each cargo than its lock can serve, unless deals take under a tenth of a second.
func contention(g *generator) {
	for range foughtOver {
		g.poisson(10, g.fight())
	}
}

func brawls(g *generator) {
	const everyMs, calls = 10_000, 12
	for n := range foughtOver {
		blow := g.fight()
		g.repeat(-everyMs*float64(n)/foughtOver, g.endMs, func() float64 { return everyMs }, func() {
			for range calls {
				blow()
			}
		})
	}
}

// fight returns a step in which one of two parties blindly sells, finances, repays or inspects one cargo. An inspection
// locks the cargo and then its loan, and a repayment the loan and then its cargo.
func (g *generator) fight() func() {
	home := g.regions[0]
	fresh := g.freshCargo(home)
	parties := []int{fresh.owner, g.accounts.drawExcept(fresh.owner)}
	return func() {
		if g.chance(0.5) {
			slices.Reverse(parties)
		}
		switch from := (holding{cargo: fresh.cargo, owner: parties[0]}); g.random.IntN(4) {
		case 0:
			g.sell(home, from, parties[1], "")
		case 1:
			g.finance(home, from, parties[1])
		case 2:
			g.repay(home, from)
		default:
			g.inspect(home, from.cargo)
		}
	}
}

// overload takes the rate for what the network can carry.
// flood has the first institution's accounts send remittances that are not retried.
func flood(g *generator) {
	g.poisson(g.Rate*10, func() {
		payer := g.random.IntN(g.Accounts) / len(Institutions) * len(Institutions)
		patience := g.Patience
		g.Patience = 0
		g.remit(g.regions[0], payer, g.accounts.drawExcept(payer))
		g.Patience = patience
	})
}

// bystanders adds calls that need only one or two ledgers, so that some calls need none that is missing.
func bystanders(g *generator) {
	home := g.regions[0]
	g.poisson(g.Rate/20, func() {
		payer := g.accounts.draw()
		g.transfer(home, payer, g.accounts.drawExcept(payer), g.amount(), pick(g, Currencies))
	})
	g.poisson(g.Rate/20, func() { g.inspect(home, g.freshCargo(home).cargo) })
}
