package ledger

import (
	"cmp"
	"strings"

	"github.com/google/btree"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
)

// shortfalls has the short segments that no other tree has covered so far. They are in order of the room that they need, so a
// change to a balance looks only at those that it covers, and each of those is looked at once.
type shortfalls struct{ *btree.BTreeG[shortfall] }

type shortfall struct {
	key     string
	debit   bool
	needs   uint64
	segment *segment // nil in a bound, which sorts first
}

func newShortfalls() shortfalls {
	const degree = 16
	return shortfalls{btree.NewG(degree, func(a, b shortfall) bool {
		switch order := cmp.Or(strings.Compare(a.key, b.key), cmp.Compare(a.needs, b.needs)); {
		case a.debit != b.debit:
			return a.debit
		case order != 0:
			return order < 0
		case a.segment == nil || b.segment == nil:
			return b.segment != nil
		}
		x, y := a.segment, b.segment
		return cmp.Or(x.presence.ownAge().Compare(y.presence.ownAge()), strings.Compare(x.path, y.path)) < 0
	})}
}

func (s *segment) shortKey() string { return s.contract + "/" + s.Short.Details[0] }

func (s *segment) shortfall() shortfall {
	return shortfall{s.shortKey(), s.Short.Code == contract.Insufficient, s.ShortOf, s}
}

func (f shortfalls) add(s *segment) {
	if s.ShortOf != 0 {
		f.ReplaceOrInsert(s.shortfall())
	}
}

func (f shortfalls) remove(s *segment) {
	if s.ShortOf != 0 {
		f.Delete(s.shortfall())
	}
}

// noteRoom marks the short segments that a change which has just been granted may cover. A trial has been granted none yet.
func (l *state) noteRoom(owner *hold.Owner, key string, amount int64) {
	f := l.shortfalls
	if l.trial != nil || f.Len() == 0 || owner.Private {
		return
	}
	first := shortfall{key: key, debit: amount > 0}
	end := first
	end.needs = l.holds.Room(owner, first.key, first.debit) + 1
	var covered []*segment
	f.AscendRange(first, end, func(each shortfall) bool {
		covered = append(covered, each.segment)
		return true
	})
	for _, s := range covered {
		f.remove(s)
		s.ShortOf = 0
	}
}
