package judge

import (
	"strconv"

	"harbourline.example/calltree/internal/scenario/serial"
	"harbourline.example/calltree/tools/promises/record"
)

// amount reads a balance. One that is left out is zero.
func amount(value string) int64 {
	n, _ := strconv.ParseInt(value, 10, 64)
	return n
}

// balance is one balance, with the commits that moved it.
type balance struct {
	*serial.Balance
	movers []*commit
}

func (j *judge) balance(key string) *balance {
	if j.balances[key] == nil {
		j.balances[key] = &balance{Balance: serial.NewBalance(key, serial.AmountOf(amount(j.First[key])))}
	}
	return j.balances[key]
}

func (j *judge) mayHaveBeenShort(call *record.Call, rejected *record.Send) bool {
	for key, change := range call.Plan.Moves {
		least, _ := j.balance(key).Bounds(serial.BySaved.Between(ms(call.Sends[0].Sent), ms(rejected.Saved)))
		if change < 0 && least.Plus(serial.AmountOf(change)).Negative() {
			return true
		}
	}
	return false
}

func (j *judge) checkBalanceRead(read *record.Read) {
	b, during := j.balance(read.Key), serial.ByApplied.Between(ms(read.Sent), ms(read.Done))
	if !b.CouldBe(serial.AmountOf(amount(read.Value)), during) {
		least, most := b.Bounds(during)
		j.fail(record.Isolated, "%s was read as %s, which no commits leave. They allow %v to %v", read.Key, read.Value, least, most)
	}
}
