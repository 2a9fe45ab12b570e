package harbourline

import (
	"math"
	"math/bits"

	"harbourline.example/calltree/contract"
)

// USD is the currency that prices, duty, premiums and loans are in.
const USD = "USD"

var currencies = []string{USD, "EUR", "SGD", "JPY"}

const (
	basisPoints = 10_000
	premiumBps  = 30
	interestBps = 50
	// A rate is the minor units of a currency that buy this many US cents.
	rateScale = 1_000_000
)

// up returns amount × numerator / denominator, rounded up. None of them may be negative.
func up(ctx contract.Context, amount, numerator, denominator int64) int64 {
	high, low := bits.Mul64(uint64(amount), uint64(numerator))
	low, carry := bits.Add64(low, uint64(denominator)-1, 0)
	high += carry
	if high >= uint64(denominator) {
		rejectOverflow(ctx)
	}
	quotient, _ := bits.Div64(high, low, uint64(denominator))
	if quotient > math.MaxInt64 {
		rejectOverflow(ctx)
	}
	return int64(quotient)
}

func sum(ctx contract.Context, amounts ...int64) (total int64) {
	for _, amount := range amounts {
		if amount > math.MaxInt64-total {
			rejectOverflow(ctx)
		}
		total += amount
	}
	return total
}

func rejectOverflow(ctx contract.Context) {
	ctx.Reject(contract.Invalid, "an amount would pass 2^63 - 1")
}

func requirePositive(ctx contract.Context, name string, amount int64) {
	if amount < 1 {
		ctx.Reject(contract.Invalid, "%s must be at least 1, not %d", name, amount)
	}
}
