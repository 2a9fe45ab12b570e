package audit

import (
	"math"

	"harbourline.example/calltree/internal/scenario/serial"
	"harbourline.example/calltree/internal/scenario/workload"
)

var maxBalance = serial.AmountOf(math.MaxInt64)

// grounds is every code that a call could rightly have been rejected with during a span.
func (b *books) grounds(asked *workload.Line, during serial.Span) codes {
	c, faults := parseCall(asked, b.genesis)
	if c == nil {
		return faults
	}
	if faults != 0 {
		// A faulty call may meet a business rule before its fault is noticed.
		faults |= (unauthorized | notFound).when(c.method == workload.Repay)
		return faults | notOwner | encumbered | embargoed | insufficient | invalid
	}
	var grounds codes
	var bps, rate int64
	if c.clears() {
		for _, tariff := range b.tariffs.during(c.key(workload.TariffKey, c.country), during) {
			grounds, bps = grounds|embargoed.when(tariff.Embargoed), max(bps, tariff.Bps)
		}
	}
	if c.converts() {
		for _, quote := range b.rates.during(c.key(workload.RateKey, c.currency), during) {
			rate = max(rate, quote.Rate)
		}
	}
	titles := []title{{}}
	if c.trades() || c.method == workload.Repay {
		titles = b.titles.during(c.key(workload.CargoKey, c.cargo), during)
	}
	for _, t := range titles {
		grounds |= c.titleGrounds(t) | b.balanceGrounds(c.effects(bps, rate, t), during)
	}
	return grounds
}

func (c *call) titleGrounds(t title) codes {
	switch {
	case c.trades():
		return notOwner.when(t.owner.Value() != c.payee) | encumbered.when(t.lien())
	case c.method == workload.Repay:
		return notFound.when(!t.lien()) | unauthorized.when(t.lien() && !c.signedFor(t.owner.Value()))
	}
	return 0
}

func (b *books) balanceGrounds(e *effects, during serial.Span) (grounds codes) {
	for _, changed := range e.changes {
		low, high := b.balance(changed.key).Bounds(during)
		grounds |= insufficient.when(low.Plus(changed.delta).Negative())
		grounds |= invalid.when(changed.delta.Negated().Exceeds(maxBalance) || high.Plus(changed.delta).Exceeds(maxBalance))
	}
	return grounds
}
