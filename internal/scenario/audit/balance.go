package audit

import (
	"cmp"
	"slices"
)

// exactSearchLimit is the most commits in flight whose every subset is tried against a balance that was read.
const exactSearchLimit = 12

// balance is a balance's last folded value, and the change that each commit since has made to it.
type balance struct {
	first   amount
	most    amount // the most that it can have at the moment that the solvency sweep has reached
	changes []change
	orders  [clocks]*ordering // worked out when first needed in a round
}

type change struct {
	*commit
	delta amount
}

// ordering is a balance's changes by one clock. credits[n] and debits[n] add up the first n of them.
type ordering struct {
	changes         []change
	times           []float64
	credits, debits []amount
}

func (b *balance) by(clock clock) *ordering {
	if b.orders[clock] != nil {
		return b.orders[clock]
	}
	o := &ordering{changes: slices.Clone(b.changes), credits: []amount{{}}, debits: []amount{{}}}
	slices.SortFunc(o.changes, func(x, y change) int { return cmp.Compare(x.by(clock), y.by(clock)) })
	var credits, debits amount
	for _, change := range o.changes {
		if change.delta.negative() {
			debits = debits.plus(change.delta)
		} else {
			credits = credits.plus(change.delta)
		}
		o.times, o.credits, o.debits = append(o.times, change.by(clock)), append(o.credits, credits), append(o.debits, debits)
	}
	b.orders[clock] = o
	return o
}

// counts gives how many changes were surely done before a span, and how many may have begun by its end.
func (b *balance) counts(during span) (done, begun int) {
	done, _ = slices.BinarySearch(b.by(during.clock).times, during.startMs)
	return done, countThrough(b.by(byEarliest).times, during.endMs)
}

func (b *balance) bounds(during span) (low, high amount) {
	done, begun := b.counts(during)
	sure, maybe := b.by(during.clock), b.by(byEarliest)
	return b.first.plus(sure.credits[done]).plus(maybe.debits[begun]), b.first.plus(maybe.credits[begun]).plus(sure.debits[done])
}

// couldBe reports whether some set of whole commits gives the value. With many in flight, it checks only the bounds.
func (b *balance) couldBe(value amount, during span) bool {
	if low, high := b.bounds(during); value.negative() || low.exceeds(value) || value.exceeds(high) {
		return false
	}
	done, begun := b.counts(during)
	if begun-done > exactSearchLimit {
		return true
	}
	sure := b.by(during.clock)
	sums := []amount{b.first.plus(sure.credits[done]).plus(sure.debits[done])}
	for i, inFlight := begun-1, begun-done; i >= 0 && inFlight > 0; i-- {
		if change := b.by(byEarliest).changes[i]; change.by(during.clock) >= during.startMs {
			inFlight--
			for _, sum := range sums {
				sums = append(sums, sum.plus(change.delta))
			}
		}
	}
	return slices.Contains(sums, value)
}

func (b *balance) fold() {
	b.orders = [clocks]*ordering{}
	b.changes = slices.DeleteFunc(b.changes, func(c change) bool {
		if c.folded {
			b.first = b.first.plus(c.delta)
		}
		return c.folded
	})
}
