package serial

import (
	"cmp"
	"math/big"
	"math/bits"
	"strconv"
)

// Amount is a signed 128-bit number, wide enough for any sum of balances and for a price times a rate.
type Amount struct {
	high int64
	low  uint64
}

func AmountOf(n int64) Amount { return Amount{n >> 63, uint64(n)} }

func (a Amount) Plus(b Amount) Amount {
	low, carry := bits.Add64(a.low, b.low, 0)
	return Amount{a.high + b.high + int64(carry), low}
}

func (a Amount) Negated() Amount { return Amount{^a.high, ^a.low}.Plus(AmountOf(1)) }

func (a Amount) Negative() bool { return a.high < 0 }

func (a Amount) Exceeds(b Amount) bool {
	return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low)) > 0
}

// Up is a × numerator ÷ denominator, rounded up, for a from 0 to 2⁶⁴ − 1.
func (a Amount) Up(numerator int64, denominator uint64) Amount {
	high, low := bits.Mul64(a.low, uint64(numerator))
	quotient, remainder := bits.Div64(high%denominator, low, denominator)
	result := Amount{int64(high / denominator), quotient}
	if remainder != 0 {
		return result.Plus(AmountOf(1))
	}
	return result
}

// Int64 is for an amount that fits.
func (a Amount) Int64() int64 { return int64(a.low) }

func (a Amount) String() string {
	if a.high == 0 {
		return strconv.FormatUint(a.low, 10)
	}
	n := big.NewInt(a.high)
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(a.low)).String()
}
