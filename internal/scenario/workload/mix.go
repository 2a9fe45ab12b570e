package workload

import (
	"cmp"
	"fmt"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/fault"
)

// Mix describes a workload to generate. The same Mix always gives the same lines.
type Mix struct {
	Rate     float64 // deals a second, over all regions
	Duration time.Duration
	Seed     uint64
	Regions  int
	Seats    fault.Seats   // of the ledgers that its faults are for
	Accounts int           // in each region
	Cargoes  int           // in each region, if that is more than the deals need
	Skew     float64       // the Zipf exponent of accounts, countries and insurers; 0 draws them evenly
	Burst    float64       // deals arrive this many times faster for a part of every two seconds, and not at all in the rest
	Resale   float64       // the share of sales that resell a cargo bought a few seconds before
	Reads    float64       // committed reads for each deal
	Pools    int           // how many pools the finance deals are spread over
	Deadline time.Duration // of each attempt
	Patience time.Duration
	// UUIDs is the share of calls whose id is a UUIDv7. Each is dated when it is due, in a run that starts at UUIDsFromMs.
	// If that is zero, Generate takes the present.
	UUIDs       float64
	UUIDsFromMs int64
	// Sites names the validators' layout, if they are at distant sites.
	Sites string

	// script adds faults and special traffic. It runs before the first line.
	script script
}

// Standard is the scenario's standard mix.
func Standard() Mix {
	return Mix{
		Rate: 3000, Duration: time.Minute, Seed: 1, Regions: 1, Accounts: 100_000,
		Skew: 1, Burst: 1, Reads: 0.1, Pools: 1, Deadline: DefaultDeadline, Patience: DefaultPatience,
	}
}

// The largest mix that can be generated.
const (
	maxRate      = 1_000_000
	maxAccounts  = 100_000_000
	maxDeals     = 1_000_000_000
	latestUUIDMs = 1 << 47
)

func (m Mix) check() error {
	if m.Sites != "" && layouts[m.Sites] == nil {
		return fmt.Errorf("the sites are %.80q, not four-sites or regions", m.Sites)
	}
	return cmp.Or(
		within("the rate", m.Rate, 0, maxRate),
		within("the duration in seconds", m.Duration.Seconds(), 0.001, MaxMs/1000),
		within("the number of deals", m.Rate*m.Duration.Seconds(), 0, maxDeals),
		within("regions", m.Regions, 1, MaxRegions),
		within("accounts", m.Accounts, 10, maxAccounts),
		within("cargoes", m.Cargoes, 0, MaxRecords),
		within("the skew", m.Skew, 0, 3),
		within("the burst", m.Burst, 1, 1000),
		within("the share of resales", m.Resale, 0, 1),
		within("reads for each deal", m.Reads, 0, 1000),
		within("the share of UUIDs", m.UUIDs, 0, 1),
		within("the time of UUIDs", m.UUIDsFromMs, 0, latestUUIDMs),
		within("pools", m.Pools, 1, len(Pools)),
		within("the deadline in seconds", m.Deadline.Seconds(), 0.001, limits.DeadlineMs/1000),
		within("the patience in seconds", m.Patience.Seconds(), 0, MaxMs/1000),
	)
}

// Generate makes the workload. It goes through the lines once, since the genesis must have every cargo that they use.
func (m Mix) Generate() (*Workload, error) {
	if err := m.check(); err != nil {
		return nil, err
	}
	m.UUIDsFromMs = cmp.Or(m.UUIDsFromMs, time.Now().UnixMilli())
	w := &Workload{Seed: &m.Seed, Genesis: Genesis{Accounts: m.Accounts, Cargoes: m.Cargoes}}
	if m.Regions > 1 {
		w.Genesis.Regions = m.Regions
	}
	w.Lines = func(yield func(*Line, error) bool) {
		newGenerator(m).run(func(line *Line) bool { return yield(line, nil) })
	}
	trial := newGenerator(m)
	trial.run(func(line *Line) bool {
		w.note(line)
		return true
	})
	for i, line := range w.Faults {
		if err := cmp.Or(line.Check(w.Genesis.Ledgers()), checkOutage(w.Faults[:i+1])); err != nil {
			return nil, fmt.Errorf("the workload's fault %q: %w", line.String(), err)
		}
	}
	for _, region := range trial.regions {
		w.Genesis.Cargoes = max(w.Genesis.Cargoes, region.cargoes)
	}
	w.Genesis.Balances, w.Trouble = trial.balances, trial.trouble
	return w, nil
}
