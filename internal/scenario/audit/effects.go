package audit

import "harbourline.example/calltree/internal/scenario/workload"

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
	duty, premium, due, cost amount
}

type keyChange struct {
	key   string
	delta amount
}

// effects works out the call at this tariff and rate. A repayment also needs the title that it finds.
func (c *call) effects(bps, rate int64, repaid title) *effects {
	e := &effects{call: c, changes: make([]keyChange, 0, 8)}
	price := amountOf(c.amount)
	switch c.method {
	case workload.Sell:
		e.assess(bps)
		e.underwrite()
		e.pay(c.payer, price.plus(e.duty), rate)
		e.cash(c.payer, workload.USD, e.premium.negated())
		e.cash(c.payee, workload.USD, price)
	case workload.Finance:
		e.assess(bps)
		e.underwrite()
		e.cash(c.payer, workload.USD, amountOf(c.amount-c.advance).plus(e.premium).plus(e.duty).negated())
		e.cash(c.payee, workload.USD, price)
		e.add(workload.FundsKey, c.pool, amountOf(-c.advance))
		e.add(workload.LineKey, workload.Institution(c.payer), amountOf(-c.advance))
	case workload.Repay:
		e.repay(repaid, rate)
	case workload.Remit:
		e.pay(c.payer, price, rate)
		e.cash(c.payee, workload.USD, price)
	case workload.Transfer:
		e.cash(c.payer, c.currency, price.negated())
		e.cash(c.payee, c.currency, price)
	}
	return e
}

func (e *effects) add(prefix, rest string, delta amount) {
	if delta == (amount{}) {
		return
	}
	key := e.call.key(prefix, rest)
	for i := range e.changes {
		if change := &e.changes[i]; change.key == key {
			change.delta = change.delta.plus(delta)
			return
		}
	}
	e.changes = append(e.changes, keyChange{key, delta})
}

func (e *effects) cash(account, currency string, delta amount) {
	e.add(workload.BalanceKey, account+"/"+currency, delta)
}

func (e *effects) assess(bps int64) {
	e.duty = amountOf(e.call.amount).up(bps, basisPoints)
	e.add(workload.DutyKey, e.call.country, e.duty)
}

func (e *effects) underwrite() {
	if c := e.call; c.insurer != "" {
		e.premium = amountOf(c.amount).up(premiumBps, basisPoints)
		e.add(workload.CapacityKey, c.insurer, amountOf(-c.amount))
		e.add(workload.PremiumsKey, c.insurer, e.premium)
	}
}

func (e *effects) pay(payer string, due amount, rate int64) {
	currency := e.call.currency
	if e.cost = due; currency != workload.USD {
		e.cost = due.up(rate, rateUnit)
		e.add(workload.PositionKey, workload.USD, due.negated())
		e.add(workload.PositionKey, currency, e.cost)
	}
	e.cash(payer, currency, e.cost.negated())
}

func (e *effects) repay(repaid title, rate int64) {
	if !repaid.lien() {
		return
	}
	loan, borrower := amountOf(repaid.loan), repaid.owner.Value()
	e.due = loan.plus(loan.up(interestBps, basisPoints))
	e.pay(borrower, e.due, rate)
	e.add(workload.FundsKey, repaid.pool.Value(), e.due)
	e.add(workload.LineKey, workload.Institution(borrower), loan)
}
