package contract

import (
	"iter"

	"harbourline.example/calltree/internal/protocol/reason"
)

// Balances is the balances whose keys begin with this prefix, such as "funds/". The ledger keeps each one between zero
// and 2^63 − 1. A credit or debit reserves only its amount, so thousands of undecided trees can share one balance.
type Balances string

// Open creates a balance of zero, and reports false if it exists already.
func (b Balances) Open(ctx Context, key string) bool {
	return ctx.host.Open(ctx.changing(string(b) + key))
}

// Credit adds to a balance. The call is rejected as not_found if there is none, and as invalid if it would overflow
// or the amount is negative.
func (b Balances) Credit(ctx Context, key string, amount int64) {
	ctx.host.Add(ctx.changing(string(b)+key), nonNegative(ctx, amount))
}

// Debit takes from a balance. The call is rejected as not_found if there is none, as insufficient if it is too low,
// and as invalid if the amount is negative.
func (b Balances) Debit(ctx Context, key string, amount int64) {
	ctx.host.Add(ctx.changing(string(b)+key), -nonNegative(ctx, amount))
}

// Get reads the exact balance. It waits for other trees' credits and debits to be decided and holds up new ones, so
// do not call it only to see whether a debit will succeed.
func (b Balances) Get(ctx Context, key string) (amount int64, found bool) {
	return ctx.host.Balance(string(b) + key)
}

// Scan yields exact balances as [Records.Scan] yields records.
func (b Balances) Scan(ctx Context, prefix, after string) iter.Seq2[string, int64] {
	return Records[int64](b).Scan(ctx, prefix, after)
}

func nonNegative(ctx Context, amount int64) int64 {
	if amount < 0 {
		ctx.fail(Invalid, reason.NegativeAmount, amount)
	}
	return amount
}
