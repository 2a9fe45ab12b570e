package script

import (
	"maps"
	"math/big"
	"strings"

	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// reckoning has the dialect's own functions for dates and numbers.
var reckoning = func() map[string]func(*invocation) (starlark.Value, error) {
	all := map[string]func(*invocation) (starlark.Value, error){"sum": sum, "pad": pad, "divide": divide}
	maps.Copy(all, dateFunctions())
	return all
}()

const (
	addendSteps = 4
	numberSteps = 16
	// widestPad has room for any int.
	widestPad = 80
)

func sum(call *invocation) (starlark.Value, error) {
	var addends starlark.Indexable
	total := starlark.MakeInt(0)
	if err := call.unpack("ints", &addends, "start?", &total); err != nil {
		return nil, err
	}
	if err := call.charge(1 + addendSteps*min(addends.Len(), call.budget)); err != nil {
		return nil, err
	}
	for i := range addends.Len() {
		addend, isInt := addends.Index(i).(starlark.Int)
		if !isInt {
			return nil, fault.New(reason.ScriptAddend, addends.Index(i).Type())
		}
		total = total.Add(addend)
	}
	return total, checkInt(total)
}

// pad refuses a number that would not sort in its place.
func pad(call *invocation) (starlark.Value, error) {
	var number starlark.Int
	var width int
	if err := call.unpack("number", &number, "width", &width); err != nil {
		return nil, err
	}
	digits := number.String()
	if number.Sign() < 0 || len(digits) > width || width > widestPad {
		return nil, fault.New(reason.ScriptPad, widestPad)
	}
	return starlark.String(strings.Repeat("0", width-len(digits)) + digits), call.charge(numberSteps)
}

// roundings say whether a quotient that is not whole goes away from zero. half compares what is left over with one half.
var roundings = map[string]func(negative, odd bool, half int) bool{
	"down":      func(_, _ bool, _ int) bool { return false },
	"up":        func(_, _ bool, _ int) bool { return true },
	"floor":     func(negative, _ bool, _ int) bool { return negative },
	"ceiling":   func(negative, _ bool, _ int) bool { return !negative },
	"half_up":   func(_, _ bool, half int) bool { return half >= 0 },
	"half_even": func(_, odd bool, half int) bool { return half > 0 || half == 0 && odd },
}

// divide has no rounding by default, since that is a term of the deal.
func divide(call *invocation) (starlark.Value, error) {
	var dividend, divisor starlark.Int
	var rounding string
	if err := call.unpack("dividend", &dividend, "divisor", &divisor, "rounding", &rounding); err != nil {
		return nil, err
	}
	switch {
	case roundings[rounding] == nil:
		return nil, fault.New(reason.ScriptRounding)
	case divisor.Sign() == 0:
		return nil, fault.New(reason.ScriptNoDivisor)
	}
	by, sign := divisor.BigInt(), dividend.Sign()*divisor.Sign()
	quotient, left := new(big.Int).QuoRem(dividend.BigInt(), by, new(big.Int))
	if left.Sign() != 0 && roundings[rounding](sign < 0, quotient.Bit(0) == 1, new(big.Int).Lsh(left, 1).CmpAbs(by)) {
		quotient.Add(quotient, big.NewInt(int64(sign)))
	}
	return starlark.MakeBigInt(quotient), call.charge(numberSteps)
}
