package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// A client learns an order's id only from a commit, and the order of a commit closes only when it is booked. So the ledger keeps
// nothing of a closed order, and calls it booked if it has drawn the id. The store has the few exceptions.

// bookingPrefix is followed by a port's name and an id. The value is one byte, a wire.Booking or cancelledMark.
const bookingPrefix = "#port/"

// cancelledMark is for a split whose hold the outside system has released. If that hold comes back, it has not been written off.
const cancelledMark wire.Booking = 255

func bookingKey(book *orders.Book, id port.ID) string {
	return bookingPrefix + book.Port.Name + "/" + id.String()
}

func (l porting) markBooking(book *orders.Book, id port.ID, booking wire.Booking) {
	l.store.Set(bookingKey(book, id), []byte{byte(booking)})
}

// booking is true only of an id that a commit has named.
func (l porting) booking(book *orders.Book, id port.ID) wire.Booking {
	if e, open := book.Find(id); open && (e.Stage() == orders.Split || e.Verb() == port.Cancel) {
		return wire.Booking_BOOKING_SPLIT
	} else if open {
		return wire.Booking_BOOKING_PENDING
	}
	found := l.lastBooking(book, id)
	if from, doubted := book.DoubtedFrom(); found == wire.Booking_BOOKING_BOOKED && doubted && from.Compare(id) <= 0 {
		return wire.Booking_BOOKING_DOUBTED
	}
	return found
}

// lastBooking is how an id was closed, whatever the witnesses have found since.
func (l porting) lastBooking(book *orders.Book, id port.ID) wire.Booking {
	switch mark := l.markOf(book, id); {
	case mark == wire.Booking_BOOKING_BOOKED,
		mark == wire.Booking_BOOKING_UNSPECIFIED && id.DrawnBy(book.Drawn) && !book.IsForgone(id):
		return wire.Booking_BOOKING_BOOKED
	default:
		return wire.Booking_BOOKING_SPLIT
	}
}

func (l porting) markOf(book *orders.Book, id port.ID) wire.Booking {
	if mark := l.store.Get(bookingKey(book, id)); mark != nil {
		return wire.Booking(mark[0])
	}
	return wire.Booking_BOOKING_UNSPECIFIED
}

// answerAbout answers a query about a port that has had its turn. A report has one only if the block would not take it.
func (l porting) answerAbout(who asker, query *wire.PortQuery) *wire.Answer {
	book := l.port(query.Port)
	if book == nil {
		return &wire.Answer{Fault: l.fault(contract.NotFound, reason.NoPort, l.name, query.Port)}
	}
	reply, witnesses := new(wire.PortReply), book.Seat(who.member) >= 0 && who.Witnesses(query.Port)
	oversees := witnesses || l.members[who.member].GetAuditor() && who.Whole()
	switch {
	case query.GetReport() != nil && witnesses:
		return &wire.Answer{Fault: cmp.Or(l.distrust(book, query.GetReport()), l.overloaded(reason.TooManyReports, limits.PortReports))}
	case query.GetReport() != nil, query.GetBookings() == nil && !oversees:
		return &wire.Answer{Fault: l.fault(contract.Unauthorized, reason.NotAWitness, who, l.fullName(book))}
	case oversees:
		reply.Status = book.Status(l.clock)
	}
	for _, id := range query.GetBookings().GetIds() {
		l.meter.spent += replaySteps
		reply.Bookings = append(reply.Bookings, l.booking(book, port.ID(id)))
		if oversees && l.markOf(book, port.ID(id)) == cancelledMark {
			reply.Cancelled = append(reply.Cancelled, id)
		}
	}
	if _, lists := query.Action.(*wire.PortQuery_OpenAfter); lists {
		l.listOpen(book, query, reply)
	}
	return &wire.Answer{Port: reply}
}

func (l porting) listOpen(book *orders.Book, query *wire.PortQuery, reply *wire.PortReply) {
	status, room := reply.Status, limits.AnswerBytes*3/4
	l.meter.spent += int(status.Tries+status.Held+status.Endings+status.Splits) * replaySteps
	for e := range book.All() {
		order := e.Open.Order
		if bytes.Compare(order.Id, query.GetOpenAfter()) <= 0 {
			continue
		}
		reply.More = room < 0
		if reply.More {
			return
		}
		shown := &wire.OpenOrder{
			Order: &wire.PortOrder{Verb: order.Verb, Id: order.Id}, Found: e.Open.Found, Split: e.Open.Split, Turn: e.Open.Turn,
		}
		if !query.Brief {
			shown = proto.CloneOf(e.Open)
			shown.Serial = 0 // Whoever knows it can have a ledger abort the tree.
		}
		reply.Open, room = append(reply.Open, shown), room-shown.SizeVT()
	}
}

// statuses leaves out the ids, with which any member could follow the others' orders.
func (l porting) statuses() (all []*wire.PortStatus) {
	for _, book := range l.ports {
		status := book.Status(l.clock)
		status.Drawn, status.Again, all = nil, nil, append(all, status)
	}
	return all
}

// holdsOutside lists what an undecided tree holds through ports, or waits to hold.
func (l porting) holdsOutside(p *presence) (details []*wire.HoldDetail) {
	for _, ask := range p.Asks {
		if book, e, undecided := l.undecidedEntry(ask); undecided {
			details = append(details, l.detailOf(book, e))
		}
	}
	return details
}

func (l porting) detailOf(book *orders.Book, e orders.Entry) *wire.HoldDetail {
	return &wire.HoldDetail{
		Key: book.Port.Name + "/" + e.ID().String(), Mode: request.OutsideHold, AgeMs: orders.Age(e, l.clock),
		Queued: e.Stage() == orders.Trying, Root: e.Open.Root, Serial: e.Open.Serial, Signers: slices.Clone(e.Open.Signers),
		Id: e.Open.Call,
	}
}

// endingsOf lists the orders that the calls with an id have left open at their end.
func (l porting) endingsOf(id string) (details []*wire.HoldDetail) {
	for _, book := range l.ports {
		for e := range book.All() {
			if e.Open.Root == "" || e.Open.Call != id || e.Stage() < orders.Ending {
				continue
			}
			detail := l.detailOf(book, e)
			detail.WaitingFor = fmt.Sprintf("the outside system to %s %s", e.Verb(), detail.Key)
			if e.Stage() == orders.Split {
				detail.WaitingFor = fmt.Sprintf("a repair, since the %s of %s found it %s", e.Verb(), detail.Key, port.State(e.Open.Found))
			}
			details = append(details, detail)
		}
	}
	return details
}
