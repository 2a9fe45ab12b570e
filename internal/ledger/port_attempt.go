package ledger

import (
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/port"
)

// A try that fails because of a hold is worth repeating only if that hold is another deal's. The ledger cannot tell why a try has
// failed, and the outside system cannot tell whose a hold is. So the terms say which holds belong together. A deal's name and
// time would not do, since its last attempt may have had the same, and may still hold something.

const askedOperation = '&'

// triesOf returns the tries that a tree has placed through a port, oldest first.
func (l porting) triesOf(p *presence, book *orders.Book) (tries []orders.Entry) {
	for _, ask := range p.Asks {
		if its, e, undecided := l.undecidedEntry(ask); undecided && its == book {
			tries = append(tries, e)
		}
	}
	return tries
}

// attemptOf returns the id of a tree's first try through a port, which may be the one that it is about to place.
func (l porting) attemptOf(p *presence, book *orders.Book) port.ID {
	l.inTurn()
	if tries := l.triesOf(p, book); len(tries) > 0 {
		return tries[0].ID()
	}
	return book.NextID()
}

// Asked implements contract.Asker.
func (h *host) Asked() (tries []contract.Order) {
	logged, replayed := h.begin(askedOperation, "")
	if !replayed {
		h.ledger.inTurn()
		for _, e := range (porting{h.ledger.state}).triesOf(h.segment.presence, h.ownPort()) {
			logged = appendField(append(logged, e.Open.Order.Id...), e.Open.Order.Terms)
		}
		h.end(askedOperation, "", logged, 0)
	}
	for len(logged) > 0 {
		id := port.ID(logged)
		terms, rest := cutField(logged[len(id):])
		tries, logged = append(tries, contract.Order{ID: id, Terms: ownCopy(terms)}), rest
	}
	return tries
}
