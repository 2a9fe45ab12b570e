package audit

import (
	"fmt"
	"unique"

	"harbourline.example/calltree/internal/scenario/serial"
	"harbourline.example/calltree/internal/scenario/workload"
)

const (
	basisPoints = 10_000
	premiumBps  = 30
	interestBps = 50
	rateUnit    = 1_000_000
)

// effects are a call's net change to each balance, and the amounts in its result.
type effects struct {
	call                     *call
	changes                  []keyChange
	duty, premium, due, cost serial.Amount
}

type keyChange struct {
	key   string
	delta serial.Amount
}

// effects works out the call at this tariff and rate. A repayment also needs the title that it finds.
func (c *call) effects(bps, rate int64, repaid title) *effects {
	e := &effects{call: c, changes: make([]keyChange, 0, 8)}
	price := serial.AmountOf(c.amount)
	switch c.method {
	case workload.Sell:
		e.assess(bps)
		e.underwrite()
		e.pay(c.payer, price.Plus(e.duty), rate)
		e.cash(c.payer, workload.USD, e.premium.Negated())
		e.cash(c.payee, workload.USD, price)
	case workload.Finance:
		e.assess(bps)
		e.underwrite()
		e.cash(c.payer, workload.USD, serial.AmountOf(c.amount-c.advance).Plus(e.premium).Plus(e.duty).Negated())
		e.cash(c.payee, workload.USD, price)
		e.add(workload.FundsKey, c.pool, serial.AmountOf(-c.advance))
		e.add(workload.LineKey, workload.Institution(c.payer), serial.AmountOf(-c.advance))
	case workload.Repay:
		e.repay(repaid, rate)
	case workload.Remit:
		e.pay(c.payer, price, rate)
		e.cash(c.payee, workload.USD, price)
	case workload.Transfer:
		e.cash(c.payer, c.currency, price.Negated())
		e.cash(c.payee, c.currency, price)
	}
	return e
}

func (e *effects) add(prefix, rest string, delta serial.Amount) {
	if delta == (serial.Amount{}) {
		return
	}
	key := e.call.key(prefix, rest)
	for i := range e.changes {
		if change := &e.changes[i]; change.key == key {
			change.delta = change.delta.Plus(delta)
			return
		}
	}
	e.changes = append(e.changes, keyChange{key, delta})
}

func (e *effects) cash(account, currency string, delta serial.Amount) {
	e.add(workload.BalanceKey, account+"/"+currency, delta)
}

func (e *effects) assess(bps int64) {
	e.duty = serial.AmountOf(e.call.amount).Up(bps, basisPoints)
	e.add(workload.DutyKey, e.call.country, e.duty)
}

func (e *effects) underwrite() {
	if c := e.call; c.insurer != "" {
		e.premium = serial.AmountOf(c.amount).Up(premiumBps, basisPoints)
		e.add(workload.CapacityKey, c.insurer, serial.AmountOf(-c.amount))
		e.add(workload.PremiumsKey, c.insurer, e.premium)
	}
}

func (e *effects) pay(payer string, due serial.Amount, rate int64) {
	currency := e.call.currency
	e.cost = due
	if currency != workload.USD {
		e.cost = due.Up(rate, rateUnit)
		e.add(workload.PositionKey, workload.USD, due.Negated())
		e.add(workload.PositionKey, currency, e.cost)
	}
	e.cash(payer, currency, e.cost.Negated())
}

func (e *effects) repay(repaid title, rate int64) {
	if !repaid.lien() {
		return
	}
	loan, borrower := serial.AmountOf(repaid.loan), repaid.owner.Value()
	e.due = loan.Plus(loan.Up(interestBps, basisPoints))
	e.pay(borrower, e.due, rate)
	e.add(workload.FundsKey, repaid.pool.Value(), e.due)
	e.add(workload.LineKey, workload.Institution(borrower), loan)
}

// insert gives the records that a deal of this name creates, as canonical JSON.
func (e *effects) insert(deal string, write func(key, text string)) {
	c := e.call
	if c.clears() {
		write(c.key(workload.DeclarationKey, deal), fmt.Sprintf(`{"country":"%s","duty":%s,"value":%d}`, c.country, e.duty, c.amount))
	}
	if c.insurer != "" {
		write(c.key(workload.PolicyKey, deal), fmt.Sprintf(`{"cargo":"%s","insurer":"%s","value":%d}`, c.cargo, c.insurer, c.amount))
	}
}

// moved is a title after a trade or a repayment.
func (c *call) moved(before title) title {
	after := title{owner: before.owner, version: before.version + 1}
	if c.trades() {
		after.owner, after.pool, after.loan = unique.Make(c.payer), unique.Make(c.pool), c.advance
	}
	return after
}
