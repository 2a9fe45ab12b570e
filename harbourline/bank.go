package harbourline

import (
	"strings"

	"harbourline.example/calltree/contract"
)

const (
	balances contract.Balances = "balance/"

	bankSettle contract.Remote[settlement, conversion] = "cash/bank.settle"
	bankCharge contract.Remote[chargeBeside, charged]  = "cash/bank.charge"
)

func (v version) bank() contract.Program {
	methods := map[string]contract.Handler{
		"finance":      contract.Func(v.finance, contract.AnyMember),
		"transfer":     contract.Func(transfer, contract.AnyMember),
		"open_account": contract.Func(openAccount, contract.AnyMember),
		"deposit":      contract.Func(deposit, contract.SignedBy(Treasury)),
		"settle":       contract.Func(v.settle, anyRegion(Customs), ownRegion(Title)),
		"charge":       contract.Func(collect, anyRegion(Insurance)),
	}
	if v > 1 {
		methods["charge"] = contract.Func(collectBeside, anyRegion(Insurance))
	}
	return contract.Native{Methods: methods, Readable: ownAccount, Statements: ownAccount}
}

func ownAccount(member, key string) bool { return strings.HasPrefix(key, string(balances)+member+":") }

// Paid is the event "paid", which the payee's institution sees as well as those who signed.
type Paid struct {
	Payer    string `json:"payer"`
	Payee    string `json:"payee"`
	Amount   int64  `json:"amount"`
	Currency string `json:"currency"`
}

func (p Paid) announce(ctx contract.Context) { ctx.EmitTo([]string{institutionOf(p.Payee)}, "paid", p) }

func balanceKey(account, currency string) string { return account + "/" + currency }

// Financing is the arguments of cash/bank.finance: a sale, partly paid by a loan against the cargo.
type Financing struct {
	Cargo   string `json:"cargo"`
	Seller  string `json:"seller"`
	Buyer   string `json:"buyer"`
	Price   int64  `json:"price"`
	Advance int64  `json:"advance"`
	Pool    string `json:"pool"`
	Insurer string `json:"insurer"`
	Country string `json:"country"`
	Route
}

// Financed is the result of cash/bank.finance.
type Financed struct {
	Version int64 `json:"version"`
	Duty    int64 `json:"duty"`
	Edition int64 `json:"edition"`
	Premium int64 `json:"premium"`
}

func (v version) finance(ctx contract.Context, deal Financing) (Financed, error) {
	deal.check(ctx)
	requirePositive(ctx, "advance", deal.Advance)
	if deal.Advance > deal.Price {
		ctx.Reject(contract.Invalid, "the advance of %d is above the price of %d", deal.Advance, deal.Price)
	}
	requireTrade(ctx, deal.Seller, deal.Buyer, deal.Price)
	buyer, share := balanceKey(deal.Buyer, USD), deal.Price-deal.Advance
	office, assessing := routed(officeAssess, ctx.Ledger(), deal.Route), contract.Pending[assessment]{}
	// The buyer pays in one debit. Were it to reserve one part and then wait for another, many financings at once could each
	// keep the others from finishing. One that pays before the insurer's capacity is tried therefore needs the duty first.
	paid, dutyFirst := int64(0), v > 1 && (v.paysFirst(deal.Price) || !looksFinanceable(ctx, deal))
	if dutyFirst {
		assessing = office.Start(ctx, goods{deal.Country, deal.Price})
		paid = sum(ctx, share, premiumOn(ctx, deal.Price), assessing.Wait().Duty)
		balances.Debit(ctx, buyer, paid)
	}

	pledging := routed(registryPledge, ctx.Ledger(), deal.Route).Start(ctx, pledge{
		Seller: deal.Seller,
		Drawing: drawing{
			Loan:  Loan{Pool: deal.Pool, Borrower: deal.Buyer, Amount: deal.Advance},
			Cover: Policy{Cargo: deal.Cargo, Insurer: deal.Insurer, Value: deal.Price},
			Route: deal.Route,
		},
	})
	if !dutyFirst {
		assessing = office.Start(ctx, goods{deal.Country, deal.Price})
	}
	pledged, assessed := pledging.Wait(), assessing.Wait()

	balances.Debit(ctx, buyer, sum(ctx, share, pledged.Premium, assessed.Duty)-paid)
	balances.Credit(ctx, balanceKey(deal.Seller, USD), deal.Price)
	Paid{deal.Buyer, deal.Seller, deal.Price, USD}.announce(ctx)
	return Financed{pledged.Version, assessed.Duty, assessed.Edition, pledged.Premium}, nil
}

// looksFinanceable is looksAffordable for a financing, whose duty can be as much as its price.
func looksFinanceable(ctx contract.Context, deal Financing) bool {
	balance, _ := peek(ctx, balances, balanceKey(deal.Buyer, USD))
	return balance-deal.Price >= sum(ctx, deal.Price-deal.Advance, premiumOn(ctx, deal.Price))
}

// Transfer is the arguments of cash/bank.transfer.
type Transfer struct {
	Payer    string `json:"payer"`
	Payee    string `json:"payee"`
	Amount   int64  `json:"amount"`
	Currency string `json:"currency"`
}

func transfer(ctx contract.Context, t Transfer) (none, error) {
	requirePayment(ctx, t.Payer, t.Payee, "amount", t.Amount)
	balances.Debit(ctx, balanceKey(t.Payer, t.Currency), t.Amount)
	balances.Credit(ctx, balanceKey(t.Payee, t.Currency), t.Amount)
	Paid(t).announce(ctx)
	return none{}, nil
}

// Opening is the arguments of cash/bank.open_account, which the account's institution signs.
type Opening struct {
	Account string `json:"account"`
}

func openAccount(ctx contract.Context, opening Opening) (none, error) {
	requireAccountName(ctx, opening.Account)
	ctx.RequireSigner(institutionOf(opening.Account))
	for _, currency := range currencies {
		if !balances.Open(ctx, balanceKey(opening.Account, currency)) {
			ctx.Reject(contract.Invalid, "the account %s is open already", opening.Account)
		}
	}
	ctx.Emit("account_opened", opening)
	return none{}, nil
}

// Deposit is the arguments of cash/bank.deposit, which the treasury and the account's institution sign.
type Deposit struct {
	Account  string `json:"account"`
	Amount   int64  `json:"amount"`
	Currency string `json:"currency"`
}

func deposit(ctx contract.Context, d Deposit) (none, error) {
	requirePositive(ctx, "amount", d.Amount)
	ctx.RequireSigner(institutionOf(d.Account))
	balances.Credit(ctx, balanceKey(d.Account, d.Currency), d.Amount)
	ctx.Emit("deposited", d)
	return none{}, nil
}

// payment is a payer's promise to pay, in a currency of its choice, what a deal costs in USD.
type payment struct {
	Payer    string `json:"payer"`
	Currency string `json:"currency"`
	Route
}

type settlement struct {
	payment
	Due int64 `json:"due"`
	// The payee, if the amount is not zero, gets that much in USD.
	Payee  string `json:"payee,omitempty"`
	Amount int64  `json:"amount,omitempty"`
}

// settle credits the payee last. A credit that would overflow is rejected, which tells the signers about the payee's balance,
// so only a payer who has the money may get that far.
func (v version) settle(ctx contract.Context, s settlement) (conversion, error) {
	if s.Amount != 0 && v == 1 {
		balances.Credit(ctx, balanceKey(s.Payee, USD), s.Amount)
	}
	paid := v.pay(ctx, s)
	if s.Amount == 0 {
		return paid, nil
	}
	if v > 1 {
		balances.Credit(ctx, balanceKey(s.Payee, USD), s.Amount)
	}
	Paid{s.Payer, s.Payee, s.Amount, USD}.announce(ctx)
	return paid, nil
}

func (v version) pay(ctx contract.Context, s settlement) conversion {
	paid, wanted := conversion{Cost: s.Due}, exchange{Due: s.Due, Currency: s.Currency}
	converting, quoted := routed(deskConvert, ctx.Ledger(), s.Route), false
	switch {
	case s.Currency == USD:
	case v.paysFirst(s.Due), v > 1 && !looksAffordable(ctx, s.Payer, wanted):
		paid, quoted = routed(deskQuote, ctx.Ledger(), s.Route).Call(ctx, wanted), true
	default:
		paid = converting.Call(ctx, order{exchange: wanted})
	}
	balances.Debit(ctx, balanceKey(s.Payer, s.Currency), paid.Cost)
	if quoted {
		converting.Call(ctx, order{exchange: wanted, Paid: paid.Cost})
	}
	return paid
}

// dearest is the most minor units of any currency that a US cent is expected to cost.
const dearest = 2

// looksAffordable only chooses the order of a payment's steps, so it takes no lock and need not know the rate.
func looksAffordable(ctx contract.Context, payer string, e exchange) bool {
	balance, _ := peek(ctx, balances, balanceKey(payer, e.Currency))
	if e.Currency != USD {
		balance /= dearest
	}
	return balance >= e.Due
}

type charge struct {
	Payer  string `json:"payer"`
	Amount int64  `json:"amount"`
}

func collect(ctx contract.Context, c charge) (none, error) {
	balances.Debit(ctx, balanceKey(c.Payer, USD), c.Amount)
	return none{}, nil
}

// chargeBeside is a charge for a sale whose price may not have been paid yet.
type chargeBeside struct {
	charge
	Unpaid *exchange `json:"unpaid,omitempty"`
}

type charged struct {
	// Short means that the payer seems to lack the price, and has not been charged.
	Short bool `json:"short,omitempty"`
}

func collectBeside(ctx contract.Context, c chargeBeside) (charged, error) {
	if c.Unpaid != nil && !looksAffordable(ctx, c.Payer, *c.Unpaid) {
		return charged{Short: true}, nil
	}
	_, err := collect(ctx, c.charge)
	return charged{}, err
}
