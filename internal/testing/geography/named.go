package geography

import (
	"fmt"
	"slices"
)

// The sites of FourSites.
const (
	London    = "london"
	Frankfurt = "frankfurt"
	Amsterdam = "amsterdam"
	Virginia  = "virginia"
)

// FourSites gives each ledger two seats in London, two in Frankfurt, one in Amsterdam and two in Virginia, so that it outlives
// any one of them. The ledgers' first seats are at different sites, and two of six are in Virginia, as tools/consortium.sh
// would have it. The round trips are Azure's published medians.
func FourSites(ledgers []string) *Layout {
	hosts := Sites{London, London, Frankfurt, Frankfurt, Amsterdam, Virginia, Virginia}
	l := &Layout{Ledgers: map[string]Sites{}, RoundTripMs: map[string]float64{
		"london frankfurt": 17, "london amsterdam": 15, "london virginia": 80,
		"frankfurt amsterdam": 14, "frankfurt virginia": 95, "amsterdam virginia": 86,
	}}
	for n, ledger := range ledgers {
		first := len(hosts) - 1 - n%len(hosts)
		l.Ledgers[ledger] = slices.Concat(hosts[first:], hosts[:first])
	}
	return l
}

// Apart gives each of some ledgers' seats a site of its own, with one round trip between any two.
func Apart(ledgers []string, seats int, roundTripMs float64) *Layout {
	l := &Layout{Ledgers: map[string]Sites{}, RoundTripMs: map[string]float64{}}
	for _, ledger := range ledgers {
		for seat := range seats {
			site := fmt.Sprint(ledger, "-", seat)
			for _, other := range l.SiteNames() {
				l.RoundTripMs[site+" "+other] = roundTripMs
			}
			l.Ledgers[ledger] = append(l.Ledgers[ledger], site)
		}
	}
	return l
}
