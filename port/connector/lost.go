package connector

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// The tallies show only that confirms have been lost. The port's journal, in the ledger's history, says which were booked. A
// system that is restored has lost the latest, so the journal is read from its end, until the orders that the system lacks make
// up the difference of the tallies.

const (
	// The last firstStretch blocks are read first, and each stretch before them is stretchGrowth times as long.
	firstStretch, stretchGrowth = 1024, 4
	// ordersAtOnce are looked up in the outside system's books together.
	ordersAtOnce = 20_000
)

// lacksConfirms reports whether the outside system cannot have every confirm of a tally.
func (a *Audit) lacksConfirms(booked port.Tally) bool {
	return a.Confirmed != booked && a.Confirmed.Count <= booked.Count
}

// Unnamed returns the difference of the tallies that the findings of the kinds Lost and Forgotten do not account for.
func (a *Audit) Unnamed() port.Tally {
	rest := a.bookedButLost()
	return port.Tally{Count: rest.Count - a.Confirmed.Count, Sum: rest.Sum - a.Confirmed.Sum}
}

// bookedButLost is the ledger's tally without the orders that have been named as lost, and with those that it has forgotten.
func (a *Audit) bookedButLost() port.Tally {
	rest := a.Booked
	for _, f := range a.Findings {
		if f.Kind == Lost {
			rest = rest.Without(f.Hold.ID)
		}
		if f.Kind == Forgotten {
			rest = rest.With(f.Hold.ID)
		}
	}
	return rest
}

// doubtedFrom returns the lowest id that may have been lost, as a witness reports that.
func (a *Audit) doubtedFrom() []byte {
	if a.lacksConfirms(a.bookedButLost()) {
		return new(port.ID)[:]
	}
	var lost []port.ID
	for _, f := range a.Findings {
		if f.Kind == Lost {
			lost = append(lost, f.Hold.ID)
		}
	}
	if len(lost) == 0 {
		return nil
	}
	lowest := slices.MinFunc(lost, port.ID.Compare)
	return lowest[:]
}

// nameLost adds a finding for each booked order that the outside system lacks.
func (w Witness) nameLost(ctx context.Context, audit *Audit) error {
	s := &search{Witness: w, audit: audit, named: map[port.ID]*port.Booked{}}
	s.pick = s.among
	if err := s.backwards(ctx, func() bool { return audit.Unnamed() == port.Tally{} }); err != nil {
		return err
	}
	// One that is still held must not be taken for an orphan, and cancelled.
	audit.Findings = slices.DeleteFunc(audit.Findings, func(f Finding) bool { return f.Kind == Orphan && s.named[f.Hold.ID] != nil })
	if audit.lacksConfirms(audit.bookedButLost()) {
		audit.Notes = append(audit.Notes, "some lost orders are not in the history that this member can read: "+
			"an auditor also sees those from before it was a witness, unless the validators have pruned them")
	}
	return nil
}

// FindBooked returns what a port's journal says of those of some ids that are booked. It needs no outside system, and fails
// if the signer cannot read of one.
func (w Witness) FindBooked(ctx context.Context, ids []port.ID) (found []port.Booked, _ error) {
	bookings, _, err := w.bookings(ctx, ids)
	maps.DeleteFunc(bookings, func(_ port.ID, b wire.Booking) bool {
		return b != wire.Booking_BOOKING_BOOKED && b != wire.Booking_BOOKING_DOUBTED
	})
	if err != nil || len(bookings) == 0 {
		return nil, err
	}
	reply, at, err := w.openOrders(ctx)
	if err != nil {
		return nil, err
	}
	s := &search{Witness: w, audit: &Audit{Status: reply.GetStatus(), at: at}}
	s.pick = func(_ context.Context, booked []port.Booked) ([]Finding, error) {
		for _, b := range booked {
			if _, sought := bookings[b.Order]; sought {
				found = append(found, b)
				delete(bookings, b.Order)
			}
		}
		return nil, nil
	}
	if err := s.backwards(ctx, func() bool { return len(bookings) == 0 }); err != nil {
		return nil, err
	}
	for id := range bookings {
		return nil, fmt.Errorf("order %v is not in the part of the port's journal that %s can read", id, w.Signer.Name)
	}
	return found, nil
}

// backwards reads the journal from its end until it is done, and puts what it picks before the audit's findings.
func (s *search) backwards(ctx context.Context, done func() bool) error {
	end := s.audit.at.Height + 1
	for size := uint64(firstStretch); end > 1 && !done(); size *= stretchGrowth {
		first := end - min(size, end-1)
		picked, err := s.between(ctx, first, end)
		if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == client.CodePruned {
			first = 0
			picked, err = s.between(ctx, first, end)
		}
		if err != nil {
			return fmt.Errorf("looking for the lost orders in the port's journal: %w", err)
		}
		s.audit.Findings, end = slices.Concat(picked, s.audit.Findings), first
	}
	return nil
}

type search struct {
	Witness
	audit *Audit
	named map[port.ID]*port.Booked
	// pick is given the journal's orders, some thousands at a time.
	pick func(context.Context, []port.Booked) ([]Finding, error)
}

// between returns the lost orders of the blocks from first up to end. Zero is the oldest that the validators keep.
func (s *search) between(ctx context.Context, first, end uint64) (lost []Finding, _ error) {
	span := client.Range{Everyone: !slices.Contains(s.audit.Status.GetPort().GetWitnesses(), s.Signer.Name)}
	if first > 1 {
		span.From = client.Cursor{Height: first, Cuts: s.audit.at.Cuts}
	}
	var booked []port.Booked
	for entry, err := range s.Ledger.History(ctx, s.Signer, s.audit.at.Ledger, span) {
		if err != nil {
			return nil, err
		}
		if entry.Header().Height >= end {
			break
		}
		booked = append(booked, s.ordersIn(entry.GetEvent())...)
		if len(booked) < ordersAtOnce {
			continue
		}
		more, err := s.pick(ctx, booked)
		if err != nil {
			return nil, err
		}
		lost, booked = append(lost, more...), nil
	}
	more, err := s.pick(ctx, booked)
	return append(lost, more...), err
}

func (s *search) ordersIn(event *wire.Event) []port.Booked {
	var journal port.Journal
	if !request.IsJournal(event) || json.Unmarshal(event.Data, &journal) != nil || journal.Port != s.Port {
		return nil
	}
	return journal.Orders
}

// among returns those of some orders that the ledger still counts as booked, and that the outside system has not confirmed.
func (s *search) among(ctx context.Context, booked []port.Booked) (lost []Finding, _ error) {
	if len(booked) == 0 {
		return nil, nil
	}
	inquiry := Inquiry{Through: lastDrawn(s.audit.Status)}
	for _, b := range booked {
		inquiry.IDs = append(inquiry.IDs, b.Order)
	}
	slices.SortFunc(inquiry.IDs, port.ID.Compare)
	inquiry.IDs = slices.Compact(inquiry.IDs)
	books, err := s.Outside.Books(ctx, inquiry)
	if err != nil {
		return nil, err
	}
	lacking := slices.DeleteFunc(inquiry.IDs, func(id port.ID) bool { return books.States[id] == port.Confirmed })
	bookings, _, err := s.bookings(ctx, lacking)
	for _, b := range booked {
		counted := bookings[b.Order] == wire.Booking_BOOKING_BOOKED || bookings[b.Order] == wire.Booking_BOOKING_DOUBTED
		if !counted {
			continue
		}
		if named := s.named[b.Order]; named != nil { // A repair has paid it again.
			named.Turn = max(named.Turn, b.Turn)
			continue
		}
		s.named[b.Order] = &b
		by, state := "governance placed it", books.States[b.Order]
		if b.Root != "" {
			by = fmt.Sprintf("%s submitted its deal to %s as %s", b.Submitter, b.Root, b.ID)
		}
		text := fmt.Sprintf("it was booked, and outside it is %v; %s", state, by)
		lost = append(lost, Finding{Kind: Lost, Hold: &Hold{ID: b.Order, State: state, Terms: b.Terms}, Text: text, Booked: &b})
	}
	return lost, err
}

// doubt is what a witness has found out about one difference of the tallies.
type doubt struct {
	difference port.Tally
	searched   bool
	from       []byte
}

// testifyAndSearch tells the ledger of a loss at once, as one that may be of any order, and only then narrows that down.
func (r *run) testifyAndSearch(ctx context.Context, audit *Audit, known *doubt) {
	difference := audit.Unnamed()
	if known.searched && difference == known.difference || audit.displaced {
		r.testify(ctx, audit, known.from)
		return
	}
	r.testify(ctx, audit, audit.doubtedFrom())
	if audit.lacksConfirms(audit.Booked) {
		searching, cancel := context.WithTimeout(ctx, reviewTimeout)
		defer cancel()
		if err := r.nameLost(searching, audit); err != nil {
			r.troubles.mention(ctx, "the lost orders cannot be named", err)
			*known = doubt{from: new(port.ID)[:]}
			return
		}
		r.suspect.raise()
	}
	*known = doubt{difference, true, audit.doubtedFrom()}
}
