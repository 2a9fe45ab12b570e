// Package tokens is the ledger's end of a port to an EVM chain: the contract through which deals move ERC-20 and ERC-721 tokens.
// docs/chains.md describes it.
//
// A transfer moves tokens on the chain, and so takes as long as the chain does. Tokens that have been deposited in the vault are
// paid on the ledger alone. A deposit or a withdrawal changes the chain's vault and a balance here in one deal, so every unit
// here is backed by one there.
package tokens

import (
	"math/big"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/port/evm/chain"
)

// Payment is the arguments of transfer and of pay.
type Payment struct {
	Token  string `json:"token"`
	Payer  string `json:"payer"`
	Payee  string `json:"payee"`
	Amount int64  `json:"amount"`
}

// Delivery is the arguments of deliver.
type Delivery struct {
	Token string `json:"token"`
	Payer string `json:"payer"`
	Payee string `json:"payee"`
	// ID is in decimal.
	ID string `json:"id"`
}

// Movement is the arguments of deposit and of withdraw.
type Movement struct {
	Token   string `json:"token"`
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

const (
	// Supply has the sum of each token's balances. Any member may read it.
	Supply contract.Balances = "supply/"
	// balances are keyed ACCOUNT/TOKEN.
	balances contract.Balances = "balance/"
)

type nothing = struct{}

// Contract returns the contract for the port with a name.
func Contract(name string) contract.Definition {
	// Each account says for itself which contracts may spend from it.
	anyone := func(contract.Context) bool { return true }
	return contract.Definition{Name: name, Version: 1, Program: contract.Native{
		Methods: map[string]contract.Handler{
			"link":     contract.Func(link, contract.AnyMember),
			"transfer": contract.Func(transfer, anyone),
			"deliver":  contract.Func(deliver, anyone),
			"deposit":  contract.Func(deposit, anyone),
			"withdraw": contract.Func(withdraw, anyone),
			"pay":      contract.Func(pay, anyone),
		},
		Readable:   func(member, key string) bool { return strings.HasPrefix(key, string(Supply)) || ownsKey(member, key) },
		Statements: ownsKey,
	}}
}

func transfer(ctx contract.Context, p Payment) (nothing, error) {
	terms := spend(ctx, ActPay, p.Token, p.Payer)
	terms.Payee, terms.Value = find(ctx, p.Payee).Address, amount(ctx, p.Amount)
	ctx.Ask(terms.EncodeAfter(ctx.Asked()))
	return nothing{}, nil
}

func deliver(ctx contract.Context, d Delivery) (nothing, error) {
	terms := spend(ctx, ActDeliver, d.Token, d.Payer)
	terms.Payee, terms.Value = find(ctx, d.Payee).Address, uniqueID(ctx, d.ID)
	ctx.Ask(terms.EncodeAfter(ctx.Asked()))
	return nothing{}, nil
}

func deposit(ctx contract.Context, m Movement) (nothing, error) {
	terms := spend(ctx, ActDeposit, m.Token, m.Account)
	terms.Value = amount(ctx, m.Amount)
	ctx.Ask(terms.EncodeAfter(ctx.Asked()))
	Supply.Open(ctx, m.Token)
	Supply.Credit(ctx, m.Token, m.Amount)
	balances.Credit(ctx, open(ctx, m.Account, m.Token), m.Amount)
	return nothing{}, nil
}

func withdraw(ctx contract.Context, m Movement) (nothing, error) {
	owner := spend(ctx, ActWithdraw, m.Token, m.Account)
	terms := Terms{Act: ActWithdraw, Token: owner.Token, Payee: owner.Payer, Value: amount(ctx, m.Amount)}
	balances.Debit(ctx, open(ctx, m.Account, m.Token), m.Amount)
	Supply.Debit(ctx, m.Token, m.Amount)
	ctx.Ask(terms.EncodeAfter(ctx.Asked()))
	return nothing{}, nil
}

func pay(ctx contract.Context, p Payment) (nothing, error) {
	authorize(ctx, p.Payer)
	name(ctx, p.Token)
	checkAmount(ctx, p.Amount)
	ctx.RequireReconciled(p.Token)
	balances.Debit(ctx, open(ctx, p.Payer, p.Token), p.Amount)
	balances.Credit(ctx, open(ctx, p.Payee, p.Token), p.Amount)
	return nothing{}, nil
}

// spend begins the terms of an order that takes from an account.
func spend(ctx contract.Context, act Act, token, account string) Terms {
	payer := authorize(ctx, account)
	return Terms{Act: act, Token: name(ctx, token), Member: MemberHash(memberOf(account)), Payer: payer.Address}
}

// open returns the key of a balance, which it creates if the account exists.
func open(ctx contract.Context, account, token string) string {
	key := account + "/" + token
	if balances.Open(ctx, key) {
		find(ctx, account)
	}
	return key
}

func name(ctx contract.Context, token string) Name {
	parsed, err := ParseName(token)
	if err != nil {
		ctx.Reject(contract.Invalid, "%v", err)
	}
	return parsed
}

func checkAmount(ctx contract.Context, units int64) {
	if units <= 0 {
		ctx.Reject(contract.Invalid, "the amount must be positive, and is %d", units)
	}
}

func amount(ctx contract.Context, units int64) chain.Word {
	checkAmount(ctx, units)
	return chain.Word(chain.Encode(uint64(units)))
}

func uniqueID(ctx contract.Context, decimal string) chain.Word {
	const mostDigits, bits = 78, 256
	id, parsed := new(big.Int).SetString(decimal[:min(len(decimal), mostDigits)], 10)
	if !parsed || id.String() != decimal || id.Sign() < 0 || id.BitLen() > bits {
		ctx.Reject(contract.Invalid, "%.80q is not a token's id, which is a decimal number below 2^256", decimal)
	}
	return chain.Word(chain.Encode(id))
}
