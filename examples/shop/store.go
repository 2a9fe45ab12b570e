package main

import (
	"math"

	"harbourline.example/calltree/contract"
)

const (
	offers contract.Records[Offer] = "offer/"
	stock  contract.Balances       = "stock/"

	bankPay contract.Remote[Payment, struct{}] = "money/bank.pay"
)

var store = contract.Definition{Name: "store", Version: 1, Program: contract.Native{
	Methods:  map[string]contract.Handler{"buy": contract.Func(buy, contract.AnyMember)},
	Readable: func(_, _ string) bool { return true },
}}

// Offer is what one item costs, and who gets the money.
type Offer struct {
	Seller string `json:"seller"`
	Price  int64  `json:"price"`
}

// Order is the arguments of buy.
type Order struct {
	Item  string `json:"item"`
	Count int64  `json:"count"`
}

// Receipt is the result of buy.
type Receipt struct {
	Paid int64 `json:"paid"`
}

func buy(ctx contract.Context, order Order) (Receipt, error) {
	offer, found := offers.Get(ctx, order.Item)
	if !found {
		ctx.Reject(contract.NotFound, "nobody sells %q", order.Item)
	}
	if order.Count < 1 || offer.Price > math.MaxInt64/order.Count {
		ctx.Reject(contract.Invalid, "%d is not a count that can be ordered", order.Count)
	}
	total := offer.Price * order.Count
	stock.Debit(ctx, order.Item, order.Count)
	bankPay.Call(ctx, Payment{From: ctx.Submitter(), To: offer.Seller, Amount: total})
	ctx.Emit("sold", order)
	return Receipt{Paid: total}, nil
}
