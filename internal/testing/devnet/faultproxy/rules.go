package faultproxy

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/testing/geography"
)

// FirstObserver is the seat in the place of a ledger's first observer: after any real one.
const FirstObserver = limits.MostSeats

// Place is where a validator sits.
type Place struct {
	Ledger string
	Seat   int
}

// site puts each observer beside the seat of the same number.
func (p Place) site(layout *geography.Layout) string {
	return layout.SiteOf(p.Ledger, p.Seat%FirstObserver)
}

// Partition reports whether traffic from one validator to another is dropped.
type Partition func(from, to Place) bool

// Inbound drops what other ledgers send to a ledger.
func Inbound(ledger string) Partition {
	return func(from, to Place) bool { return to.Ledger == ledger && from.Ledger != ledger }
}

// Outbound drops what a ledger sends to other ledgers.
func Outbound(ledger string) Partition {
	return func(from, to Place) bool { return from.Ledger == ledger && to.Ledger != ledger }
}

// Between drops what two ledgers send each other.
func Between(a, b string) Partition {
	return func(from, to Place) bool {
		return from.Ledger == a && to.Ledger == b || from.Ledger == b && to.Ledger == a
	}
}

// Abroad cuts one seat off from the other ledgers.
func Abroad(ledger string, seat int) Partition {
	isIt := func(p Place) bool { return p.Ledger == ledger && p.Seat == seat }
	return func(from, to Place) bool { return from.Ledger != to.Ledger && (isIt(from) || isIt(to)) }
}

// Within cuts a ledger's lowest seats off from its others.
func Within(ledger string, lowSeats int) Partition {
	return func(from, to Place) bool {
		return from.Ledger == ledger && to.Ledger == ledger && (from.Seat < lowSeats) != (to.Seat < lowSeats)
	}
}

// Links cuts single links, in both directions.
func Links(links []fault.Link) Partition {
	cut := map[[2]Place]bool{}
	for _, l := range links {
		a, b := Place(l[0]), Place(l[1])
		cut[[2]Place{a, b}], cut[[2]Place{b, a}] = true, true
	}
	return func(from, to Place) bool { return cut[[2]Place{from, to}] }
}

// Outage cuts a site off from all the others.
func Outage(layout *geography.Layout, site string) Partition {
	return func(from, to Place) bool { return (from.site(layout) == site) != (to.site(layout) == site) }
}

// rules is the state of the network. It does not change: a new one replaces it.
type rules struct {
	partitions                   []Partition
	withinLedger, betweenLedgers time.Duration
	// layout, if it is set, takes the place of those two.
	layout *geography.Layout
	// lossPercent is how many in a hundred of the packets to and from a validator are lost.
	lossPercent map[Place]float64
	replaced    chan struct{}
}

func (r *rules) drops(from, to Place) bool {
	return slices.ContainsFunc(r.partitions, func(drops Partition) bool { return drops(from, to) })
}

func (r *rules) delay(from, to Place) time.Duration {
	if r.layout != nil {
		return r.layout.Delay(from.site(r.layout), to.site(r.layout))
	}
	if from.Ledger == to.Ledger {
		return r.withinLedger
	}
	return r.betweenLedgers
}

// resending is how much later lost packets make a write arrive.
func (r *rules) resending(from, to Place, bytes int) time.Duration {
	percent := max(r.lossPercent[from], r.lossPercent[to])
	if percent == 0 {
		return 0
	}
	return geography.Resending(bytes, 2*r.delay(from, to), func() bool { return 100*rand.Float64() < percent })
}

// Lose delays a validator's traffic as TCP would if a share of its packets were lost, until the next Heal.
func (p *Proxy) Lose(place Place, percent float64) {
	p.change(func(r *rules) {
		before := r.lossPercent
		r.lossPercent = map[Place]float64{}
		maps.Copy(r.lossPercent, before)
		r.lossPercent[place] = percent
	})
}

// Cut adds partitions to those in force.
func (p *Proxy) Cut(partitions ...Partition) {
	p.change(func(r *rules) { r.partitions = slices.Concat(r.partitions, partitions) })
}

// Drops reports whether a partition in force lies between two validators.
func (p *Proxy) Drops(from, to Place) bool { return p.rules.Load().drops(from, to) }

// Heal ends every partition and loss.
func (p *Proxy) Heal() {
	p.change(func(r *rules) { r.partitions, r.lossPercent = nil, nil })
}

// Delay sets the one-way delay between validators of one ledger, and between those of different ledgers.
func (p *Proxy) Delay(withinLedger, betweenLedgers time.Duration) {
	p.change(func(r *rules) { r.withinLedger, r.betweenLedgers, r.layout = withinLedger, betweenLedgers, nil })
}

// Lay sets the delays by the validators' sites, until the next Delay.
func (p *Proxy) Lay(layout *geography.Layout) {
	p.change(func(r *rules) { r.layout = layout })
}

// Layout returns the one that is in force, or nil.
func (p *Proxy) Layout() *geography.Layout { return p.rules.Load().layout }

func (p *Proxy) change(edit func(*rules)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	old := p.rules.Load()
	next := *old
	next.replaced = make(chan struct{})
	edit(&next)
	p.rules.Store(&next)
	close(old.replaced)
}
