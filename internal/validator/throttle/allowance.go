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
	// earned has those that may have more than each (tempo.go). It is never changed.
	earned map[string]int
}

// Equal reports whether two say the same.
func (a Allowance) Equal(b Allowance) bool {
	return a.largest == b.largest && a.each == b.each && a.ofLargest == b.ofLargest && maps.Equal(a.earned, b.earned)
}

// Of returns one submitter's allowance.
func (a Allowance) Of(submitter string) int {
	if submitter == a.largest {
		return a.ofLargest
	}
	return max(a.each, a.earned[submitter])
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
	a := Allowance{each: level(slices.Sorted(maps.Values(wanted)), most), earned: t.allowance.earned}
	for submitter, count := range t.calls {
		if most := t.calls[a.largest]; count > most || count == most && submitter < a.largest {
			a.largest = submitter
		}
	}
	a.ofLargest = max(a.each, a.earned[a.largest])
	switch {
	case t.isAlone(a.largest):
		a.ofLargest = max(a.ofLargest, loneCalls)
	case t.others >= otherCalls:
		a.ofLargest = min(a.ofLargest, int(max(dominance*max(t.others, t.accustomed), t.granted, t.dominant.calls)))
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
