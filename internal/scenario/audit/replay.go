package audit

import (
	"cmp"
	"fmt"
	"slices"
	"unique"

	"harbourline.example/calltree/internal/scenario/workload"
)

// admit queues a commit for replay, and for a place among the writers of the record that it changes.
func (a *Auditor) admit(c *commit) {
	a.commits = append(a.commits, c)
	switch c.method {
	case workload.Sell, workload.Finance, workload.Repay:
		a.books.titles.expect(c.key(workload.CargoKey, c.cargo), c)
	case workload.SetTariff:
		a.books.tariffs.expect(c.key(workload.TariffKey, c.country), c)
	case workload.SetRate:
		a.books.rates.expect(c.key(workload.RateKey, c.currency), c)
	case workload.Statement:
		a.observations = append(a.observations, observation{c.during(), func() {
			if !a.books.balance(c.key(workload.FundsKey, c.pool)).couldBe(amountOf(c.claimed.Funds), c.during()) {
				a.wrong("dirty or stale read", "%s: %s", c.id, c.result)
			}
		}})
	}
}

// numbering is how the values of one kind of record are counted, and how a commit's result names one of them.
type numbering[V any] struct {
	name    string
	of      func(V) int64
	claimed func(*commit) int64
}

var (
	versions = numbering[title]{
		"version", func(t title) int64 { return t.version }, func(c *commit) int64 { return c.claimed.Version },
	}
	editions = numbering[workload.Tariff]{
		"edition", func(t workload.Tariff) int64 { return t.Edition }, func(c *commit) int64 { return c.claimed.Edition },
	}
	ticks = numbering[workload.Rate]{
		"tick", func(r workload.Rate) int64 { return r.Tick }, func(c *commit) int64 { return c.claimed.Tick },
	}
)

func (a *Auditor) placeWriters(arrivedMs float64) {
	place(a, a.books.titles, versions, arrivedMs, a.moveTitle)
	place(a, a.books.tariffs, editions, arrivedMs, func(c *commit, before workload.Tariff) workload.Tariff {
		return workload.Tariff{Bps: c.bps, Embargoed: c.embargoed, Edition: before.Edition + 1}
	})
	place(a, a.books.rates, ticks, arrivedMs, func(c *commit, before workload.Rate) workload.Rate {
		return workload.Rate{Rate: c.rate, Tick: before.Tick + 1}
	})
}

// place puts each record's writers in the order that their results claim. A gap may yet be filled, unless a writer
// behind it was saved before everything that is still to arrive was sent.
func place[V any](a *Auditor, rs *records[V], n numbering[V], arrivedMs float64, write func(*commit, V) V) {
	for key, r := range rs.live {
		slices.SortStableFunc(r.unplaced, func(x, y *commit) int { return cmp.Compare(n.claimed(x), n.claimed(y)) })
		for ; len(r.unplaced) > 0; r.unplaced = r.unplaced[1:] {
			c, next := r.unplaced[0], n.of(r.last())+1
			if n.claimed(c) > next && !slices.ContainsFunc(r.unplaced, func(c *commit) bool { return c.savedMs < arrivedMs }) {
				break
			}
			if n.claimed(c) != next {
				a.wrong("lost or doubled write", "%s: %s should have %s %d", key, c.id, n.name, next)
			}
			r.write(c, write(c, r.last()))
		}
	}
}

func (a *Auditor) moveTitle(c *commit, before title) title {
	after := title{owner: before.owner, version: before.version + 1}
	allowed := before.lien() && c.signedFor(before.owner.Value())
	if c.repaid = before; c.trades() {
		allowed = !before.lien() && before.owner.Value() == c.payee
		after.owner, after.pool, after.loan = unique.Make(c.payer), unique.Make(c.pool), c.advance
	}
	if !allowed {
		a.wrong("title rule broken", "%s on %s", c.id, cargoText(before))
	}
	if before.lien() != after.lien() {
		a.books.note(c.key(workload.LoanKey, c.cargo), after.lien())
	}
	return after
}

// seen is the value of a record that a commit says it read, which must fit the commit's times.
func seen[V any](a *Auditor, c *commit, rs *records[V], n numbering[V], key string) V {
	r := rs.get(key)
	index := n.claimed(c) - n.of(r.values[0])
	if low, high := r.window(c.during()); index < int64(low) || index >= int64(high) {
		a.wrong("stale or future version", "%s: %s at %s %d", c.id, key, n.name, n.claimed(c))
		return r.values[0]
	}
	// A rate is only a quote, and has no place in the serial order.
	if n.name != ticks.name {
		r.read(c, int(index))
	}
	return r.values[index]
}

func (a *Auditor) replay(c *commit) {
	c.replayed = true
	var tariff workload.Tariff
	var rate workload.Rate
	if c.clears() {
		if tariff = seen(a, c, a.books.tariffs, editions, c.key(workload.TariffKey, c.country)); tariff.Embargoed {
			a.wrong("embargo broken", "%s", c.id)
		}
	}
	if c.converts() {
		rate = seen(a, c, a.books.rates, ticks, c.key(workload.RateKey, c.currency))
	}
	e := c.effects(tariff.Bps, rate.Rate, c.repaid)
	if expected := a.expectedResult(c, e); c.result != expected {
		a.wrong("wrong result", "%s: %s, not %s", c.id, c.result, expected)
	}
	c.movements = make([]movement, 0, len(e.changes))
	for _, changed := range e.changes {
		balance := a.books.balance(changed.key)
		balance.changes = append(balance.changes, change{c, changed.delta})
		c.movements = append(c.movements, movement{changed.key, balance, changed.delta})
	}
	if c.clears() {
		a.insert(c, workload.DeclarationKey, fmt.Sprintf(`{"country":"%s","duty":%s,"value":%d}`, c.country, e.duty, c.amount))
	}
	if c.insurer != "" {
		a.insert(c, workload.PolicyKey, fmt.Sprintf(`{"cargo":"%s","insurer":"%s","value":%d}`, c.cargo, c.insurer, c.amount))
	}
}

func (a *Auditor) insert(c *commit, prefix, text string) {
	deal := c.id
	if !a.ShortNames {
		deal = workload.DealName(c.home.Name(c.method), c.signers[0], c.id)
	}
	key := c.key(prefix, deal)
	a.books.inserts.get(key).write(c, fingerprintOf(text))
	a.books.note(key, true)
}

// expectedResult takes the commit's claims as they are, since those are checked against the records.
func (a *Auditor) expectedResult(c *commit, e *effects) string {
	version, edition, tick := c.claimed.Version, c.claimed.Edition, c.claimed.Tick
	if c.currency == workload.USD {
		tick = 0
	}
	switch c.method {
	case workload.Sell:
		return fmt.Sprintf(`{"cost":%s,"duty":%s,"edition":%d,"premium":%s,"tick":%d,"version":%d}`,
			e.cost, e.duty, edition, e.premium, tick, version)
	case workload.Finance:
		return fmt.Sprintf(`{"duty":%s,"edition":%d,"premium":%s,"version":%d}`, e.duty, edition, e.premium, version)
	case workload.Repay:
		return fmt.Sprintf(`{"cost":%s,"due":%s,"tick":%d,"version":%d}`, e.cost, e.due, tick, version)
	case workload.Remit:
		return fmt.Sprintf(`{"cost":%s,"edition":%d,"tick":%d}`, e.cost, edition, tick)
	case workload.Inspect:
		t := seen(a, c, a.books.titles, versions, c.key(workload.CargoKey, c.cargo))
		return fmt.Sprintf(`{"lien":%t,"loan":%d,"owner":"%s","version":%d}`, t.lien(), t.loan, t.owner.Value(), t.version)
	case workload.Statement:
		return fmt.Sprintf(`{"funds":%d}`, c.claimed.Funds)
	case workload.SetRate:
		return fmt.Sprintf(`{"tick":%d}`, tick)
	case workload.SetTariff:
		return fmt.Sprintf(`{"edition":%d}`, edition)
	}
	return "{}"
}
