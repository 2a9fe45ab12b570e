package ledger

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// A cut may lose a deal that an outside system has carried out. No peer need know of it, so its id would run again, and be paid
// twice. The port stays stopped until a repair has entered such orders, and that makes their deals splits.

// paidPrefix is followed by a port, another root, and the key of an id of that root's.
const paidPrefix = "#paid/"

func paidKey(book *orders.Book, root, submitter, id string) string {
	return paidPrefix + book.Port.Name + "/" + root + "/" + idKey(submitter, id)
}

// wasPaid reports whether another root is running such a deal again, having lost it too.
func (l porting) wasPaid(book *orders.Book, t *ledgerpb.Tree) bool {
	return l.charter.Cuts > 0 && t.Root != l.name && l.store.Get(paidKey(book, t.Root, t.Signers[0], t.Id)) != nil
}

func (l porting) checkForgotten(book *orders.Book, all []*wire.NamedOrder) *wire.Fault {
	if len(all) > 0 && l.closed() { // Peers may yet name those deals.
		return l.fault(contract.Invalid, reason.NotOpenYet)
	}
	for _, order := range all {
		id := port.ID(order.Id)
		_, open := book.Find(id)
		if open || id.DrawnBy(book.Drawn) || id.Compare(book.LastDrawn()) > 0 ||
			l.lastBooking(book, id) == wire.Booking_BOOKING_BOOKED {
			return l.fault(contract.Invalid, reason.OrderNotForgotten, id)
		}
	}
	return nil
}

// enterForgotten comes before the rest of a sound repair. That may end an order which the ledger has cancelled only because a cut
// has lost the commit, and such a deal must not run again either.
func (l *trees) enterForgotten(book *orders.Book, repair *wire.PortRepair) {
	for _, order := range repair.Forgotten {
		porting{l.state}.markBooking(book, port.ID(order.Id), wire.Booking_BOOKING_BOOKED)
		book.Booked = port.TallyOf(book.Booked).With(port.ID(order.Id)).Message()
		l.splitPaid(book, order)
	}
	ended := slices.Clone(repair.WriteOff)
	for _, order := range repair.Orders {
		if port.Verb(order.Verb) == port.Confirm {
			ended = append(ended, order.Id)
		}
	}
	for _, id := range ended {
		e, open := book.Find(port.ID(id))
		if open && l.charter.Cuts > 0 && e.Verb() == port.Cancel && port.State(e.Open.Found) == port.Confirmed {
			l.splitPaid(book, &wire.NamedOrder{Id: id, Root: e.Open.Root, Signers: e.Open.Signers, Call: e.Open.Call})
		}
	}
}

func (l *trees) splitPaid(book *orders.Book, order *wire.NamedOrder) {
	if order.Root == "" {
		return
	}
	key := paidKey(book, order.Root, order.Signers[0], order.Call)
	switch used := l.lookUp(order.Signers[0], order.Call); {
	case order.Root != l.name && l.store.Get(key) == nil:
		l.store.Set(key, []byte{1})
	case order.Root == l.name && used.undecided():
		l.keepAsSplit(&ledgerpb.Commit{Signers: order.Signers, Id: order.Call}, used)
	case order.Root != l.name || used.outcome.Status == wire.Status_STATUS_COMMITTED:
		return
	}
	data := fmt.Appendf(nil, `{"dropped_by":%q,"says":%q}`, l.name, porting{l.state}.fullName(book))
	l.emitEvent(&ledgerpb.Tree{Root: order.Root, Id: order.Call, Signers: order.Signers},
		&ledgerpb.Emitted{Name: request.SplitEvent, Data: data})
}
