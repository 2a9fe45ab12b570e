package drive

import (
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/tools/promises/record"
)

// Harbourline's deals put Go contracts in the run. No rate or tariff changes, so their results are known in advance.

const (
	institutions = 40
	accounts     = 200
	dutyBps      = 250
	premiumBps   = 30
	balances     = "cash/bank/balance/"
)

var rates = map[string]int64{"EUR": 920_000, "SGD": 1_340_000, "JPY": 1_500_000}

type fields = map[string]any

func up(amount, numerator, denominator int64) int64 {
	return (amount*numerator + denominator - 1) / denominator
}

func account(n int) string { return fmt.Sprintf("%s:%d", member(n%institutions), n) }

func (a *author) accountOtherThan(n int) int { return (n + 1 + a.IntN(accounts-1)) % accounts }

// payment is what a sale and a remittance share: customs declares it, and the payer pays in a foreign currency.
type payment struct {
	payer, payee      int
	amount, duty      int64
	currency, country string
}

func (a *author) payment(payee int) payment {
	return payment{
		payer: a.accountOtherThan(payee), payee: payee, amount: 10_000 + a.Int64N(1_000_000),
		currency: pick(a, "EUR", "SGD", "JPY"), country: pick(a, "SG", "NL", "US"),
	}
}

func (p payment) cost() int64 { return up(p.amount+p.duty, rates[p.currency], 1_000_000) }

// deal names the records of a deal, which its payer submits.
func (p payment) deal(root, id string) string {
	return root + "/" + member(p.payer%institutions) + "/" + id
}

func (p payment) call(id, method string, args, result fields) *record.Call {
	args["currency"], args["country"] = p.currency, p.country
	result["cost"], result["edition"], result["tick"] = p.cost(), 0, 0
	root, _, _ := strings.Cut(method, "/")
	return &record.Call{
		ID: id, Method: method, Args: encode(args), Deadline: longDeadline,
		Signers: slices.Compact([]string{member(p.payer % institutions), member(p.payee % institutions)}),
		Plan: record.Plan{
			Result: encode(result),
			Writes: record.State{
				"customs/office/declaration/" + p.deal(root, id): encode(fields{"country": p.country, "value": p.amount, "duty": p.duty}),
			},
			Moves: map[string]int64{
				balances + account(p.payer) + "/" + p.currency: -p.cost(),
				balances + account(p.payee) + "/USD":           p.amount,
				"customs/office/duty/" + p.country:             p.duty,
				"fx/desk/position/USD":                         -p.amount - p.duty,
				"fx/desk/position/" + p.currency:               p.cost(),
			},
		},
	}
}

func (a *author) remittance() *record.Call { return a.remit(a.payment(a.IntN(accounts))) }

// paymentBy draws a payment from one of a member's accounts.
func (a *author) paymentBy(institution int) payment {
	payer := institution + institutions*a.IntN(accounts/institutions)
	p := a.payment(payer)
	p.payer, p.payee = p.payee, p.payer
	return p
}

// transfer moves dollars on one ledger.
func (a *author) transfer(p payment) *record.Call {
	return &record.Call{
		ID: a.label(), Method: record.BatchMethod, Signers: []string{member(p.payer % institutions)}, Deadline: longDeadline,
		Args: encode(fields{"payer": account(p.payer), "payee": account(p.payee), "amount": p.amount, "currency": "USD"}),
		Plan: record.Plan{Result: "{}", Moves: map[string]int64{
			balances + account(p.payer) + "/USD": -p.amount, balances + account(p.payee) + "/USD": p.amount,
		}},
	}
}

// remit is signed only by the payer, so the payee learns of it by an event.
func (a *author) remit(p payment) *record.Call {
	args := fields{"payer": account(p.payer), "payee": account(p.payee), "amount": p.amount}
	call := p.call(a.label(), "fx/desk.remit", args, fields{})
	call.Signers = call.Signers[:1]
	return call
}

// offers sells a fresh cargo, sometimes to two buyers at once.
func (a *author) offers() (calls []*record.Call) {
	a.cargoes++
	for range pick(a, 1, 1, 1, 2) {
		calls = append(calls, a.sale(a.cargoes, ""))
	}
	return calls
}

// sale may have no insurer.
func (a *author) sale(number int, insurer string) *record.Call {
	id, cargo, p := a.label(), fmt.Sprintf("c%d", number), a.payment(number%accounts)
	p.duty = up(p.amount, dutyBps, 10_000)
	args := fields{"cargo": cargo, "seller": account(p.payee), "buyer": account(p.payer), "price": p.amount}
	var premium int64
	if insurer != "" {
		args["insurer"], premium = insurer, up(p.amount, premiumBps, 10_000)
	}
	call := p.call(id, "title/registry.sell", args, fields{"version": 1, "duty": p.duty, "premium": premium})
	call.Drafted = a.chance(40)
	call.Plan.Writes["title/registry/cargo/"+cargo] = encode(fields{"owner": account(p.payer), "lien": false, "version": 1})
	if insurer != "" {
		policy := encode(fields{"cargo": cargo, "insurer": insurer, "value": p.amount})
		call.Plan.Writes["insurance/cover/policy/"+p.deal("title", id)] = policy
		call.Plan.Moves["insurance/cover/capacity/"+insurer] = -p.amount
		call.Plan.Moves["insurance/cover/premiums/"+insurer] = premium
		call.Plan.Moves[balances+account(p.payer)+"/USD"] = -premium
	}
	return call
}
