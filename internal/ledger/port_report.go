package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// A witness's report frees holds and room, so it does not wait for a turn as other queries do. A block takes the answers before
// its timers and its clients' calls, and makes the pages last, so that they have the orders of that very block. What one witness
// can cause in a block has limits of its own instead.

// witnessing takes what witnesses say, and wakes or fails the segments that wait for that.
type witnessing struct{ *strand }

// portReport is a report that a block has taken, and has yet to answer.
type portReport struct {
	portWitness
	query     *request.Query
	delegated bool
}

type portWitness struct {
	book *orders.Book
	seat int
}

// takeReports takes those among a block's queries, and returns the others too. A witness's newest come first, so that nobody can
// crowd them out with copies of old ones.
func (l witnessing) takeReports(queries []*request.Query) (taken []portReport, others []*request.Query) {
	if len(l.ports) == 0 {
		return nil, queries
	}
	var offered []portReport
	for _, query := range queries {
		if witness, isReport := l.witnessOf(query); isReport {
			offered = append(offered, portReport{witness, query, !l.signedBy(query.Signer, query.Claim.Signature)})
		} else {
			others = append(others, query)
		}
	}
	slices.SortStableFunc(offered, func(a, b portReport) int { return cmp.Compare(b.query.ExpiresMs, a.query.ExpiresMs) })
	counts := map[portWitness]int{}
	for _, report := range offered {
		counts[report.portWitness]++
		if counts[report.portWitness] > limits.PortReports {
			others = append(others, report.query)
			continue
		}
		l.take(report)
		taken = append(taken, report)
	}
	return taken, others
}

func (l witnessing) witnessOf(query *request.Query) (_ portWitness, isReport bool) {
	book := l.port(query.Port.GetPort())
	if book == nil || query.Port.GetReport() == nil || (porting{l.state}).distrust(book, query.Port.GetReport()) != nil {
		return portWitness{}, false
	}
	seat := book.Seat(query.Signer)
	who, known := l.askerOf(query)
	return portWitness{book, seat}, seat >= 0 && query.ExpiresMs >= l.clock.TimeMs && known && who.Witnesses(book.Port.Name)
}

func (l witnessing) take(r portReport) {
	report := r.query.Port.GetReport()
	r.book.HeardMs[r.seat] = l.clock.TimeMs
	var booked []orders.Entry
	for _, answer := range report.Answers {
		e, agreed := r.book.Testify(r.seat, answer)
		if !agreed {
			continue
		}
		switch state := port.State(answer.State); {
		case r.book.IsTriedAgain(e): // If it has found no hold, the confirm shows that as a split.
			porting{l.state}.listEnding(r.book, e, port.Confirm)
		case e.Stage() == orders.Trying:
			l.answerTry(r.book, e, answer)
		default:
			porting{l.state}.answerEnding(r.book, e, state)
			if e.Verb() == port.Confirm && state == port.Confirmed {
				booked = append(booked, e)
			}
		}
		porting{l.state}.tryNext(r.book)
		r.book.EndSilence(l.clock)
		l.settle()
	}
	porting{l.state}.journal(r.book, booked)
	if report.Audit != nil && !l.overreaches(r) {
		r.book.TakeAudit(r.seat, report.Audit)
	}
}

// asker returns the segment that waits for a try, or nil if its tree has failed.
func (l witnessing) asker(e orders.Entry) *segment {
	return l.presenceOf(e.Open.Root, e.Open.Serial).segmentAt(e.Path)
}

func (l witnessing) answerTry(book *orders.Book, e orders.Entry, answer *wire.PortAnswer) {
	book.NoteWait(e, true, l.clock)
	state, s := port.State(answer.State), l.asker(e)
	if state == port.Held || state == port.Confirmed {
		book.Unlist(e, state, l.clock)
	} else {
		porting{l.state}.closeUnbooked(book, e)
	}
	switch {
	case s == nil:
	case state == port.Held:
		s.Log = appendField(appendField(append(s.Log, answerOperation), ""), answer.Result)
		l.wake(s)
	case state == port.Rejected:
		l.failSegment(s, l.rejection(answer))
	default:
		l.failSegment(s, l.fault(contract.Conflict, reason.PortBusy, l.fullName(book)))
	}
}

func (l witnessing) rejection(answer *wire.PortAnswer) *wire.Fault {
	fault := &wire.Fault{Code: answer.Code, Ledger: l.name, Reason: clip(answer.Reason, limits.ReasonBytes)}
	if !isContractsCode(fault.Code) {
		fault.Code = port.Rejected.String()
	}
	return fault
}

// answerEnding takes the state in which a confirm, a cancel or an instruction has left its id.
func (l porting) answerEnding(book *orders.Book, e orders.Entry, state port.State) {
	switch verb := e.Verb(); {
	case state == port.Held:
	case verb == port.Instruct && state == port.Confirmed:
		book.Close(e)
	case verb == port.Confirm && state == port.Confirmed:
		book.Close(e)
		l.noteBooked(book, e)
	case verb == port.Cancel && state != port.Confirmed:
		l.closeUnbooked(book, e)
	default:
		book.Unlist(e, state, l.clock)
		l.announceSplit(book, e)
	}
}

func (l porting) closeUnbooked(book *orders.Book, e orders.Entry) {
	book.Close(e)
	if e.Doubtful && l.has(rule.CancelsAreMarked) {
		l.markBooking(book, e.ID(), cancelledMark)
	} else if e.Doubtful {
		l.markBooking(book, e.ID(), wire.Booking_BOOKING_SPLIT)
	}
}

// noteBooked counts each id once, though governance may have had an outside system that lost a confirm carry it out again.
func (l porting) noteBooked(book *orders.Book, e orders.Entry) {
	if e.Open.Root == "" {
		if l.lastBooking(book, e.ID()) == wire.Booking_BOOKING_BOOKED {
			return
		}
		l.markBooking(book, e.ID(), wire.Booking_BOOKING_BOOKED)
	}
	book.Booked = port.TallyOf(book.Booked).With(e.ID()).Message()
	data := fmt.Appendf(nil, `{"port":"%s","order":"%s"`, l.fullName(book), e.ID())
	if e.Doubtful { // Only such an order can have been split.
		data = append(data, `,"repaired":true`...)
	}
	l.announce(l.dealOf(book, e), request.BookedEvent, append(data, '}'))
}

func (l porting) splitData(book *orders.Book, id port.ID, verb port.Verb) []byte {
	return fmt.Appendf(nil, `{"dropped_by":"%s","order":"%s","verb":"%s"}`, l.fullName(book), id, verb)
}

func (l porting) announceSplit(book *orders.Book, e orders.Entry) {
	l.announce(l.dealOf(book, e), request.SplitEvent, l.splitData(book, e.ID(), e.Verb()))
}

// announce puts an event into the history of the signers of an order's deal, if it has one.
func (l porting) announce(deal *wire.NamedOrder, name string, data []byte) {
	if deal.Root != "" {
		l.emitEvent(&ledgerpb.Tree{Root: deal.Root, Id: deal.Call, Signers: deal.Signers},
			&ledgerpb.Emitted{Name: name, Data: data, Parties: deal.Parties})
	}
}

// endPatience cancels the tries that have waited too long. Their segments have not finished, so no vote covers them.
func (l witnessing) endPatience() {
	for _, book := range l.ports {
		for _, e := range book.Overdue(l.clock) {
			if e.Stage() != orders.Trying { // An earlier one has ended its tree.
				continue
			}
			book.NoteWait(e, false, l.clock)
			book.List(e, port.Cancel, l.clock)
			if s := l.asker(e); s != nil {
				l.failSegment(s, l.portUnavailable(book, reason.PortSilent))
			}
		}
	}
}

// emitPages answers the reports that the block has taken.
func (l witnessing) emitPages(reports []portReport) {
	sent := map[portWitness]int{}
	for _, r := range reports {
		asked, book := r.query.Port.GetReport(), r.book
		reply := &wire.PortReply{Status: book.Status(l.clock), Next: asked.After}
		if reply.Next > book.Cursor {
			reply.Next = 0
		}
		page := port.Page{Port: book.Port.Name, Place: book.Port.Place}
		for e := range book.Listed(reply.Next) {
			reply.More = len(page.Orders) == int(asked.Limit) || sent[r.portWitness] > limits.PortPageBytes
			if reply.More {
				break
			}
			page.Orders, reply.Next = append(page.Orders, port.Order{Verb: e.Verb(), ID: e.ID(), Terms: e.Open.Order.Terms}), e.Cursor
			sent[r.portWitness] += e.Open.Order.SizeVT()
		}
		answer := &wire.Answer{Digest: r.query.AnswerName(r.delegated), Port: reply}
		if asked.Limit > 0 {
			answer.Orders = page.Encode()
		}
		l.emitAnswer(l.fitTo(r.query, answer))
	}
}
