package workload

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Trouble is the part of a workload that its figures are about.
type Trouble struct {
	FromMs  float64 `json:"from_ms"`
	UntilMs float64 `json:"until_ms"`
	// Members are those who send more than usual in it, if only some do.
	Members []string `json:"members,omitzero"`
}

func (t *Trouble) check() error {
	for _, member := range t.Members {
		if !slices.Contains(Members, member) {
			return fmt.Errorf("the trouble's member %.80q is not a member", member)
		}
	}
	return cmp.Or(within("from_ms", t.FromMs, 0, MaxMs), within("until_ms", t.UntilMs, t.FromMs, MaxMs))
}

// overFourSites makes a mix whose hot keys move and whose tariffs change, and which has some troubles at once. They begin after
// about 10 s and end 15 s before the run does, or take the middle half of a short run.
func overFourSites(m *Mix, troubles ...script) {
	m.Sites, m.Rate = "four-sites", 10_000
	m.script = func(g *generator) {
		g.trouble = &Trouble{FromMs: min(10_000, g.endMs/4) * g.between(1, 1.1), UntilMs: g.endMs - min(15_000, g.endMs/4)}
		restless(g)
		for _, trouble := range troubles {
			trouble(g)
		}
	}
}

func troubled(troubles ...script) func(*Mix, []string) {
	return func(m *Mix, _ []string) { overFourSites(m, troubles...) }
}

// atSite gives the site that a mix's name has to each of its troubles.
func atSite(troubles ...func(g *generator, site string)) func(*Mix, []string) {
	return func(m *Mix, args []string) {
		overFourSites(m, func(g *generator) {
			for _, trouble := range troubles {
				trouble(g, args[0])
			}
		})
	}
}

// restless moves the hot accounts, countries and insurers every few seconds, and changes the tariff of a busy country.
func restless(g *generator) {
	const hottest = 10
	g.repeat(0, g.endMs, func() float64 { return g.between(3000, 7000) }, func() {
		for _, z := range []zipf{g.accounts, g.countries, g.insurers} {
			for rank := range min(hottest, len(z.ranked)) {
				other := g.random.IntN(len(z.ranked))
				z.ranked[rank], z.ranked[other] = z.ranked[other], z.ranked[rank]
			}
		}
	})
	g.repeat(0, g.endMs, func() float64 { return g.between(2000, 6000) }, func() { g.setTariff(pick(g, g.regions), g.country()) })
}

// extra sends more deals during the trouble.
func (g *generator) extra(perSecond float64, payer func() int) {
	g.repeat(g.trouble.FromMs, g.trouble.UntilMs, g.poissonGaps(perSecond), func() { g.deal(pick(g, g.regions), payer()) })
}

// jump sends a quarter of the rate, and for 10 s four members send the other three quarters.
func jump(m *Mix, _ []string) {
	const lastsMs, senders = 10_000, 4
	overFourSites(m, func(g *generator) {
		g.trouble.UntilMs = min(g.trouble.UntilMs, g.trouble.FromMs+lastsMs)
		members := g.random.Perm(min(len(Institutions), g.Accounts))[:senders]
		for _, member := range members {
			g.trouble.Members = append(g.trouble.Members, signer(member))
		}
		g.extra(g.Rate*3/4, func() int {
			member := pick(g, members)
			if account := g.accounts.draw()/len(Institutions)*len(Institutions) + member; account < g.Accounts {
				return account
			}
			return member
		})
		g.Rate /= 4
	})
	m.Rate, m.Duration = 20_000, 36*time.Second
}

// swamp sends half of the rate, and five times the rate during the trouble.
func swamp(patience time.Duration) func(*Mix, []string) {
	return func(m *Mix, _ []string) {
		overFourSites(m, func(g *generator) {
			g.extra(g.Rate*4.5, g.payer)
			g.Rate /= 2
		})
		m.Duration, m.Patience = 40*time.Second, patience
	}
}
