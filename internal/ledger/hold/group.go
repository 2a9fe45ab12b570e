package hold

import "math"

// Group is the trees that pass a test. It remembers what they have reserved, so that the many waiters for one balance need only
// one walk over its holders. It is good for as long as the test's answers stay the same and no hold is granted.
type Group struct {
	Has func(*Owner) bool

	spreads map[reserved]int64
}

// reserved is a balance at one moment. The sums change when a holder leaves.
type reserved struct {
	key       string
	low, high int64
}

// NeedsOneOf reports whether a waiter for funds cannot be granted until another tree of the group has ended, however the
// rest end.
func (t *Table) NeedsOneOf(w *Waiter, g *Group) bool {
	own := w.Owner.find(w.target)
	spread := t.spread(w.entry, g)
	if own != nil && g.Has(w.Owner) {
		spread -= own.high - own.low
	}
	least, most := w.entry.bounds(own)
	if w.Amount < 0 {
		return most-spread+w.Amount < 0
	}
	return least+spread > math.MaxInt64-w.Amount
}

// spread is how much of the doubt about a balance is due to a group.
func (t *Table) spread(e *entry, g *Group) int64 {
	now := reserved{e.Key, e.low, e.high}
	spread, known := g.spreads[now]
	if known {
		return spread
	}
	t.count(len(e.holders))
	for _, h := range e.holders {
		if g.Has(h.owner) {
			spread += h.high - h.low
		}
	}
	if g.spreads == nil {
		g.spreads = map[reserved]int64{}
	}
	g.spreads[now] = spread
	return spread
}
