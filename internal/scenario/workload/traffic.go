package workload

import (
	"math"
)

const (
	repayAfterMs   = 5000
	resellAfterMs  = 2000
	secondOfferMs  = 50
	readWithinMs   = 1000
	burstPeriodMs  = 2000
	rateEveryMs    = 100
	tariffEveryMs  = 5000
	secondOffers   = 0.01
	abroadShare    = 0.3
	advancePercent = 80
)

// region is what the generator remembers of one region.
type region struct {
	Region
	cargoes int       // how many have been used
	loans   []holding // financed and not repaid, oldest first
	bought  []holding // for resale, oldest first
}

// holding is a cargo, with who will own it if a deal that was due at sinceMs commits.
type holding struct {
	cargo, owner int
	sinceMs      float64
}

func (g *generator) standardTraffic() {
	g.arrivals(g.Rate, func() { g.deal(pick(g, g.regions), g.payer()) })
	for _, home := range g.regions {
		for _, currency := range Currencies[1:] {
			rate := firstRates[currency]
			g.every(rateEveryMs, func() {
				rate += g.random.Int64N(2*(rate/1000)+1) - rate/1000
				g.call(home.Name(SetRate), newObject().text("currency", currency).number("rate", rate), RateFeed)
			})
		}
		g.every(tariffEveryMs, func() { g.setTariff(home, pick(g, Countries)) })
	}
}

// arrivals runs a step at Poisson times. A burst squeezes each period's arrivals into the start of the period.
func (g *generator) arrivals(perSecond float64, do func()) {
	gap := g.poissonGaps(perSecond)
	var evenMs, lastMs float64
	g.repeat(0, g.endMs, func() float64 {
		evenMs += gap()
		intoPeriod := math.Mod(evenMs, burstPeriodMs)
		waitMs := evenMs - intoPeriod + intoPeriod/g.Burst - lastMs
		lastMs += waitMs
		return waitMs
	}, do)
}

// deal emits one deal of the standard mix. The account is the buyer or the payer.
func (g *generator) deal(home *region, account int) {
	switch share := g.random.Float64(); {
	case share < 0.3:
		g.sale(home, account, "")
	case share < 0.5:
		g.sale(home, account, g.insurer())
	case share < 0.8:
		g.remit(home, account, g.accounts.drawExcept(account))
	case share >= 0.95 && g.ripe(home.loans, repayAfterMs):
		g.repay(home, takeOldest(&home.loans))
	default:
		home.loans = append(home.loans, g.finance(home, g.freshCargo(home), account))
	}
}

func (g *generator) ripe(queue []holding, ageMs float64) bool {
	return len(queue) > 0 && queue[0].sinceMs+ageMs <= g.nowMs
}

func takeOldest(queue *[]holding) holding {
	oldest := (*queue)[0]
	*queue = (*queue)[1:]
	return oldest
}

// freshCargo scatters its picks over a registry that was asked to be large, so that no cache can hold them.
func (g *generator) freshCargo(home *region) holding {
	const stride = 1_618_033_999 // a prime above MaxRecords, so no cargo comes twice
	cargo := home.cargoes
	home.cargoes++
	if cargo < g.Cargoes {
		cargo = cargo * stride % g.Cargoes
	}
	return holding{cargo: cargo, owner: cargo % g.Accounts}
}

func (g *generator) sale(home *region, buyer int, insurer string) {
	var from holding
	if g.ripe(home.bought, resellAfterMs) {
		from = takeOldest(&home.bought)
	} else {
		from = g.freshCargo(home)
	}
	to := g.sell(home, from, buyer, insurer)
	switch {
	case g.chance(secondOffers):
		g.at(g.nowMs+g.random.Float64()*secondOfferMs, func() {
			g.sell(home, from, g.accounts.drawExcept(to.owner, from.owner), insurer)
		})
	case g.chance(g.Resale):
		home.bought = append(home.bought, to)
	}
}

// trade begins the arguments of a sale or a finance deal. A buyer who owns the cargo already is drawn again.
func (g *generator) trade(from holding, buyer int, price int64, country string) (object, holding) {
	if buyer == from.owner {
		buyer = g.accounts.drawExcept(from.owner)
	}
	args := newObject().text("cargo", cargoName(from.cargo)).text("seller", Account(from.owner)).
		text("buyer", Account(buyer)).number("price", price).text("country", country)
	return args, holding{cargo: from.cargo, owner: buyer, sinceMs: g.nowMs}
}

func (g *generator) sell(home *region, from holding, buyer int, insurer string) holding {
	args, to := g.trade(from, buyer, g.amount(), g.country())
	currency := g.currency()
	route := g.route(home, Customs, FX)
	if insurer != "" {
		route = g.route(home, Customs, FX, Insurance)
	}
	args = args.text("currency", currency).text("insurer", insurer).text("via", route.via)
	id := g.call(home.Name(Sell), args, signer(to.owner), signer(from.owner))
	g.readBack(func() []string {
		deal := DealName(home.Name(Sell), signer(to.owner), id)
		return []string{
			route.name(CargoKey + cargoName(to.cargo)), route.name(DeclarationKey + deal), route.name(PositionKey + currency),
			route.balance(to.owner, currency), route.balance(from.owner, USD),
		}
	})
	return to
}

func (g *generator) finance(home *region, from holding, buyer int) holding {
	price, pool, route := g.amount(), pick(g, Pools[:g.Pools]), g.route(home, Customs, Insurance)
	args, to := g.trade(from, buyer, price, g.country())
	args = args.number("advance", price*advancePercent/100).text("pool", pool).text("insurer", g.insurer()).text("via", route.via)
	id := g.call(home.Name(Finance), args, signer(to.owner), signer(from.owner))
	g.readBack(func() []string {
		deal := DealName(home.Name(Finance), signer(to.owner), id)
		return []string{
			route.name(CargoKey + cargoName(to.cargo)), route.name(LoanKey + cargoName(to.cargo)), route.name(PolicyKey + deal),
			route.name(FundsKey + pool), route.balance(to.owner, USD),
		}
	})
	return to
}

func (g *generator) repay(home *region, loan holding) {
	currency, route := g.currency(), g.route(home, FX)
	args := newObject().text("cargo", cargoName(loan.cargo)).text("currency", currency).text("via", route.via)
	g.call(home.Name(Repay), args, signer(loan.owner))
	g.readBack(func() []string {
		return []string{
			route.name(CargoKey + cargoName(loan.cargo)), route.name(LoanKey + cargoName(loan.cargo)),
			route.balance(loan.owner, currency),
		}
	})
}

func (g *generator) remit(home *region, payer, payee int) {
	currency, route := g.currency(), g.route(home, Customs, FX)
	args := payment(payer, payee, g.amount(), currency).text("country", g.country()).text("via", route.via)
	id := g.call(home.Name(Remit), args, signer(payer))
	g.readBack(func() []string {
		deal := DealName(home.Name(Remit), signer(payer), id)
		return []string{route.name(DeclarationKey + deal), route.balance(payer, currency), route.balance(payee, USD)}
	})
}

func (g *generator) transfer(home *region, payer, payee int, amount int64, currency string) {
	g.call(home.Name(Transfer), payment(payer, payee, amount, currency), signer(payer))
}

func payment(payer, payee int, amount int64, currency string) object {
	return newObject().text("payer", Account(payer)).text("payee", Account(payee)).
		number("amount", amount).text("currency", currency)
}

func (g *generator) inspect(home *region, cargo int) {
	g.call(home.Name(Inspect), newObject().text("cargo", cargoName(cargo)), pick(g, Institutions))
}

func (g *generator) setTariff(home *region, country string) {
	args := newObject().text("country", country).number("bps", g.random.Int64N(501)).flag("embargoed", false)
	g.call(home.Name(SetTariff), args, CustomsOfficer)
}

// readBack schedules this deal's share of reads, each of one of the keys that it writes.
func (g *generator) readBack(written func() []string) {
	for left := g.Reads; left > 0 && g.chance(left); left-- {
		key := pick(g, written())
		g.at(g.nowMs+g.random.Float64()*readWithinMs, func() { g.read(key) })
	}
}

// route is a deal's home region, and the ledger of another region that it uses in place of its own, if any.
type route struct {
	home Region
	via  string
}

func (g *generator) route(home *region, kinds ...string) route {
	if g.Regions == 1 || !g.chance(abroadShare) {
		return route{home: home.Region}
	}
	abroad := (int(home.Region) + 1 + g.random.IntN(g.Regions-1)) % g.Regions
	return route{home: home.Region, via: Region(abroad).Name(pick(g, kinds))}
}

func (r route) name(key string) string { return Locate(key, r.home, r.via) }

func (r route) balance(account int, currency string) string {
	return r.name(BalanceKey + Account(account) + "/" + currency)
}

func (g *generator) amount() int64    { return int64(math.Pow(10, 4+3*g.random.Float64())) }
func (g *generator) currency() string { return pick(g, Currencies[1:]) }
func (g *generator) country() string  { return Countries[g.countries.draw()] }
func (g *generator) insurer() string  { return Insurers[g.insurers.draw()] }
