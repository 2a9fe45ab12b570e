package geography

import (
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/wire"
)

// Hop returns the time that the wires alone take from a leader's proposal until a site has a quorum's shares of the block. The
// proposal goes to every seat, their votes go to every seat, and each sends its share once it has a quorum of those.
func (l *Layout) Hop(set *wire.ValidatorSet, leaderSite, destination string) time.Duration {
	fromQuorum := func(to string, sentAt func(from string) time.Duration) time.Duration {
		var arrivals []time.Duration
		for seat := range set.Seats() {
			from := l.SiteOf(set.Ledger, seat)
			arrivals = append(arrivals, sentAt(from)+l.Delay(from, to))
		}
		slices.Sort(arrivals)
		return arrivals[set.Quorum()-1]
	}
	votes := func(site string) time.Duration { return l.Delay(leaderSite, site) }
	return fromQuorum(destination, func(site string) time.Duration { return fromQuorum(site, votes) })
}

// Without returns the layout with a site as far from the others as any can be.
func (l *Layout) Without(site string) *Layout {
	rest := *l
	rest.RoundTripMs = map[string]float64{}
	for pair, ms := range l.RoundTripMs {
		if slices.Contains(strings.Fields(pair), site) {
			ms = longestTripMs
		}
		rest.RoundTripMs[pair] = ms
	}
	return &rest
}
