package ledger

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// The state has nothing of a booked order. So each goes into the witnesses' history with its deal and its terms, where an audit
// finds those that an outside system has lost. Governance then has each carried out again, or gives it up.

// listEnding lists a confirm or a cancel for an open order.
func (l porting) listEnding(book *orders.Book, e orders.Entry, verb port.Verb) {
	book.List(e, verb, l.clock)
	l.noteTurn(book, e)
}

// noteTurn keeps a new confirm's place in the listing, which a cut or a split would take from its cursor.
func (l porting) noteTurn(book *orders.Book, e orders.Entry) {
	if e.Verb() != port.Confirm || !l.has(rule.ConfirmsHaveTurns) {
		return
	}
	e.Open.Turn = e.Cursor
	if again := len(book.Again) > 0 && port.ID(book.Again[0]) == e.ID(); !again {
		e.Open.Turn = min(e.Cursor, orders.LostTurn(e.ID()))
	}
}

func (l porting) tryNext(book *orders.Book) { book.TryNext(l.clock, l.has(rule.RepairsTryAlone)) }

// journalBytes ends one event of the journal.
const journalBytes = 32 << 10

// journal writes the JSON of a port.Journal itself, so that no release of a library can change it.
func (l porting) journal(book *orders.Book, booked []orders.Entry) {
	var data []byte
	for i, e := range booked {
		if data == nil {
			data = fmt.Appendf(nil, `{"port":"%s","orders":[`, l.fullName(book))
		}
		data = fmt.Appendf(data, `{"order":"%s",`, e.ID())
		if e.Open.Turn == 0 && l.has(rule.ConfirmsHaveTurns) && wasDrawnInLostBlock(book, e.ID()) {
			e.Open.Turn = orders.LostTurn(e.ID())
		}
		if e.Open.Turn > 0 {
			data = fmt.Appendf(data, `"turn":"%d",`, e.Open.Turn)
		}
		if deal := l.dealOf(book, e); deal.Root != "" {
			data = fmt.Appendf(data, `"root":"%s","submitter":"%s","id":"%s",`, deal.Root, deal.Signers[0], deal.Call)
			if others := slices.Concat(deal.Signers[1:], deal.Parties); len(others) > 0 {
				data = fmt.Appendf(data, `"parties":["%s"],`, strings.Join(others, `","`))
			}
		}
		data = append(base64.StdEncoding.AppendEncode(append(data, `"terms":"`...), e.Open.Order.Terms), `"},`...)
		if len(data) >= journalBytes || i == len(booked)-1 {
			l.emitEvent(&ledgerpb.Tree{Root: l.name, Signers: book.Port.Witnesses},
				&ledgerpb.Emitted{Name: request.JournalEvent, Data: append(data[:len(data)-1], "]}"...)})
			data = nil
		}
	}
}

// dealPrefix is followed by a port and the id of a booked order that a repair has named. The value is a NamedOrder.
const dealPrefix = "#deal/"

func dealKey(book *orders.Book, id port.ID) string {
	return dealPrefix + book.Port.Name + "/" + id.String()
}

// keepDeals comes before a repair's orders. An order that governance places has no deal of its own.
func (l porting) keepDeals(book *orders.Book, deals []*wire.NamedOrder) {
	for _, deal := range deals {
		if deal.Root != "" {
			l.store.Set(dealKey(book, port.ID(deal.Id)), encode(deal))
		}
	}
}

// keptDeal has no Root if no repair has named the order's deal.
func (l porting) keptDeal(book *orders.Book, id port.ID) *wire.NamedOrder {
	return decodeStored(l.store.Get(dealKey(book, id)), &wire.NamedOrder{})
}

func (l porting) dealOf(book *orders.Book, e orders.Entry) *wire.NamedOrder {
	if e.Open.Root == "" {
		return l.keptDeal(book, e.ID())
	}
	return &wire.NamedOrder{Root: e.Open.Root, Signers: e.Open.Signers, Call: e.Open.Call, Parties: e.Parties}
}

// unbook takes a closed id out of the tally and tells its deal's parties, unless it has been already.
func (l porting) unbook(book *orders.Book, id port.ID) {
	if l.lastBooking(book, id) == wire.Booking_BOOKING_BOOKED {
		book.Booked = port.TallyOf(book.Booked).Without(id).Message()
		l.announce(l.keptDeal(book, id), request.SplitEvent, l.splitData(book, id, port.Confirm))
	}
	l.markBooking(book, id, wire.Booking_BOOKING_SPLIT)
}

// placeAgain keeps a lost order's id, so it cannot be paid twice even if the outside system gets it back. No new deal may take
// what it needs meanwhile.
func (l porting) placeAgain(book *orders.Book, order *wire.PortOrder) {
	e, open := book.Find(port.ID(order.Id))
	if !open {
		l.unbook(book, port.ID(order.Id))
		confirm := proto.CloneOf(order)
		confirm.Verb = uint32(port.Confirm)
		e = book.Place(&wire.OpenOrder{Order: confirm}, l.clock)
		book.Split(e, port.Unknown, l.clock)
	}
	e.Doubtful = true
	book.Queue(e)
	if !book.Stopped() {
		book.SetStop(wire.PortStop_PORT_STOP_BOOKS_DIFFER)
	}
}

// acceptLoss takes confirms that nobody has named out of the tally. A count below zero adds those that a cut has lost instead.
func (l porting) acceptLoss(book *orders.Book, lost port.Tally) {
	book.Booked = &wire.PortTally{Count: book.Booked.GetCount() - lost.Count, Sum: book.Booked.GetSum() - lost.Sum}
	if int64(lost.Count) < 0 || lost == (port.Tally{}) {
		return
	}
	first := bookingKey(book, book.Forgo())
	for _, key := range keysWith(l.store, bookingPrefix+book.Port.Name+"/") {
		if key >= first && wire.Booking(l.store.Get(key)[0]) != cancelledMark {
			l.store.Set(key, []byte{byte(wire.Booking_BOOKING_SPLIT)})
		}
	}
}
