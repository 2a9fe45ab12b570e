// Package sites says where a ledger's validators are, and whether the ledger would outlive the loss of any one site.
package sites

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Of returns a validator's site, or nothing if it has named none.
func Of(placements []*wire.Placement, validator string) string {
	if i := slices.IndexFunc(placements, func(p *wire.Placement) bool { return p.Validator == validator }); i >= 0 {
		return placements[i].Site
	}
	return ""
}

// With returns a new list, in the order of the validators' names, in which one validator has another site or none.
func With(placements []*wire.Placement, changed *wire.Placement) []*wire.Placement {
	replaced := func(p *wire.Placement) bool { return p.Validator == changed.Validator }
	placements = slices.DeleteFunc(slices.Clone(placements), replaced)
	if changed.Site != "" {
		placements = append(placements, changed)
	}
	slices.SortFunc(placements, func(a, b *wire.Placement) int { return cmp.Compare(a.Validator, b.Validator) })
	return placements
}

// Layout has the names of a set's validators by site. Those that have named none are under the empty name.
type Layout map[string][]string

// NewLayout sorts a set's validators into their sites.
func NewLayout(set *wire.ValidatorSet, placements []*wire.Placement) Layout {
	layout := Layout{}
	for _, validator := range set.GetValidators() {
		site := Of(placements, validator.GetName())
		layout[site] = append(layout[site], validator.GetName())
	}
	return layout
}

// Named returns the sites in order.
func (l Layout) Named() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l)), func(site string) bool { return site == "" })
}

// String gives each site with its number of seats.
func (l Layout) String() string {
	var counts []string
	for _, site := range l.Named() {
		counts = append(counts, fmt.Sprintf("%d in %s", len(l[site]), site))
	}
	if unnamed := len(l[""]); unnamed > 0 {
		counts = append(counts, fmt.Sprintf("%d not named", unnamed))
	}
	return strings.Join(counts, ", ")
}

func sized(seats int) *wire.ValidatorSet {
	return &wire.ValidatorSet{Validators: make([]*wire.Validator, seats)}
}

// Warnings says which sites would stop the ledger if they were lost, and what to change. It says nothing of a ledger that would
// outlive any, or whose validators name no sites at all.
func (l Layout) Warnings() (warnings []string) {
	named, seats := l.Named(), len(l[""])
	for _, site := range named {
		seats += len(l[site])
	}
	faulty := sized(seats).Faulty()
	for _, site := range named {
		if here := l[site]; len(here) > faulty {
			warnings = append(warnings, fmt.Sprintf(
				"losing site %s would stop the ledger: it has %d of the %d seats (%s), and only %d may fail",
				site, len(here), seats, strings.Join(here, ", "), faulty))
		}
	}
	if len(warnings) > 0 {
		warnings = append(warnings, "to outlive any one site, "+l.remedy(seats))
	}
	if unnamed := l[""]; len(named) > 0 && len(unnamed) > 0 {
		warnings = append(warnings,
			"no site is named for "+strings.Join(unnamed, ", ")+", so the loss of one may cost more seats than it seems")
	}
	return warnings
}

// remedy gives the fewest moves that would do, and else the fewest seats to add. A site that is not named is taken to be apart.
func (l Layout) remedy(seats int) string {
	faulty := sized(seats).Faulty()
	var from, to []string
	var excess, largest int
	for _, site := range l.Named() {
		largest = max(largest, len(l[site]))
		if over := len(l[site]) - faulty; over > 0 {
			from, excess = append(from, fmt.Sprintf("%d from %s", over, site)), excess+over
		}
	}
	for _, site := range l.Named() {
		if moved := min(excess, faulty-len(l[site])); moved > 0 {
			to, excess = append(to, fmt.Sprintf("%d to %s", moved, site)), excess-moved
		}
	}
	switch fresh := (excess + faulty - 1) / max(faulty, 1); {
	case fresh == 1:
		to = append(to, fmt.Sprintf("%d to a new site", excess))
	case fresh > 1:
		to = append(to, fmt.Sprintf("%d to %d new sites", excess, fresh))
	}
	remedy := fmt.Sprintf("move seats so that no site has more than %d: %s; %s",
		faulty, strings.Join(from, ", "), strings.Join(to, ", "))
	for grown := seats + 1; grown <= limits.MostSeats; grown++ {
		if sized(grown).Faulty() >= largest {
			return fmt.Sprintf("%s. Or grow to %d seats, with no more than %d in any site", remedy, grown, largest)
		}
	}
	return remedy
}
