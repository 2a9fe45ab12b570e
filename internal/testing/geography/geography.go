// Package geography says at which sites validators are, and how far those are apart. Devnets and simulators share it.
package geography

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
)

const (
	mostSites     = 64
	longestTripMs = 60_000
)

// Layout has either Seats or Ledgers. Its JSON form is that of a workload's sites fault.
type Layout struct {
	// Seats places every ledger alike.
	Seats Sites `json:"seats,omitzero"`
	// Ledgers places each ledger by itself.
	Ledgers map[string]Sites `json:"ledgers,omitzero"`
	// RoundTripMs has each pair of sites once, with a space between their names.
	RoundTripMs map[string]float64 `json:"round_trip_ms,omitzero"`
}

// Sites are taken in turn by a ledger's seats. In JSON, a list of one is written as a string.
type Sites []string

// MarshalJSON implements json.Marshaler.
func (s Sites) MarshalJSON() ([]byte, error) {
	if len(s) == 1 {
		return json.Marshal(s[0])
	}
	return json.Marshal([]string(s))
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Sites) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		*s = Sites{""}
		return json.Unmarshal(data, &(*s)[0])
	}
	return json.Unmarshal(data, (*[]string)(s))
}

// SiteOf returns the site of a seat.
func (l *Layout) SiteOf(ledger string, seat int) string {
	sites := l.Seats
	if l.Ledgers != nil {
		sites = l.Ledgers[ledger]
	}
	if len(sites) == 0 || seat < 0 {
		return ""
	}
	return sites[seat%len(sites)]
}

// SiteNames returns every site that has a seat, sorted.
func (l *Layout) SiteNames() []string {
	names := slices.Concat(l.Seats, slices.Concat(slices.Collect(maps.Values(l.Ledgers))...))
	slices.Sort(names)
	return slices.Compact(names)
}

// Delay returns the time that a message takes from one site to another.
func (l *Layout) Delay(from, to string) time.Duration {
	return time.Duration(max(l.RoundTripMs[from+" "+to], l.RoundTripMs[to+" "+from]) * float64(time.Millisecond) / 2)
}

// Fits reports what is wrong with a layout that is meant for these ledgers.
func (l *Layout) Fits(ledgers []string) error {
	if (l.Seats == nil) == (l.Ledgers == nil) {
		return errors.New(`give either "seats" or "ledgers"`)
	}
	for _, name := range slices.Sorted(maps.Keys(l.Ledgers)) {
		if !slices.Contains(ledgers, name) {
			return fmt.Errorf("there is no ledger %.80q", name)
		}
	}
	for _, name := range ledgers {
		if l.SiteOf(name, 0) == "" {
			return fmt.Errorf("%s has no site", name)
		}
	}
	sites := l.SiteNames()
	if len(sites) > mostSites {
		return fmt.Errorf("there may be %d sites, not %d", mostSites, len(sites))
	}
	for _, site := range sites {
		if site == "" || strings.ContainsFunc(site, unicode.IsSpace) {
			return fmt.Errorf("the name of a site is one word, not %.80q", site)
		}
	}
	return l.checkTrips(sites)
}

// checkTrips allows trips to sites that have no seat, so that one table can serve several layouts.
func (l *Layout) checkTrips(sites []string) error {
	has := func(a, b string) bool { _, given := l.RoundTripMs[a+" "+b]; return given }
	for _, pair := range slices.Sorted(maps.Keys(l.RoundTripMs)) {
		ends, ms := strings.Split(pair, " "), l.RoundTripMs[pair]
		switch {
		case len(ends) != 2 || ends[0] == ends[1]:
			return fmt.Errorf("round_trip_ms has %.80q, which is not two sites with a space between them", pair)
		case has(ends[1], ends[0]):
			return fmt.Errorf("round_trip_ms has %.80q in both orders", pair)
		case !(0 <= ms && ms <= longestTripMs):
			return fmt.Errorf("the round trip %.80q is %v ms, and must be from 0 to %d", pair, ms, longestTripMs)
		}
	}
	for i, a := range sites {
		for _, b := range sites[i+1:] {
			if !has(a, b) && !has(b, a) {
				return fmt.Errorf("round_trip_ms lacks %.80q", a+" "+b)
			}
		}
	}
	return nil
}
