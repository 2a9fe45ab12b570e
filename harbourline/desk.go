package harbourline

import (
	"strings"

	"harbourline.example/calltree/contract"
)

const (
	rates     contract.Records[Rate] = "rate/"
	positions contract.Balances      = "position/"

	deskConvert contract.Remote[order, conversion]    = "fx/desk.convert"
	deskQuote   contract.Remote[exchange, conversion] = "fx/desk.quote"
)

// Rate is the record fx/desk/rate/CURRENCY.
type Rate struct {
	// Rate is the minor units of the currency that buy a million US cents.
	Rate int64 `json:"rate"`
	Tick int64 `json:"tick"`
}

func (v version) desk() contract.Program {
	methods := map[string]contract.Handler{
		"remit":    contract.Func(remit, contract.AnyMember),
		"set_rate": contract.Func(setRate, contract.SignedBy(RateFeed)),
		"convert":  contract.Func(convert, anyRegion(Cash)),
	}
	if v > 1 {
		methods["quote"], methods["convert"] = contract.Func(quote, anyRegion(Cash)), contract.Func(fill, anyRegion(Cash))
	}
	return contract.Native{Methods: methods, Readable: func(_, key string) bool { return strings.HasPrefix(key, string(rates)) }}
}

// Remittance is the arguments of fx/desk.remit.
type Remittance struct {
	Payer    string `json:"payer"`
	Payee    string `json:"payee"`
	Amount   int64  `json:"amount"`
	Currency string `json:"currency"`
	Country  string `json:"country"`
	Route
}

// Remitted is the result of fx/desk.remit.
type Remitted struct {
	Edition int64 `json:"edition"`
	Cost    int64 `json:"cost"`
	Tick    int64 `json:"tick"`
}

func remit(ctx contract.Context, r Remittance) (Remitted, error) {
	r.check(ctx)
	requirePayment(ctx, r.Payer, r.Payee, "amount", r.Amount)
	return routed(officeScreen, ctx.Ledger(), r.Route).Forward(ctx, shipment{
		goods:   goods{Country: r.Country, Value: r.Amount},
		payment: payment{Payer: r.Payer, Currency: r.Currency, Route: r.Route},
		Payee:   r.Payee,
	})
}

// RateChange is the arguments of fx/desk.set_rate.
type RateChange struct {
	Currency string `json:"currency"`
	Rate     int64  `json:"rate"`
}

type tick struct {
	Tick int64 `json:"tick"`
}

func setRate(ctx contract.Context, change RateChange) (tick, error) {
	requirePositive(ctx, "rate", change.Rate)
	next := existing(ctx, rates.GetForUpdate, "rate for", change.Currency).Tick + 1
	rates.Put(ctx, change.Currency, Rate{Rate: change.Rate, Tick: next})
	return tick{next}, nil
}

type exchange struct {
	Due      int64  `json:"due"`
	Currency string `json:"currency"`
}

type conversion struct {
	Cost int64 `json:"cost"`
	Tick int64 `json:"tick"`
}

// order is an exchange that may have been quoted and paid for already.
type order struct {
	exchange
	Paid int64 `json:"paid,omitempty"`
}

// quote reads the rate without a lock, so that no deal holds up the rate feed.
func quote(ctx contract.Context, e exchange) (conversion, error) {
	rate := existing(ctx, rates.Peek, "rate for", e.Currency)
	return conversion{Cost: up(ctx, e.Due, rate.Rate, rateScale), Tick: rate.Tick}, nil
}

func convert(ctx contract.Context, e exchange) (conversion, error) {
	return fill(ctx, order{exchange: e})
}

func fill(ctx contract.Context, o order) (price conversion, err error) {
	price.Cost = o.Paid
	if o.Paid == 0 {
		price, err = quote(ctx, o.exchange)
	}
	positions.Debit(ctx, USD, o.Due)
	positions.Credit(ctx, o.Currency, price.Cost)
	return price, err
}
