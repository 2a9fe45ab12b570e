package connector

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// An audit is exact while deals go on. It reads the ledger as one block has left it, and only then the outside system, whose
// states never move back. Each id is then of one of three kinds:
//
//   - The ledger had finished with it. It cannot be held outside, and the confirmed ones must have the ledger's tally.
//   - It was open. It may have moved on since, but cannot be behind what the witnesses had reported.
//   - It was drawn later, and is left to the next audit.

// Audit is what a comparison of a port with its outside system's books has found.
type Audit struct {
	// Status is the port as the audit found it.
	Status *wire.PortStatus
	// Booked is the ledger's tally of confirmed holds, and Confirmed is the outside system's tally of the same ids.
	Booked, Confirmed port.Tally
	// Held counts the holds that the outside system has not ended.
	Held int
	// Findings is empty if the books reconcile.
	Findings []Finding
	// LeftOut and Notes are those of the outside system's books.
	LeftOut, Notes []string
	// reading is how long the outside system took over its books.
	reading time.Duration
	// at is the block as which the ledger was read.
	at *wire.Header
	// reached is that of the books.
	reached time.Time
	// displaced is set if another system has answered, so that no books were read.
	displaced bool
}

// Finding is one way in which the books differ.
type Finding struct {
	Kind FindingKind
	// Hold is the outside system's record, if the finding is about one id.
	Hold *Hold
	// Text says it in a sentence.
	Text string
	// Booked is what the ledger has of an order that is Lost.
	Booked *port.Booked
	// Call is the terms of an order that is Forgotten, or was confirmed without the ledger's order, if they name its deal.
	Call *port.Call
	// HoldLost marks a Split whose deal has committed, and of which the outside system knows nothing. It can be placed again too.
	HoldLost bool
	// unordered marks a Split that the outside system has confirmed, although the ledger has not ordered that.
	unordered bool
}

// FindingKind sorts findings by what must be done about them.
type FindingKind string

const (
	// Split means that the outside system has lost or contradicted something that the ledger relies on.
	Split FindingKind = "split"
	// Lost is an order that was booked, and that the outside system no longer has as confirmed.
	Lost FindingKind = "lost"
	// Forgotten is an order that the outside system has confirmed, and that the ledger has lost in a cut.
	Forgotten FindingKind = "forgotten"
	// Orphan is a hold that no order will end.
	Orphan FindingKind = "orphan"
	// Problem is what the outside system has found wrong with its own books.
	Problem FindingKind = "problem"
)

// Audit compares the port with everything in the outside system's own books. It changes nothing.
func (w Witness) Audit(ctx context.Context) (*Audit, error) {
	audit, err := w.audit(ctx, thorough)
	if err != nil || len(audit.Findings) == 0 {
		return audit, err
	}
	if err := audit.checkReach(); err != nil {
		return nil, err
	}
	if audit.Booked != audit.Confirmed {
		if err := w.nameLost(ctx, audit); err != nil {
			audit.Notes = append(audit.Notes, err.Error())
		}
	}
	now, _, err := w.openOrders(ctx)
	if err != nil {
		return nil, err
	}
	putInTurn(audit.Findings, now.GetOpen())
	return audit, nil
}

// depth is how much an audit checks.
type depth int

const (
	routine depth = iota
	// wary also compares the deals of the holds, which is for a witness that does not know what the ledger has been through.
	wary
	thorough
)

func (w Witness) audit(ctx context.Context, depth depth) (*Audit, error) {
	place, err := w.Outside.Place(ctx)
	if err != nil {
		return nil, err
	}
	reply, at, err := w.openOrders(ctx)
	if err != nil {
		return nil, err
	}
	status, open := reply.GetStatus(), reply.GetOpen()
	if err := w.checkPlace(status.GetPort().GetPlace(), place); err != nil {
		return nil, err
	}
	inquiry := Inquiry{Through: lastDrawn(status), Thorough: depth == thorough}
	if inquiry.Thorough {
		inquiry.Gaps = gapsOf(status.Drawn)
	}
	for _, o := range open {
		inquiry.IDs = append(inquiry.IDs, port.ID(o.Order.Id))
	}
	lag := w.Outside.Pace().Lag
	for caughtUp := time.Now().Add(lag); ; sleep(ctx, lag/8) {
		began := time.Now()
		books, err := w.Outside.Books(ctx, inquiry)
		reading := time.Since(began)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		drawn, err := w.drawnSince(ctx, status, books.Held)
		if err != nil {
			return nil, err
		}
		audit := compare(status, open, books, drawn)
		if err := w.excuseWrittenOff(ctx, audit); err != nil {
			return nil, err
		}
		if err := w.nameForgotten(ctx, audit, books.InGaps, inquiry.IDs); err != nil {
			return nil, err
		}
		if depth >= wary {
			err = w.compareHeld(ctx, audit, books.Held)
		}
		if depth == thorough && err == nil {
			err = w.namePaid(ctx, audit)
		}
		if err != nil {
			return nil, err
		}
		if len(audit.Findings) == 0 || !began.Before(caughtUp) {
			audit.reading, audit.at, audit.reached = reading, at, books.Reached
			return audit, nil
		}
	}
}

// checkReach fails if the books lack something, and come from a copy that has yet to reach the time of the ledger's block.
// A quiet chain that has lost blocks looks the same, so a running witness does not ask: it has the port stopped either way.
func (a *Audit) checkReach() error {
	isMissing := func(f Finding) bool { return f.Kind == Split && f.Hold != nil && f.Hold.State == port.Unknown }
	lacks := a.lacksConfirms(a.Booked) || slices.ContainsFunc(a.Findings, isMissing)
	read := time.UnixMilli(a.at.GetTimeMs()).Truncate(time.Second)
	if !lacks || a.reached.IsZero() || !a.reached.Before(read) {
		return nil
	}
	return fmt.Errorf("%w: it lacks orders, but has reached only %s, and the ledger was read at %s; ask one that has caught up, "+
		"or have a quiet chain make blocks during the audit",
		ErrBehind, a.reached.UTC().Format(time.RFC3339), read.UTC().Format(time.RFC3339))
}

func (w Witness) ask(ctx context.Context, query *wire.PortQuery) (*wire.PortReply, *wire.Header, error) {
	ledger, name, _ := strings.Cut(w.Port, "/")
	query.Port = name
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answer, err := w.Ledger.AskPort(ctx, w.Signer, ledger, query)
	if err != nil {
		return nil, nil, err
	}
	return answer.GetAnswer().GetPort(), answer.Header(), nil
}

// Status returns the port as its ledger has it now.
func (w Witness) Status(ctx context.Context) (*wire.PortStatus, error) {
	reply, _, err := w.openOrders(ctx)
	return reply.GetStatus(), err
}

// openOrders returns the status and all the open orders, without their terms, as one block has left them.
func (w Witness) openOrders(ctx context.Context) (*wire.PortReply, *wire.Header, error) {
	reply, at, err := w.ask(ctx, &wire.PortQuery{Action: &wire.PortQuery_OpenAfter{OpenAfter: []byte{}}, Brief: true})
	if reply.GetMore() {
		return nil, nil, errors.New("the port has more open orders than one reply can hold")
	}
	return reply, at, err
}

func lastDrawn(status *wire.PortStatus) port.ID {
	if len(status.Drawn) == 0 {
		return port.ID{}
	}
	return port.ID(status.Drawn[len(status.Drawn)-1])
}

// drawnSince returns the ids that the ledger has drawn, from a block that is later than all the holds.
func (w Witness) drawnSince(ctx context.Context, status *wire.PortStatus, held []Hold) ([][]byte, error) {
	if !slices.ContainsFunc(held, func(h Hold) bool { return !h.ID.DrawnBy(status.Drawn) }) {
		return status.Drawn, nil
	}
	later, err := w.Status(ctx)
	return later.GetDrawn(), err
}

// excuseWrittenOff makes notes of the orphans that governance has given up on, which would otherwise keep the port stopped for
// good.
func (w Witness) excuseWrittenOff(ctx context.Context, audit *Audit) error {
	var ids []port.ID
	for _, f := range audit.Findings {
		if f.Kind == Orphan && f.Hold.ID.DrawnBy(audit.Status.Drawn) {
			ids = append(ids, f.Hold.ID)
		}
	}
	bookings, cancelled, err := w.bookings(ctx, ids)
	audit.Findings = slices.DeleteFunc(audit.Findings, func(f Finding) bool {
		excused := f.Kind == Orphan && bookings[f.Hold.ID] == wire.Booking_BOOKING_SPLIT && !cancelled[f.Hold.ID]
		if excused {
			audit.Notes = append(audit.Notes, fmt.Sprintf("%v is still held outside, and the ledger has written it off", f.Hold.ID))
		}
		return excused
	})
	return err
}

// bookings also returns which of the split ids had been cancelled outside.
func (w Witness) bookings(ctx context.Context, ids []port.ID) (map[port.ID]wire.Booking, map[port.ID]bool, error) {
	found, cancelled := make(map[port.ID]wire.Booking, len(ids)), map[port.ID]bool{}
	for part := range slices.Chunk(ids, limits.QueryItems) {
		query := new(wire.BookingQuery)
		for _, id := range part {
			query.Ids = append(query.Ids, id[:])
		}
		reply, _, err := w.ask(ctx, &wire.PortQuery{Action: &wire.PortQuery_Bookings{Bookings: query}})
		if err != nil {
			return nil, nil, err
		}
		for i, booking := range reply.GetBookings()[:min(len(reply.GetBookings()), len(part))] {
			found[part[i]] = booking
			cancelled[part[i]] = slices.ContainsFunc(reply.GetCancelled(), func(id []byte) bool { return bytes.Equal(id, part[i][:]) })
		}
	}
	return found, cancelled, nil
}

func compare(status *wire.PortStatus, open []*wire.OpenOrder, books Books, drawnSince [][]byte) *Audit {
	audit := &Audit{
		Status: status, Booked: port.TallyOf(status.Booked), Confirmed: books.Confirmed, Held: len(books.Held),
		LeftOut: slices.Sorted(slices.Values(books.LeftOut)), Notes: books.Notes,
	}
	find := func(kind FindingKind, hold *Hold, text string) {
		audit.Findings = append(audit.Findings, Finding{Kind: kind, Hold: hold, Text: text})
	}
	isOpen, terms := make(map[port.ID]bool, len(open)), make(map[port.ID][]byte, len(books.Held))
	for _, hold := range books.Held {
		terms[hold.ID] = hold.Terms
	}
	for _, o := range open {
		id, verb := port.ID(o.Order.Id), port.Verb(o.Order.Verb)
		isOpen[id] = true
		state := books.States[id]
		if state == port.Confirmed && verb != port.Instruct {
			audit.Confirmed = audit.Confirmed.Without(id)
		}
		if verb == port.Instruct && state == port.Rejected {
			const note = "an instruction was turned down, and counts as split until `propose port-repair --write-off %s`"
			audit.Notes = append(audit.Notes, fmt.Sprintf(note, id))
		}
		if isPaidUnordered(status, o, state) {
			text := "it is confirmed outside, and a cut has lost the commit of its deal"
			if verb == port.Cancel {
				text = "the ledger has cancelled it, and outside it is confirmed"
			}
			audit.Findings = append(audit.Findings, Finding{Kind: Split, Hold: &Hold{ID: id, State: state}, Text: text, unordered: true})
		} else if o.Split && verb == port.Try && port.State(o.Found) == port.Held {
			find(Split, &Hold{ID: id, State: state, Terms: terms[id]},
				"its deal was undecided when the ledger was founded again, so a repair must confirm or cancel it")
		}
		if text := contradiction(verb, port.State(o.Found), state); text != "" {
			find(Split, &Hold{ID: id, State: state}, text)
			audit.Findings[len(audit.Findings)-1].HoldLost = o.Split && verb == port.Confirm && state == port.Unknown
		}
	}
	for _, hold := range books.Held {
		switch {
		case isOpen[hold.ID]:
		case hold.ID.DrawnBy(status.Drawn):
			find(Orphan, &hold, "it is still held outside, and the ledger has finished with it")
		case !hold.ID.DrawnBy(drawnSince):
			find(Orphan, &hold, "it is held outside, and the ledger knows no such id")
		}
	}
	if text := tallyDifference(audit.Booked, audit.Confirmed); text != "" {
		find(Split, nil, text)
	}
	for _, text := range books.Problems {
		find(Problem, nil, text)
	}
	return audit
}

// contradiction says why an open order's id cannot have reached a state, if it cannot.
func contradiction(verb port.Verb, reported, state port.State) string {
	hasHold := state == port.Held || state == port.Confirmed
	switch {
	case verb == port.Try && reported == port.Held && !hasHold && state != port.Cancelled:
		return fmt.Sprintf("its deal relies on a hold, and outside it is %v", state)
	case verb == port.Confirm && !hasHold:
		return fmt.Sprintf("its deal has committed, and outside it is %v", state)
	}
	return ""
}

func tallyDifference(booked, confirmed port.Tally) string {
	switch {
	case confirmed.Count < booked.Count:
		return fmt.Sprintf("the outside system has lost commits: it lacks %d of the %d confirms that were booked",
			booked.Count-confirmed.Count, booked.Count)
	case confirmed.Count > booked.Count:
		return fmt.Sprintf("the outside system has %d confirms, and the ledger has booked only %d", confirmed.Count, booked.Count)
	case confirmed != booked:
		return fmt.Sprintf("the outside system's %d confirms are not the ones that the ledger has booked", confirmed.Count)
	}
	return ""
}

func (f Finding) String() string {
	if f.Hold == nil {
		return fmt.Sprintf("%s: %s", f.Kind, f.Text)
	}
	return fmt.Sprintf("%s %v: %s", f.Kind, f.Hold.ID, f.Text)
}
