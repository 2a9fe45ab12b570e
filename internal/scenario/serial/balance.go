package serial

import (
	"cmp"
	"slices"
)

// exactSearchLimit is the most commits in flight whose every subset is tried against a balance that was read.
const exactSearchLimit = 12

// Balance is a balance's last folded value, and the change that each commit since has made to it.
type Balance struct {
	key     string
	first   Amount
	most    Amount // the most that it can have at the moment that the solvency sweep has reached
	changes []change
	orders  [clocks]*ordering // worked out when first needed in a round
}

// NewBalance returns a balance that no commit has moved yet.
func NewBalance(key string, first Amount) *Balance {
	return &Balance{key: key, first: first, most: first}
}

// Move notes a commit's net change to the balance.
func (b *Balance) Move(c *Commit, delta Amount) {
	b.changes, c.movements = append(b.changes, change{c, delta}), append(c.movements, movement{b, delta})
}

type change struct {
	*Commit
	delta Amount
}

// ordering is a balance's changes by one clock. credits[n] and debits[n] add up the first n of them.
type ordering struct {
	changes         []change
	times           []float64
	credits, debits []Amount
}

func (b *Balance) by(clock Clock) *ordering {
	if b.orders[clock] != nil {
		return b.orders[clock]
	}
	o := &ordering{changes: slices.Clone(b.changes), credits: []Amount{{}}, debits: []Amount{{}}}
	slices.SortFunc(o.changes, func(x, y change) int { return cmp.Compare(x.by(clock), y.by(clock)) })
	var credits, debits Amount
	for _, change := range o.changes {
		if change.delta.Negative() {
			debits = debits.Plus(change.delta)
		} else {
			credits = credits.Plus(change.delta)
		}
		o.times, o.credits, o.debits = append(o.times, change.by(clock)), append(o.credits, credits), append(o.debits, debits)
	}
	b.orders[clock] = o
	return o
}

// counts gives how many changes were surely done before a span, and how many may have begun by its end.
func (b *Balance) counts(during Span) (done, begun int) {
	done, _ = slices.BinarySearch(b.by(during.Clock).times, during.StartMs)
	return done, countThrough(b.by(byEarliest).times, during.EndMs)
}

// Bounds gives the least and the most that the balance can have had during a span.
func (b *Balance) Bounds(during Span) (low, high Amount) {
	done, begun := b.counts(during)
	sure, maybe := b.by(during.Clock), b.by(byEarliest)
	return b.first.Plus(sure.credits[done]).Plus(maybe.debits[begun]), b.first.Plus(maybe.credits[begun]).Plus(sure.debits[done])
}

// CouldBe reports whether some set of whole commits gives the value. With many in flight, it checks only the bounds.
func (b *Balance) CouldBe(value Amount, during Span) bool {
	if low, high := b.Bounds(during); value.Negative() || low.Exceeds(value) || value.Exceeds(high) {
		return false
	}
	done, begun := b.counts(during)
	if begun-done > exactSearchLimit {
		return true
	}
	sure := b.by(during.Clock)
	sums := []Amount{b.first.Plus(sure.credits[done]).Plus(sure.debits[done])}
	for i, inFlight := begun-1, begun-done; i >= 0 && inFlight > 0; i-- {
		if change := b.by(byEarliest).changes[i]; change.by(during.Clock) >= during.StartMs {
			inFlight--
			for _, sum := range sums {
				sums = append(sums, sum.Plus(change.delta))
			}
		}
	}
	return slices.Contains(sums, value)
}

// Fold adds up the changes of folded commits. It returns their sum with the first value, and whether no other change is left.
func (b *Balance) Fold() (value Amount, settled bool) {
	b.orders = [clocks]*ordering{}
	b.changes = slices.DeleteFunc(b.changes, func(c change) bool {
		if c.folded {
			b.first = b.first.Plus(c.delta)
		}
		return c.folded
	})
	return b.first, len(b.changes) == 0
}
