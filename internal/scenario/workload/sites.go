package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/testing/geography"
)

// FourSites spreads every ledger over four sites, in the order in which tools/consortium.sh founds them.
func FourSites(first Genesis) *geography.Layout {
	var ledgers []string
	for region := Region(0); first.Has(region); region++ {
		for _, kind := range []string{Cash, Title, FX, Customs, Insurance, Pool} {
			ledgers = append(ledgers, region.Name(kind))
		}
	}
	return geography.FourSites(ledgers)
}

// WorldRegions keeps each ledger in one city, with the cities on three continents. The round trips are Azure's published medians.
func WorldRegions(first Genesis) *geography.Layout {
	cities := map[string]string{
		Cash: "london", FX: "london", Insurance: "dubai", Title: "singapore", Customs: "singapore", Pool: "virginia",
	}
	layout := &geography.Layout{Ledgers: map[string]geography.Sites{}, RoundTripMs: map[string]float64{
		"london dubai": 119, "london singapore": 169, "london virginia": 80,
		"dubai singapore": 80, "dubai virginia": 184, "singapore virginia": 236,
	}}
	for _, ledger := range first.Ledgers() {
		_, kind := SplitRegion(ledger)
		layout.Ledgers[ledger] = geography.Sites{cities[kind]}
	}
	return layout
}

// layouts are the values of Mix.Sites.
var layouts = map[string]func(Genesis) *geography.Layout{"four-sites": FourSites, "regions": WorldRegions}

func (g *generator) place() {
	if layout := layouts[g.Sites]; layout != nil {
		g.fault(0, fault.Fault{Kind: "sites", Layout: layout(Genesis{Regions: g.Regions})})
	}
}

// checkOutage refuses the last of some faults if it is an outage of a site that is not there by then.
func checkOutage(faults []*Line) error {
	outage := faults[len(faults)-1]
	if outage.Kind != "outage" {
		return nil
	}
	for _, line := range slices.Backward(faults) {
		if line.Kind == "delay" {
			break
		}
		if line.Kind != "sites" {
			continue
		}
		if sites := line.SiteNames(); !slices.Contains(sites, outage.Site) {
			return fmt.Errorf("outage: site is %.80q, not one of %s", outage.Site, strings.Join(sites, ", "))
		}
		return nil
	}
	return errors.New("an outage needs a sites fault before it, with no delay fault in between")
}

// loseSite silences one of the four sites for the middle three fifths of the run.
func loseSite(m *Mix, site string) {
	m.Sites, m.Duration = "four-sites", 100*time.Second
	m.script = func(g *generator) {
		g.fault(g.endMs/5, fault.Fault{Kind: "outage", Site: site})
		g.fault(g.endMs*4/5, fault.Fault{Kind: "heal"})
	}
}
