package connector

import (
	"cmp"
	"slices"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// putInTurn puts first the orders that a repair can place again, in the sequence in which the ledger had ordered their confirms.
//
// An outside system has one chance to accept each, so each must find what it found the first time. A payment is made after its
// confirm is ordered, and a hold is taken before its own is. So whatever a hold has taken was paid in by earlier turns. The order
// of booking will not do, since a lost answer delays that. Orders from before format 8 have no turns. They come first, by their
// ids, which is wrong only for a try that was held up until a later deal had paid its funds in.
func putInTurn(findings []Finding, open []*wire.OpenOrder) {
	turns, confirms := map[port.ID]uint64{}, map[port.ID]bool{}
	for _, o := range open {
		id := port.ID(o.Order.Id)
		turns[id], confirms[id] = o.Turn, port.Verb(o.Order.Verb) == port.Confirm
	}
	var again, others []Finding
	for _, f := range findings {
		// The ledger may have yet to hear of this split. It refuses the repair until it has, so nothing goes ahead of its turn.
		f.HoldLost = f.HoldLost || f.Kind == Split && f.Hold != nil && f.Hold.State == port.Unknown && confirms[f.Hold.ID]
		if f.Kind == Lost {
			turns[f.Hold.ID] = f.Booked.Turn
		}
		if f.Kind == Lost || f.HoldLost {
			again = append(again, f)
		} else {
			others = append(others, f)
		}
	}
	slices.SortFunc(again, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(turns[a.Hold.ID], turns[b.Hold.ID]), a.Hold.ID.Compare(b.Hold.ID))
	})
	copy(findings, slices.Concat(again, others))
}
