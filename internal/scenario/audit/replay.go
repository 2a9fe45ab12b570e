package audit

import (
	"cmp"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/scenario/serial"
	"harbourline.example/calltree/internal/scenario/workload"
)

// admit queues a commit for replay, and for a place among the writers of the record that it changes.
func (a *Auditor) admit(c *commit) {
	a.order.Add(&c.Commit)
	a.unreplayed = append(a.unreplayed, c)
	switch c.method {
	case workload.Sell, workload.Finance, workload.Repay:
		a.books.titles.expect(c.key(workload.CargoKey, c.cargo), c)
	case workload.SetTariff:
		a.books.tariffs.expect(c.key(workload.TariffKey, c.country), c)
	case workload.SetRate:
		a.books.rates.expect(c.key(workload.RateKey, c.currency), c)
	case workload.Statement:
		a.observations = append(a.observations, observation{c.During(), func() {
			if !a.books.balance(c.key(workload.FundsKey, c.pool)).CouldBe(serial.AmountOf(c.claimed.Funds), c.During()) {
				a.wrong("dirty or stale read", "%s: %s", c.Name, c.result)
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
			c, next := r.unplaced[0], n.of(r.Last())+1
			if n.claimed(c) > next && !slices.ContainsFunc(r.unplaced, func(c *commit) bool { return c.SavedMs < arrivedMs }) {
				break
			}
			if n.claimed(c) != next {
				a.wrong("lost or doubled write", "%s: %s should have %s %d", key, c.Name, n.name, next)
			}
			r.Write(&c.Commit, write(c, r.Last()))
		}
	}
}

func (a *Auditor) moveTitle(c *commit, before title) title {
	c.found = before
	after := c.moved(before)
	allowed := before.lien() && c.signedFor(before.owner.Value())
	if c.trades() {
		allowed = !before.lien() && before.owner.Value() == c.payee
	}
	if !allowed {
		a.wrong("title rule broken", "%s on %s", c.Name, cargoText(before))
	}
	if before.lien() != after.lien() {
		a.books.note(c.key(workload.LoanKey, c.cargo), after.lien())
	}
	return after
}

// seen is the value of a record that a commit says it read, which must fit the commit's times.
func seen[V any](a *Auditor, c *commit, rs *records[V], n numbering[V], key string) V {
	r := rs.get(key)
	index := n.claimed(c) - n.of(r.Values[0])
	if low, high := r.Window(c.During()); index < int64(low) || index >= int64(high) {
		a.wrong("stale or future version", "%s: %s at %s %d", c.Name, key, n.name, n.claimed(c))
		return r.Values[0]
	}
	// A rate is only a quote, and has no place in the serial order.
	if n.name != ticks.name {
		r.Read(&c.Commit, int(index))
	}
	return r.Values[index]
}

func (a *Auditor) replay(c *commit) {
	c.Known = true
	var tariff workload.Tariff
	var rate workload.Rate
	if c.clears() {
		tariff = seen(a, c, a.books.tariffs, editions, c.key(workload.TariffKey, c.country))
		if tariff.Embargoed {
			a.wrong("embargo broken", "%s", c.Name)
		}
	}
	if c.converts() {
		rate = seen(a, c, a.books.rates, ticks, c.key(workload.RateKey, c.currency))
	}
	if c.method == workload.Inspect {
		c.found = seen(a, c, a.books.titles, versions, c.key(workload.CargoKey, c.cargo))
	}
	e := c.effects(tariff.Bps, rate.Rate, c.found)
	if expected := c.expectedResult(e); c.result != expected {
		a.wrong("wrong result", "%s: %s, not %s", c.Name, c.result, expected)
	}
	for _, changed := range e.changes {
		a.books.balance(changed.key).Move(&c.Commit, changed.delta)
	}
	deal := c.Name
	if !a.ShortNames {
		deal = c.dealName()
	}
	e.insert(deal, func(key, text string) {
		a.books.inserts.get(key).Write(&c.Commit, fingerprintOf(text))
		a.books.note(key, true)
	})
}

func (c *commit) dealName() string {
	return workload.DealName(c.home.Name(c.method), c.signers[0], c.Name)
}

// expectedResult takes the commit's claims as they are, since those are checked against the records.
func (c *commit) expectedResult(e *effects) string {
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
		t := c.found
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
