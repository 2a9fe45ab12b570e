package ledger

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// A cut may lose a deal that an outside system has carried out. No peer need know of it, so its id would run again, and be paid
// twice. The port stays stopped until a repair has entered such orders. A deal that the repair names becomes a split. If it
// enters any order without its deal, the port takes no deal that could be that one, until the operators say that they have named
// them all.

// paidPrefix is followed by a port, another root, and the key of an id of that root's.
const paidPrefix = "#paid/"

func paidKey(book *orders.Book, root, submitter, id string) string {
	return paidPrefix + book.Port.Name + "/" + root + "/" + idKey(submitter, id)
}

// wasPaid reports whether another root is running such a deal again, having lost it too.
func (l porting) wasPaid(book *orders.Book, t *ledgerpb.Tree) bool {
	return l.cutsEver() > 0 && t.Root != l.name && l.store.Get(paidKey(book, t.Root, t.Signers[0], t.Id)) != nil
}

// mayHavePaid reports whether a tree could be one of the lost deals that nobody has named. A UUIDv7 says when it was made, and a
// root that has lost nothing runs no id that it has committed.
func (l porting) mayHavePaid(book *orders.Book, p *presence) bool {
	if book.UnnamedMs == 0 {
		return false
	}
	dateMs, dated := request.IDDate(p.Tree.Id)
	isNew := dated && dateMs > book.UnnamedMs
	return !isNew && (p.isRoot() || p.forest.root.Cuts > 0 || l.predecessor.cuts > 0)
}

func (l porting) checkForgotten(book *orders.Book, repair *wire.PortRepair) *wire.Fault {
	switch {
	case len(repair.Forgotten)+len(repair.Paid) > 0 && l.closed(): // Peers may yet name those deals.
		return l.fault(contract.Invalid, reason.NotOpenYet)
	case len(repair.Paid) > 0 && l.cutsEver() == 0:
		return l.fault(contract.Invalid, reason.NothingLostByCut, l.name)
	}
	for _, order := range repair.Forgotten {
		if !l.isForgotten(book, port.ID(order.Id)) {
			return l.fault(contract.Invalid, reason.OrderNotForgotten, port.ID(order.Id))
		}
	}
	return nil
}

// isForgotten reports whether only a lost block can have drawn an id, and no repair has entered it.
func (l porting) isForgotten(book *orders.Book, id port.ID) bool {
	_, open := book.Find(id)
	return !open && wasDrawnInLostBlock(book, id) && l.lastBooking(book, id) != wire.Booking_BOOKING_BOOKED
}

func wasDrawnInLostBlock(book *orders.Book, id port.ID) bool {
	return !id.DrawnBy(book.Drawn) && id.Compare(book.LastDrawn()) <= 0
}

// paysUnnamed reports whether a repair accepts or orders a payment for a lost deal that it does not name. A difference of the
// tallies may hide one whichever its sign, since both sides may have lost something.
func (l porting) paysUnnamed(book *orders.Book, repair *wire.PortRepair) bool {
	confirmsForgotten := func(order *wire.PortOrder) bool {
		return port.Verb(order.Verb) == port.Confirm && l.isForgotten(book, port.ID(order.Id))
	}
	return l.cutsEver() > 0 && (port.TallyOf(repair.Lost) != port.Tally{} || slices.ContainsFunc(repair.Orders, confirmsForgotten) ||
		slices.ContainsFunc(repair.Forgotten, func(order *wire.NamedOrder) bool { return order.Root == "" }))
}

// enterForgotten comes before the rest of a sound repair. That may end an order which the ledger has cancelled only because a cut
// has lost the commit, and such a deal must not run again either.
func (l *trees) enterForgotten(book *orders.Book, repair *wire.PortRepair) {
	ports := porting{l.state}
	if ports.paysUnnamed(book, repair) {
		book.UnnamedMs = max(book.UnnamedMs, l.clock.TimeMs)
	}
	var booked []orders.Entry
	for _, order := range repair.Forgotten {
		ports.markBooking(book, port.ID(order.Id), wire.Booking_BOOKING_BOOKED)
		book.Booked = port.TallyOf(book.Booked).With(port.ID(order.Id)).Message()
		booked = append(booked, orders.Entry{PortEntry: &ledgerpb.PortEntry{Parties: order.Parties, Open: &wire.OpenOrder{
			Order: &wire.PortOrder{Id: order.Id, Terms: order.Terms}, Root: order.Root, Signers: order.Signers, Call: order.Call,
		}}})
	}
	ports.journal(book, booked)
	for _, deal := range slices.Concat(repair.Forgotten, repair.Paid) {
		l.splitPaid(book, deal)
	}
	ended := slices.Clone(repair.WriteOff)
	for _, order := range repair.Orders {
		if port.Verb(order.Verb) == port.Confirm {
			ended = append(ended, order.Id)
		}
	}
	for _, id := range ended {
		e, open := book.Find(port.ID(id))
		if !open || l.cutsEver() == 0 {
			continue
		}
		// A new founding leaves an undecided hold as a try, which a repair then confirms.
		paid := e.Verb() == port.Cancel && port.State(e.Open.Found) == port.Confirmed || e.Verb() == port.Try && e.Open.Split
		if paid && e.Open.Root == "" && wasDrawnInLostBlock(book, e.ID()) { // An earlier repair took it for an orphan.
			book.UnnamedMs = max(book.UnnamedMs, l.clock.TimeMs)
		} else if paid {
			l.splitPaid(book, &wire.NamedOrder{Id: id, Root: e.Open.Root, Signers: e.Open.Signers, Call: e.Open.Call})
		}
	}
	if repair.AllNamed {
		book.UnnamedMs = 0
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
	l.announcePaid(&ledgerpb.Tree{Root: order.Root, Id: order.Call, Signers: order.Signers}, l.fullName(book))
}

func (l *trees) announcePaid(t *ledgerpb.Tree, says string) {
	data := fmt.Appendf(nil, `{"dropped_by":%q,"says":%q}`, l.name, says)
	l.emitEvent(t, &ledgerpb.Emitted{Name: request.SplitEvent, Data: data})
}

// endAsPaid ends as a split a tree that another ledger's port has carried out before, and reports whether this is one. That is a
// participant's word, which counts only after a cut of the root.
func (l *trees) endAsPaid(p *presence, fault *wire.Fault) bool {
	if reason.Cause(fault.Cause) != reason.PortPaid || l.cutsEver() == 0 || p.Tree.DryRun {
		return false
	}
	commit, attempt, says := commitOf(p.Tree), proto.CloneOf(p.Attempt), strings.Clone(fault.Ledger)
	commit.Serial = 0 // This run has aborted.
	l.sendAborts(p, wire.Status_STATUS_REFUSED)
	l.keepAsSplit(commit, l.lookUp(commit.Signers[0], commit.Id))
	l.announcePaid(treeOfCommit(l.name, commit), says)
	answer := l.lookUp(commit.Signers[0], commit.Id).outcome // Its sender is answered as the next one will be.
	answer.Intent, answer.Method, answer.ExpiresMs = attempt.Intent, attempt.Method, attempt.ExpiresMs
	l.emitOutcome(answer)
	return true
}
