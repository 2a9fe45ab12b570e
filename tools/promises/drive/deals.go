package drive

import (
	"slices"
	"strconv"

	"harbourline.example/calltree/internal/scenario/audit"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/tools/promises/record"
)

// Harbourline's deals put Go contracts in the run. No rate or tariff changes, so the audit's model can foresee their results.

const (
	institutions = 40
	accounts     = 200
	balances     = workload.BalanceKey
)

type fields = map[string]any

func account(n int) string { return workload.Account(n) }

func (a *author) accountOtherThan(n int) int { return (n + 1 + a.IntN(accounts-1)) % accounts }

// payment is what all deals share. Its payer submits the deal.
type payment struct {
	payer, payee      int
	amount            int64
	currency, country string
}

func (a *author) payment(payee int) payment {
	return payment{
		payer: a.accountOtherThan(payee), payee: payee, amount: 10_000 + a.Int64N(1_000_000),
		currency: pick(a, "EUR", "SGD", "JPY"), country: pick(a, "SG", "NL", "US"),
	}
}

// paymentBy draws a payment from one of a member's accounts.
func (a *author) paymentBy(institution int) payment {
	payer := institution + institutions*a.IntN(accounts/institutions)
	p := a.payment(payer)
	p.payer, p.payee = p.payee, p.payer
	return p
}

// deal is signed for some accounts.
func (a *author) deal(method string, args fields, signedFor ...int) *record.Call {
	call := &record.Call{ID: a.label(), Method: method, Args: encode(args), Deadline: longDeadline}
	for _, n := range signedFor {
		call.Signers = slices.Compact(append(call.Signers, member(n%institutions)))
	}
	line := &workload.Line{ID: call.ID, Call: method, Signers: call.Signers, Args: []byte(call.Args)}
	forecast := must(audit.Foresee(line, workload.Genesis{Accounts: accounts, Cargoes: workload.MaxRecords}))
	call.Plan = record.Plan{Result: forecast.Result, Moves: forecast.Moves, Writes: forecast.Writes}
	return call
}

// transfer moves dollars on one ledger.
func (a *author) transfer(p payment) *record.Call {
	args := fields{"payer": account(p.payer), "payee": account(p.payee), "amount": p.amount, "currency": workload.USD}
	return a.deal(workload.Transfer, args, p.payer)
}

func (a *author) remittance() *record.Call { return a.remit(a.payment(a.IntN(accounts))) }

// remit is signed only by the payer, so the payee learns of it by an event.
func (a *author) remit(p payment) *record.Call {
	return a.deal(workload.Remit, fields{
		"payer": account(p.payer), "payee": account(p.payee), "amount": p.amount, "currency": p.currency, "country": p.country,
	}, p.payer)
}

// offers sells a fresh cargo, sometimes to two buyers at once.
func (a *author) offers() (calls []*record.Call) {
	a.cargoes++
	for range pick(a, 1, 1, 1, 2) {
		calls = append(calls, a.sale(a.cargoes, ""))
	}
	return calls
}

// trade draws the terms on which a cargo's first owner parts with it.
func (a *author) trade(cargo int) (payment, fields) {
	p := a.payment(cargo % accounts)
	return p, fields{
		"cargo": "c" + strconv.Itoa(cargo), "seller": account(p.payee), "buyer": account(p.payer),
		"price": p.amount, "country": p.country,
	}
}

// sale may have no insurer.
func (a *author) sale(cargo int, insurer string) *record.Call {
	p, args := a.trade(cargo)
	args["currency"] = p.currency
	if insurer != "" {
		args["insurer"] = insurer
	}
	call := a.deal(workload.Sell, args, p.payer, p.payee)
	call.Drafted = a.chance(40)
	return call
}

// loan buys a cargo with money from the hot pool.
func (a *author) loan(cargo int, insurer string) *record.Call {
	p, args := a.trade(cargo)
	args["advance"], args["pool"], args["insurer"] = p.amount*4/5, workload.Pools[0], insurer
	return a.deal(workload.Finance, args, p.payer, p.payee)
}
