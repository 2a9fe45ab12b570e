package hold

import (
	"math"

	"harbourline.example/calltree/internal/ledger/tree"
)

// Group is the trees that pass a test. It remembers what they have reserved, so that the many waiters for one balance need only
// one walk over its holders. It is good for as long as the test's answers stay the same and no hold is granted.
type Group struct {
	Has func(*Owner) bool

	shares map[reserved]share
}

// reserved is a balance at one moment. The sums change when a holder leaves.
type reserved struct {
	key       string
	low, high int64
}

// share is a group's part in the doubt about a balance.
type share struct {
	// spread is how much of the doubt is due to the group.
	spread int64
	// youngest is of the trees that add to the spread, if any does.
	youngest tree.Age
}

// NeedsOneOf reports whether a waiter for funds cannot be granted until another tree of the group has ended, however the
// rest end.
func (t *Table) NeedsOneOf(w *Waiter, g *Group) bool {
	own := w.Owner.find(w.target)
	spread := t.share(w.entry, g).spread
	if own != nil && g.Has(w.Owner) {
		spread -= own.high - own.low
	}
	least, most := w.entry.bounds(own)
	if w.Amount < 0 {
		return most-spread+w.Amount < 0
	}
	return least+spread > math.MaxInt64-w.Amount
}

// IsAheadOfOneOf reports whether a waiter for funds is older than a tree of the group that has reserved a change to its balance.
func (t *Table) IsAheadOfOneOf(w *Waiter, g *Group) bool {
	s := t.share(w.entry, g)
	return s.spread > 0 && w.Owner.Compare(s.youngest) < 0
}

func (t *Table) share(e *entry, g *Group) share {
	now := reserved{e.Key, e.low, e.high}
	s, known := g.shares[now]
	if known {
		return s
	}
	t.count(len(e.holders))
	for _, h := range e.holders {
		if h.high == h.low || !g.Has(h.owner) {
			continue
		}
		if s.spread == 0 || h.owner.Compare(s.youngest) > 0 {
			s.youngest = h.owner.Age
		}
		s.spread += h.high - h.low
	}
	if g.shares == nil {
		g.shares = map[reserved]share{}
	}
	g.shares[now] = s
	return s
}
