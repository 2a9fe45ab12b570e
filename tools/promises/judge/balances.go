package judge

import (
	"strconv"
	"time"

	"harbourline.example/calltree/tools/promises/record"
)

// amount reads a balance. One that is left out is zero.
func amount(value string) int64 {
	n, _ := strconv.ParseInt(value, 10, 64)
	return n
}

// bounds returns the least and the most that a balance can have been, given the commits that it must have included.
// It cannot have included those that were undecided at the end.
func (j *judge) bounds(key string, included func(*commit) bool, end time.Time) (least, most int64) {
	least = amount(j.First[key])
	most = least
	moves := j.movers[key]
	for i := range moves {
		c, change := &moves[i].commit, moves[i].change
		switch {
		case included(c):
			least, most = least+change, most+change
		case !c.undecidedAt(end):
			least, most = least+min(change, 0), most+max(change, 0)
		}
	}
	return least, most
}

func (j *judge) mayHaveBeenShort(call *record.Call, rejected *record.Send) bool {
	for key, change := range call.Plan.Moves {
		least, _ := j.bounds(key, func(c *commit) bool { return c.saved.Before(call.Sends[0].Sent) }, rejected.Saved)
		if change < 0 && least+change < 0 {
			return true
		}
	}
	return false
}
