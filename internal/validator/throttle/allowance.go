package throttle

import (
	"maps"
	"slices"
	"time"
)

// Allowance is how many undecided calls each submitter may have. The zero value says nothing.
type Allowance struct {
	// The submitter that has the most may have ofLargest, and any other each.
	largest         string
	each, ofLargest int
}

// Of returns one submitter's allowance.
func (a Allowance) Of(submitter string) int {
	if submitter == a.largest {
		return a.ofLargest
	}
	return a.each
}

// Most is how many calls are taken of a submitter with some allowance. The extra is for those that were sent before it fell.
func Most(allowance int) int { return allowance + allowance/8 }

// Allowance returns the allowances as of the last block or call.
func (t *Throttle) Allowance() Allowance { return t.allowance }

// allow shares the room out. It takes what each submitter had when it had last filled its room, and changes that.
func (t *Throttle) allow(now time.Time, wanted map[string]int) {
	most := int(t.all.most(now, t.total))
	for submitter, at := range t.hungryAt {
		if now.Sub(at) < 2*Period {
			wanted[submitter] = most
		} else {
			delete(t.hungryAt, submitter)
		}
	}
	a := Allowance{each: level(slices.Sorted(maps.Values(wanted)), most)}
	for submitter, count := range t.calls {
		if most := t.calls[a.largest]; count > most || count == most && submitter < a.largest {
			a.largest = submitter
		}
	}
	a.ofLargest = a.each
	switch {
	case t.isAlone(a.largest):
		a.ofLargest = max(a.each, loneCalls)
	case t.others >= otherCalls:
		a.ofLargest = min(a.each, int(max(dominance*max(t.others, t.accustomed), t.granted, t.dominant.calls)))
	}
	t.allowance, t.allowedAt = a, now
}

// level returns the number of calls up to which any submitter may go, so that they come to a limit together. Their counts are in
// rising order. Those that have fewer than the level lose nothing, and those near the top share what is free.
func level(counts []int, limit int) int {
	for i, count := range counts {
		if rest := len(counts) - i; count*rest > limit {
			return max(limit/rest, 1)
		}
		limit -= count
	}
	if len(counts) == 0 {
		return limit
	}
	most := counts[len(counts)-1]
	below, _ := slices.BinarySearch(counts, int(float64(most)/margin))
	return most + limit/(len(counts)-below)
}
