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
// enters any order without its deal, every call that could be that one stays in doubt (port_doubt.go), until the operators say
// that they have named them all.

// paidPrefix is followed by a port, another root, and the key of an id of that root's.
const paidPrefix = "#paid/"

func paidSource(port string) string { return paidPrefix + port + "/" }

func paidKey(port, root, submitter, id string) string {
	return paidSource(port) + root + "/" + idKey(submitter, id)
}

// followsLoss reports whether the ledger has had a cut. From format 8, a new founding is one.
func (l *shared) followsLoss() bool { return l.charter.Cuts > 0 || l.weighsPaidCalls() }

// wasPaid reports whether another root is running such a deal again, having lost it too.
func (l porting) wasPaid(book *orders.Book, t *ledgerpb.Tree) bool {
	has := func(port string) bool { return l.store.Get(paidKey(port, t.Root, t.Signers[0], t.Id)) != nil }
	return l.followsLoss() && t.Root != l.name && (has(book.Port.Name) || l.weighsPaidCalls() && has(""))
}

func (l porting) checkForgotten(book *orders.Book, repair *wire.PortRepair) *wire.Fault {
	switch {
	case len(repair.Forgotten)+len(repair.Paid) > 0 && l.closed(): // Peers may yet name those deals.
		return l.fault(contract.Invalid, reason.NotOpenYet)
	case len(repair.Paid) > 0 && l.cutsEver() == 0:
		return l.fault(contract.Invalid, reason.NothingLostByCut, l.name)
	}
	for _, order := range repair.Forgotten {
		if !l.isForgotten(book, port.ID(order.Id)) && !l.mayBeDrawnTwice(book, order) {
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

// mayBeDrawnTwice reports whether a repair enters a split order as the payment of another deal than its own. That one
// is then unpaid, and free to run again.
func (l porting) mayBeDrawnTwice(book *orders.Book, order *wire.NamedOrder) bool {
	e, open := book.Find(port.ID(order.Id))
	if !l.weighsPaidCalls() || !open || !e.Open.Split || e.Verb() != port.Try && e.Verb() != port.Cancel || order.Root == "" {
		return false
	}
	return order.Root != e.Open.Root || order.Signers[0] != e.Open.Signers[0] || order.Call != e.Open.Call
}

func wasDrawnInLostBlock(book *orders.Book, id port.ID) bool {
	return !id.DrawnBy(book.Drawn) && id.Compare(book.LastDrawn()) <= 0
}

// paysUnnamed reports whether a repair accepts or orders a payment for a lost deal that it does not name. A difference of the
// tallies may hide one whichever its sign, since both sides may have lost something, unless the books have reconciled since.
func (l porting) paysUnnamed(book *orders.Book, repair *wire.PortRepair) bool {
	confirmsForgotten := func(order *wire.PortOrder) bool {
		return port.Verb(order.Verb) == port.Confirm && l.isForgotten(book, port.ID(order.Id))
	}
	mayHideOne := int64(repair.Lost.GetCount()) < 0 || !book.IsAccountedFor() || book.Stop == wire.PortStop_PORT_STOP_CUT
	return port.TallyOf(repair.Lost) != port.Tally{} && mayHideOne || slices.ContainsFunc(repair.Orders, confirmsForgotten) ||
		slices.ContainsFunc(repair.Forgotten, func(order *wire.NamedOrder) bool { return order.Root == "" })
}

// enterForgotten comes before the rest of a sound repair. That may end an order which the ledger has not confirmed only because a
// cut has lost the commit, and such a deal must not run again either.
func (l *trees) enterForgotten(book *orders.Book, repair *wire.PortRepair) {
	ports, weighs := porting{l.state}, l.weighsPaidCalls()
	unnamed := weighs && ports.paysUnnamed(book, repair)
	var booked []orders.Entry
	for _, order := range repair.Forgotten {
		if e, open := book.Find(port.ID(order.Id)); open {
			book.Close(e)
		}
		ports.markBooking(book, port.ID(order.Id), wire.Booking_BOOKING_BOOKED)
		book.Booked = port.TallyOf(book.Booked).With(port.ID(order.Id)).Message()
		l.splitPaid(book, order)
		booked = append(booked, orders.Entry{PortEntry: &ledgerpb.PortEntry{Parties: order.Parties, Open: &wire.OpenOrder{
			Order: &wire.PortOrder{Id: order.Id, Terms: order.Terms}, Root: order.Root, Signers: order.Signers, Call: order.Call,
		}}})
	}
	if weighs {
		ports.journal(book, booked)
	}
	for _, deal := range repair.Paid {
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
		if !open || !l.followsLoss() {
			continue
		}
		// A try is split if it was found confirmed, or if a new founding has left its hold undecided.
		paid := e.Verb() == port.Cancel && port.State(e.Open.Found) == port.Confirmed || weighs && e.Verb() == port.Try && e.Open.Split
		if paid && e.Open.Root == "" && wasDrawnInLostBlock(book, e.ID()) { // An earlier repair took it for an orphan.
			unnamed = weighs
		} else if paid {
			unnamed = unnamed || weighs && book.MayBeOfAnotherDeal(e)
			l.splitPaid(book, &wire.NamedOrder{Id: id, Root: e.Open.Root, Signers: e.Open.Signers, Call: e.Open.Call})
		}
	}
	if repair.AllNamed {
		book.TakeAllAsNamed()
	} else if unnamed {
		book.UnnamedMs = max(book.UnnamedMs, l.lostUntilMs())
	}
}

func (l *trees) splitPaid(book *orders.Book, order *wire.NamedOrder) {
	if order.Root == "" {
		return
	}
	key, says := paidKey(book.Port.Name, order.Root, order.Signers[0], order.Call), porting{l.state}.fullName(book)
	switch used := l.lookUp(order.Signers[0], order.Call); {
	case order.Root != l.name && l.store.Get(key) == nil:
		l.store.Set(key, []byte{1})
		l.listAgain(order.Root)
	case order.Root == l.name && used.undecided():
		l.keepAsPaid(&ledgerpb.Commit{Signers: order.Signers, Id: order.Call}, says)
		return
	case order.Root != l.name || used.outcome.Status == wire.Status_STATUS_COMMITTED:
		return
	}
	l.announcePaid(&ledgerpb.Tree{Root: order.Root, Id: order.Call, Signers: order.Signers}, says)
}

// keepAsPaid decides an id as a split of which this ledger has no proof. So it cannot tell which other ledgers took part.
func (l *trees) keepAsPaid(commit *ledgerpb.Commit, says string) {
	used := l.lookUp(commit.Signers[0], commit.Id)
	if l.weighsPaidCalls() && used != nil && used.running != nil {
		l.sendAborts(used.running, wire.Status_STATUS_REFUSED)
	}
	l.keepAsSplit(commit, used)
	if l.weighsPaidCalls() {
		l.store.Set(lostSerialPrefix+idKey(commit.Signers[0], commit.Id), encode(&ledgerpb.Commit{Unsure: true}))
	}
	l.announcePaid(treeOfCommit(l.name, commit), says)
}

func (l *trees) announcePaid(t *ledgerpb.Tree, says string) {
	data := fmt.Appendf(nil, `{"dropped_by":%q,"says":%q}`, l.name, says)
	l.emitEvent(t, &ledgerpb.Emitted{Name: request.SplitEvent, Data: data})
}

// endAsPaid ends as a split a tree that has reached a ledger which says that it has carried the call out before, and reports
// whether this is one. That is a participant's word, which counts only after a cut of the root.
func (l *trees) endAsPaid(p *presence, fault *wire.Fault) bool {
	if !l.weighsPaidCalls() || p.Tree.DryRun {
		return false
	}
	claimants := l.claimantsOf(p.Tree.Signers[0], p.Tree.Id)
	reached := slices.IndexFunc(claimants, func(c *peer) bool {
		return !c.Expelled && (slices.Contains(p.peers, c) || c.Peer() == fault.Ledger)
	})
	says := strings.Clone(fault.Ledger)
	if reached >= 0 {
		says = claimants[reached].Peer()
	} else if cause := reason.Cause(fault.Cause); cause != reason.PortPaid && cause != reason.AppliedBefore {
		return false
	}
	commit, attempt := commitOf(p.Tree), proto.CloneOf(p.Attempt)
	commit.Serial = 0 // This run has aborted.
	l.keepAsPaid(commit, says)
	answer := l.lookUp(commit.Signers[0], commit.Id).outcome // Its sender is answered as the next one will be.
	answer.Intent, answer.Method, answer.ExpiresMs = attempt.Intent, attempt.Method, attempt.ExpiresMs
	l.emitOutcome(answer)
	return true
}
