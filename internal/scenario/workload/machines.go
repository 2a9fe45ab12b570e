package workload

import (
	"slices"

	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/testing/geography"
)

// machine is one of the seven at the four sites. It has a seat of every ledger.
type machine struct {
	site string
	// nth counts the machines before it at its site.
	nth int
}

var machines = []machine{
	{geography.London, 0}, {geography.London, 1}, {geography.Frankfurt, 0}, {geography.Frankfurt, 1},
	{geography.Amsterdam, 0}, {geography.Virginia, 0}, {geography.Virginia, 1},
}

func (g *generator) fourSites() *geography.Layout { return FourSites(Genesis{Regions: g.Regions}) }

// seatsOf leaves out the ledgers that are too small to have a seat on the machine.
func (g *generator) seatsOf(m machine) (seats []fault.End) {
	layout := g.fourSites()
	for _, ledger := range g.ledgers() {
		before := 0
		for seat := range g.size(ledger).Seats() {
			if layout.SiteOf(ledger, seat) != m.site {
				continue
			}
			if before == m.nth {
				seats = append(seats, fault.End{Ledger: ledger, Seat: seat})
			}
			before++
		}
	}
	return seats
}

// machinesOutside returns those at none of some sites, in a random order.
func (g *generator) machinesOutside(sites ...string) []machine {
	others := slices.DeleteFunc(slices.Clone(machines), func(m machine) bool { return slices.Contains(sites, m.site) })
	g.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// afflict gives a fault to all of a machine's validators for a time.
func (g *generator) afflict(m machine, f fault.Fault, fromMs, untilMs float64) {
	for _, seat := range g.seatsOf(m) {
		f.Ledger, f.Validator = seat.Ledger, fault.Seat(seat.Seat)
		g.fault(fromMs, f)
		g.hit(untilMs, "recover", f.Ledger, f.Validator)
	}
}

// spells fills the trouble with spells, and rests between them. Each spell returns how long it would last.
func (g *generator) spells(restMs func() float64, spell func() (lastsMs float64, begin func(fromMs, untilMs float64))) {
	for fromMs := g.trouble.FromMs; fromMs < g.trouble.UntilMs; {
		lastsMs, begin := spell()
		begin(fromMs, min(fromMs+lastsMs, g.trouble.UntilMs))
		fromMs += lastsMs + restMs()
	}
}

func (g *generator) silence(site string, fromMs, untilMs float64) {
	g.fault(fromMs, fault.Fault{Kind: "outage", Site: site})
	g.fault(untilMs, fault.Fault{Kind: "heal"})
}

func lost(g *generator, site string) { g.silence(site, g.trouble.FromMs, g.trouble.UntilMs) }

// flapping has a site away and back for 0.2 to 4 s at a time.
func flapping(g *generator, site string) {
	awhile := func() float64 { return g.between(200, 4000) }
	g.spells(awhile, func() (float64, func(float64, float64)) {
		return awhile(), func(fromMs, untilMs float64) { g.silence(site, fromMs, untilMs) }
	})
}

// twoSick sickens a machine on each side of the ocean, but none at the site. They are not stopped at the same moments.
func twoSick(g *generator, site string) {
	sick := g.machinesOutside(site, geography.Virginia)[:2]
	if site != geography.Virginia {
		sick[1] = machine{geography.Virginia, g.random.IntN(2)}
	}
	for _, m := range sick {
		g.afflict(m, fault.Fault{Kind: "sicken"}, min(g.trouble.FromMs+g.between(0, 500), g.trouble.UntilMs), g.trouble.UntilMs)
	}
}

// ailment is a fault of a machine, with the least and the most time that a spell of it lasts.
type ailment struct {
	fault.Fault
	leastMs, mostMs float64
}

var (
	throttled = ailment{fault.Fault{Kind: "throttle"}, 1000, 4000}
	slowDisk  = ailment{fault.Fault{Kind: "slow-disk", Ms: new(50.0)}, 1000, 4000}
	frozen    = ailment{fault.Fault{Kind: "pause"}, 150, 700}
)

// ailing gives spells of some ailments to one European machine that is not at the site.
func ailing(ailments ...ailment) func(*generator, string) {
	return func(g *generator, site string) {
		m := g.machinesOutside(site, geography.Virginia)[0]
		g.spells(func() float64 { return g.between(500, 3000) }, func() (float64, func(float64, float64)) {
			a := pick(g, ailments)
			return g.between(a.leastMs, a.mostMs), func(fromMs, untilMs float64) { g.afflict(m, a.Fault, fromMs, untilMs) }
		})
	}
}

func anywhere(trouble func(*generator, string)) script { return func(g *generator) { trouble(g, "") } }

func halfTheCores(g *generator) {
	g.fault(g.trouble.FromMs, fault.Fault{Kind: "cores", Percent: new(50.0)})
	g.fault(g.trouble.UntilMs, fault.Fault{Kind: "cores", Percent: new(100.0)})
}
