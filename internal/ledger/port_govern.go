package ledger

import (
	"bytes"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// No proposal may strand what an outside system holds through a port, and it may hold deposits while no order is open. So a port
// is never removed, one that has been used never moves, and a ledger keeps the certificates that an outside system checks.

// change opens a port, or changes one, on a ledger that will have some scheme after this block.
func (l porting) change(proposed *wire.Port, scheme wire.Scheme) *wire.Fault {
	if fault := l.checkPort(proposed, scheme); fault != nil {
		return fault
	}
	changed, book := request.PortWithDefaults(proposed), l.port(proposed.Name)
	if len(changed.Callers) > 0 && !book.PassesCallsOn() {
		l.charter.Contracts = append(slices.Clone(l.charter.Contracts), &wire.ContractVersion{Name: changed.Name})
	}
	if book != nil {
		book.Change(changed)
		book.EndSilence(l.clock)
		return nil
	}
	l.ports = append(l.ports, l.newBook(changed))
	slices.SortFunc(l.ports, func(a, b *orders.Book) int { return strings.Compare(a.Port.Name, b.Port.Name) })
	return nil
}

func (l porting) checkPort(p *wire.Port, scheme wire.Scheme) *wire.Fault {
	book := l.port(p.Name)
	stranger := slices.IndexFunc(p.Witnesses, func(name string) bool { return l.members[name] == nil })
	isContract := slices.ContainsFunc(l.charter.Known, func(known *wire.ContractVersion) bool { return known.Name == p.Name })
	switch flaw := request.FlawOfPort(p); {
	case flaw != nil:
		return l.faultOf(contract.Invalid, flaw.Cause, flaw.Details)
	case stranger >= 0:
		return l.fault(contract.Invalid, reason.NotAMember, p.Witnesses[stranger])
	case len(p.Callers) > 0 && isContract, len(p.Callers) == 0 && book.PassesCallsOn():
		return l.fault(contract.Invalid, reason.PortOrContract, p.Name)
	case p.ChecksCertificates && scheme != wire.Scheme_SCHEME_BLS:
		return l.fault(contract.Invalid, reason.PortNeedsBLS, p.Name)
	case book == nil && len(l.ports) == limits.Ports:
		return l.fault(contract.Invalid, reason.TooManyPorts, limits.Ports)
	case book != nil && book.Used() &&
		(!bytes.Equal(p.Place, book.Port.Place) || p.ChecksCertificates != book.Port.ChecksCertificates):
		return l.fault(contract.Invalid, reason.PortInUse, p.Name)
	}
	return nil
}

// keepScheme returns why the scheme may not change, or nil.
func (l porting) keepScheme() *wire.Fault {
	for _, book := range l.ports {
		if book.Port.ChecksCertificates {
			return l.fault(contract.Invalid, reason.PortNeedsBLS, book.Port.Name)
		}
	}
	return nil
}

// repair makes all of a repair, or none.
func (l porting) repair(repair *wire.PortRepair, deals *trees) *wire.Fault {
	book := l.port(repair.Port)
	if book == nil {
		return l.fault(contract.Invalid, reason.NoPort, l.name, repair.Port)
	}
	if fault := l.checkRepair(book, repair); fault != nil {
		return fault
	}
	deals.enterForgotten(book, repair)
	l.keepDeals(book, repair.Deals)
	for _, id := range repair.WriteOff {
		e, open := book.Find(port.ID(id))
		if !open {
			l.unbook(book, port.ID(id))
			continue
		}
		if e.Stage() == orders.Ending && e.Verb() == port.Confirm {
			l.announceSplit(book, e)
		}
		book.Close(e)
		l.markBooking(book, e.ID(), wire.Booking_BOOKING_SPLIT)
	}
	for _, order := range repair.Orders {
		if port.Verb(order.Verb) == port.Try {
			l.placeAgain(book, order)
		} else {
			l.placeForGovernance(book, order)
		}
	}
	l.tryNext(book)
	if repair.Lost != nil {
		l.acceptLoss(book, port.TallyOf(repair.Lost))
	}
	if repair.Resume {
		book.SetStop(wire.PortStop_PORT_STOP_UNSPECIFIED)
	}
	book.EndSilence(l.clock)
	return nil
}

// placeForGovernance keeps the terms and the deal of a split.
func (l porting) placeForGovernance(book *orders.Book, order *wire.PortOrder) {
	var e orders.Entry
	var open bool
	if len(order.Id) > 0 {
		e, open = book.Find(port.ID(order.Id))
	}
	if open {
		l.listEnding(book, e, port.Verb(order.Verb))
	} else {
		e = book.Place(&wire.OpenOrder{Order: proto.CloneOf(order)}, l.clock)
		l.noteTurn(book, e)
	}
	e.Doubtful, e.Queued = true, false
}

func (l porting) checkRepair(book *orders.Book, repair *wire.PortRepair) *wire.Fault {
	if flaw := request.FlawOfRepair(repair); flaw != nil {
		return l.faultOf(contract.Invalid, flaw.Cause, flaw.Details)
	}
	for _, id := range repair.WriteOff {
		e, open := book.Find(port.ID(id))
		owed := open && (e.Stage() >= orders.Ending || book.IsTriedAgain(e))
		if !owed && (open || l.lastBooking(book, port.ID(id)) != wire.Booking_BOOKING_BOOKED) {
			return l.fault(contract.Invalid, reason.OrderNotOwed, port.ID(id))
		}
	}
	for _, order := range repair.Orders {
		if id, blocked := inTheWayOf(book, order); blocked {
			return l.fault(contract.Invalid, reason.OrderInUse, id)
		}
	}
	return l.checkForgotten(book, repair)
}

// inTheWayOf returns the id that keeps governance from placing an order, if there is one.
func inTheWayOf(book *orders.Book, order *wire.PortOrder) (id port.ID, blocked bool) {
	if port.Verb(order.Verb) != port.Instruct {
		id = port.ID(order.Id)
		e, open := book.Find(id)
		revivesCancel := open && port.Verb(order.Verb) == port.Try && e.Verb() == port.Cancel
		return id, revivesCancel || open && (e.Stage() != orders.Split || e.Verb() == port.Instruct) ||
			id.Series() == book.LastDrawn().Series() && !id.DrawnBy(book.Drawn)
	}
	for e := range book.Listed(0) {
		if e.Verb() == port.Instruct {
			return e.ID(), true
		}
	}
	return id, false
}
