package main

import "harbourline.example/calltree/contract"

const accounts contract.Balances = "account/"

var bank = contract.Definition{Name: "bank", Version: 1, Program: contract.Native{
	Methods:  map[string]contract.Handler{"pay": contract.Func(pay, contract.CalledBy("shop/store"))},
	Readable: func(member, key string) bool { return key == string(accounts)+member },
}}

// Payment is the arguments of pay.
type Payment struct {
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
}

func pay(ctx contract.Context, payment Payment) (struct{}, error) {
	ctx.RequireSigner(payment.From)
	accounts.Debit(ctx, payment.From, payment.Amount)
	accounts.Credit(ctx, payment.To, payment.Amount)
	return struct{}{}, nil
}
