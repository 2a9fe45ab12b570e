package faultproxy

import (
	"slices"
	"time"
)

// Place is where a validator sits.
type Place struct {
	Ledger string
	Seat   int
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

// Within cuts a ledger's lowest seats off from its others.
func Within(ledger string, lowSeats int) Partition {
	return func(from, to Place) bool {
		return from.Ledger == ledger && to.Ledger == ledger && (from.Seat < lowSeats) != (to.Seat < lowSeats)
	}
}

// rules is the state of the network. It does not change: a new one replaces it.
type rules struct {
	partitions                   []Partition
	withinLedger, betweenLedgers time.Duration
	replaced                     chan struct{}
}

func (r *rules) drops(from, to Place) bool {
	return slices.ContainsFunc(r.partitions, func(drops Partition) bool { return drops(from, to) })
}

func (r *rules) delay(from, to Place) time.Duration {
	if from.Ledger == to.Ledger {
		return r.withinLedger
	}
	return r.betweenLedgers
}

// Cut adds partitions to those in force.
func (p *Proxy) Cut(partitions ...Partition) {
	p.change(func(r *rules) { r.partitions = slices.Concat(r.partitions, partitions) })
}

// Drops reports whether a partition in force lies between two validators.
func (p *Proxy) Drops(from, to Place) bool { return p.rules.Load().drops(from, to) }

// Heal ends every partition.
func (p *Proxy) Heal() {
	p.change(func(r *rules) { r.partitions = nil })
}

// Delay sets the one-way delay between validators of one ledger, and between those of different ledgers.
func (p *Proxy) Delay(withinLedger, betweenLedgers time.Duration) {
	p.change(func(r *rules) { r.withinLedger, r.betweenLedgers = withinLedger, betweenLedgers })
}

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
