package fleet

import (
	"math/rand/v2"
	"slices"
	"time"

	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/wire"
)

// lay makes the climate's delays the longest of the layout, since the rules' allowances follow from them.
func (f *Fleet) lay() {
	f.near, f.across = leastUnit, leastUnit
	for _, a := range f.Layout.SiteNames() {
		for _, b := range f.Layout.SiteNames() {
			f.across = max(f.across, f.Layout.Delay(a, b))
		}
	}
	for _, config := range f.Ledgers {
		sites := slices.Concat(f.Layout.Seats, f.Layout.Ledgers[config.Ledger.Validators.Ledger])
		for _, a := range sites {
			for _, b := range sites {
				f.near = max(f.near, f.Layout.Delay(a, b))
			}
		}
	}
}

// siteFor puts a newcomer where its seat is, and an observer beside the seat of the same number.
func (g *group) siteFor(member *wire.Validator) string {
	if g.Layout == nil {
		return ""
	}
	view := g.tip().View
	seat := view.Validators.Seat(member.NodeKey)
	if view.Rotation.GetNewcomer().GetName() == member.Name {
		seat = int(view.Rotation.Seat)
	} else if seat < 0 {
		seat = slices.Index(view.Observers, member)
	}
	return g.Layout.SiteOf(g.name, seat)
}

// Outage cuts a site off from the other sites and from clients. Its validators keep running.
func (f *Fleet) Outage(site string, lasts time.Duration) {
	f.Tally["outages"]++
	f.tell("%s is silent for %v", site, lasts)
	f.disturb(lasts)
	var inside, outside []*machine
	for _, m := range f.machines {
		if m.site != site {
			outside = append(outside, m)
			continue
		}
		inside = append(inside, m)
		m.outages++
		f.After(lasts, func() { m.outages-- })
	}
	f.sever(inside, outside, lasts)
	f.sever(outside, inside, lasts)
}

// DrawLayout returns the four sites, or two to five sites at any distances, which need not obey the triangle inequality.
func DrawLayout(random *rand.Rand, ledgers []string) *geography.Layout {
	if random.IntN(3) == 0 {
		layout := geography.FourSites(ledgers)
		for _, name := range ledgers {
			sites := layout.Ledgers[name]
			random.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
		}
		return layout
	}
	sites, trips := []string{"a", "b", "c", "d", "e"}[:2+random.IntN(4)], []float64{1, 6, 9, 17, 17, 40, 80, 160}
	layout := &geography.Layout{Ledgers: map[string]geography.Sites{}, RoundTripMs: map[string]float64{}}
	for i, a := range sites {
		for _, b := range sites[:i] {
			layout.RoundTripMs[a+" "+b] = trips[random.IntN(len(trips))]
		}
	}
	for _, name := range ledgers {
		for range []int{1, 7, 7, 7}[random.IntN(4)] {
			layout.Ledgers[name] = append(layout.Ledgers[name], sites[random.IntN(len(sites))])
		}
	}
	return layout
}

// Leader returns the seat that most of a ledger's validators follow, and its site.
func (f *Fleet) Leader(name string) (seat int, site string) {
	g := f.named(name)
	m := g.followed()
	return g.present().Seat(m.key[:]), m.site
}

func (g *group) followed() *machine {
	seats := g.seated()
	votes := make([]int, len(seats))
	for _, m := range seats {
		if m.replica != nil && m.outages == 0 {
			votes[m.replica.leader%len(seats)]++
		}
	}
	return seats[slices.Index(votes, slices.Max(votes))]
}
