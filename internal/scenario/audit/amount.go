package audit

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"
	"strconv"
)

// amount is a signed 128-bit number, wide enough for any sum of balances and for a price times a rate.
type amount struct {
	high int64
	low  uint64
}

var maxBalance = amountOf(math.MaxInt64)

func amountOf(n int64) amount { return amount{n >> 63, uint64(n)} }

func (a amount) plus(b amount) amount {
	low, carry := bits.Add64(a.low, b.low, 0)
	return amount{a.high + b.high + int64(carry), low}
}

func (a amount) negated() amount { return amount{^a.high, ^a.low}.plus(amountOf(1)) }

func (a amount) negative() bool { return a.high < 0 }

func (a amount) exceeds(b amount) bool {
	return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low)) > 0
}

// up is a × numerator ÷ denominator, rounded up, for a from 0 to 2⁶⁴ − 1.
func (a amount) up(numerator int64, denominator uint64) amount {
	high, low := bits.Mul64(a.low, uint64(numerator))
	quotient, remainder := bits.Div64(high%denominator, low, denominator)
	result := amount{int64(high / denominator), quotient}
	if remainder != 0 {
		return result.plus(amountOf(1))
	}
	return result
}

func (a amount) String() string {
	if a.high == 0 {
		return strconv.FormatUint(a.low, 10)
	}
	n := big.NewInt(a.high)
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(a.low)).String()
}
