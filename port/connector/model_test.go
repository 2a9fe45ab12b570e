package connector_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const roundTrip = 40 * time.Millisecond

var place = []byte("here")

// world is a model of a port on its ledger, and of an outside system. Its time is that of package synctest. Every deal whose try
// is held commits at once.
type world struct {
	t  *testing.T
	mu sync.Mutex

	listed          []listing
	cursor, drawn   uint64
	booked          port.Tally
	stopped         bool
	review          uint64
	listings        int
	ledgerFails     string
	states          map[port.ID]port.State
	pace            connector.Pace
	carried         map[port.ID]int
	pages           []int
	beforeCarry     func(connector.Page) error
	writtenOff      port.ID
	cancelled       port.ID
	cannotEnd       port.ID
	splits          []*wire.OpenOrder
	beforeBooksRead func()
	// place is the outside system's, and breaks counts the times at which it may have lost commits.
	place  []byte
	breaks uint64
	// journal has each booked id at a height of its own. History has none below kept, and counts those that it has yielded.
	journal     []port.ID
	turns       []uint64 // They go with the journal, if a test has given any.
	kept        uint64
	read        int
	doubtedFrom []byte
	again       []byte
	// These are for a port that has had a cut.
	unheardMs int64
	callers   []string
	terms     map[port.ID][]byte
	account   *wire.PortAccount
	// ordered are the terms of every listed order, which then has a deal too.
	ordered []byte
}

type listing struct {
	port.Order
	cursor uint64
}

func newWorld(t *testing.T) *world {
	return &world{
		t: t, states: map[port.ID]port.State{}, carried: map[port.ID]int{}, beforeBooksRead: func() {}, place: place,
		pace:        connector.Pace{PageOrders: 64, Pages: 2, Timeout: 10 * time.Second},
		beforeCarry: func(connector.Page) error { return nil },
	}
}

func (w *world) with(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *world) witness() connector.Witness {
	return connector.Witness{Ledger: w, Port: "cash/core", Outside: w, Log: slog.New(slog.NewTextHandler(w.t.Output(), nil))}
}

func (w *world) start() (kill func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := w.witness().Run(ctx); err != nil {
			w.t.Error(err)
		}
	})
	w.t.Cleanup(running.Wait)
	return func() {
		cancel()
		running.Wait()
	}
}

func idOf(count uint64) port.ID { return port.NewID(1, count) }

func (w *world) deal(count int) {
	w.with(func() {
		for range count {
			w.drawn++
			w.list(port.Try, idOf(w.drawn))
		}
	})
}

func (w *world) list(verb port.Verb, id port.ID) {
	w.cursor++
	w.listed = append(w.listed, listing{port.Order{Verb: verb, ID: id}, w.cursor})
}

func (w *world) expectBooked(within time.Duration, want uint64) {
	w.t.Helper()
	time.Sleep(within)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.booked.Count != want {
		w.t.Errorf("%d deals are booked after %v, and want %d", w.booked.Count, within, want)
	}
}

func (w *world) status() *wire.PortStatus {
	last := idOf(w.drawn)
	status := &wire.PortStatus{
		Port: &wire.Port{Place: place, Callers: w.callers}, Drawn: [][]byte{last[:]}, Booked: w.booked.Message(), Review: w.review,
		Again: w.again, UnheardMs: w.unheardMs,
	}
	if w.stopped {
		status.Stop = wire.PortStop_PORT_STOP_BOOKS_DIFFER
	}
	return status
}

// block runs a function in the middle of a round trip.
func (w *world) block(do func()) (err error) {
	time.Sleep(roundTrip / 2)
	defer time.Sleep(roundTrip / 2)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ledgerFails != "" {
		return &client.Error{Kind: client.ErrRejected, Code: w.ledgerFails}
	}
	do()
	return nil
}

func (w *world) ExchangeOrders(_ context.Context, _ client.Signer, _ string, r client.PortReport) (*client.OrderPage, error) {
	page := &client.OrderPage{Next: r.After}
	return page, w.block(func() {
		for _, answer := range r.Answers {
			w.hear(answer)
		}
		if r.Audit != nil && r.Audit.Review == w.review {
			w.doubtedFrom, w.account = r.Audit.DoubtedFrom, r.Audit.Account
		}
		if r.Audit != nil && r.Audit.Review == w.review && r.Audit.Reconciles == w.stopped {
			w.stopped, w.review = !w.stopped, w.review+1
		}
		if r.Limit > 0 {
			w.listings++
		}
		for _, l := range w.listed {
			if l.cursor > r.After && len(page.Orders) < r.Limit {
				page.Orders, page.Next = append(page.Orders, l.Order), l.cursor
			}
			page.More = l.cursor > page.Next
		}
		page.Status = w.status()
	})
}

func (w *world) hear(answer port.Answer) {
	i := slices.IndexFunc(w.listed, func(l listing) bool { return l.ID == answer.ID && l.Verb == answer.Verb })
	switch {
	case i < 0:
	case answer.Verb == port.Try:
		w.listed = slices.Delete(w.listed, i, i+1)
		w.list(port.Confirm, answer.ID)
	case answer.State == port.Confirmed:
		w.listed, w.booked = slices.Delete(w.listed, i, i+1), w.booked.With(answer.ID)
		w.journal = append(w.journal, answer.ID)
	}
}

func (w *world) AskPort(_ context.Context, _ client.Signer, _ string, query *wire.PortQuery) (receipt.Statement, error) {
	reply := new(wire.PortReply)
	var height uint64
	err := w.block(func() {
		height = uint64(len(w.journal)) + 1
		reply.Status, reply.Open = w.status(), slices.Clone(w.splits)
		for _, l := range w.listed {
			open := &wire.OpenOrder{Order: &wire.PortOrder{Verb: uint32(l.Verb), Id: l.ID[:], Terms: w.ordered}}
			if w.ordered != nil {
				open.Root = "shop"
			}
			reply.Open = append(reply.Open, open)
		}
	})
	for _, id := range query.GetBookings().GetIds() {
		booking := wire.Booking_BOOKING_BOOKED
		if port.ID(id) == w.writtenOff || port.ID(id).Series() != idOf(1).Series() {
			booking = wire.Booking_BOOKING_SPLIT
		}
		if port.ID(id) == w.cancelled {
			booking, reply.Cancelled = wire.Booking_BOOKING_SPLIT, append(reply.Cancelled, id)
		}
		reply.Bookings = append(reply.Bookings, booking)
	}
	return certified(height, &wire.Leaf{Statement: &wire.Leaf_Answer{Answer: &wire.Answer{Port: reply}}}), err
}

func (w *world) History(_ context.Context, _ client.Signer, _ string, span client.Range) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		var journal []port.ID
		var kept uint64
		w.with(func() { journal, kept = w.journal, max(w.kept, 1) })
		first := cmp.Or(span.From.Height, kept)
		if first < kept {
			yield(client.Entry{}, &client.Error{Kind: client.ErrRejected, Code: client.CodePruned})
			return
		}
		for height := first; height <= uint64(len(journal)); height++ {
			id := journal[height-1]
			booked := port.Booked{Order: id, Root: "title", Submitter: "alice", ID: fmt.Sprint("sale-", id.Count()), Terms: id[:]}
			if w.turns != nil {
				booked.Turn = w.turns[height-1]
			}
			data := must(json.Marshal(port.Journal{Port: "cash/core", Orders: []port.Booked{booked}}))
			w.with(func() { w.read++ })
			leaf := &wire.Leaf{Statement: &wire.Leaf_Event{Event: &wire.Event{Name: request.JournalEvent, Data: data}}}
			if !yield(client.Entry{Statement: certified(height, leaf)}, nil) {
				return
			}
		}
	}
}

func (w *world) Place(context.Context) (place []byte, _ error) {
	w.with(func() { place = w.place })
	return place, nil
}

func (w *world) Pace() connector.Pace { return w.pace }

func (w *world) Carry(_ context.Context, page connector.Page) (answers []port.Answer, _ error) {
	w.with(func() {
		w.pages = append(w.pages, len(page.Orders))
		for _, order := range page.Orders {
			w.carried[order.ID]++
		}
	})
	if err := w.beforeCarry(page); err != nil {
		return nil, err
	}
	w.with(func() {
		for _, order := range page.Orders {
			if order.Verb == port.Try || order.ID != w.cannotEnd {
				w.states[order.ID] = w.states[order.ID].After(order.Verb)
			}
			answers = append(answers, port.Answer{ID: order.ID, Verb: order.Verb, State: w.states[order.ID]})
		}
	})
	return answers, nil
}

func (w *world) Books(_ context.Context, inquiry connector.Inquiry) (connector.Books, error) {
	w.beforeBooksRead()
	var states map[port.ID]port.State
	w.with(func() { states = maps.Clone(w.states) })
	return connector.BooksOf(inquiry, func(yield func(connector.Hold, error) bool) {
		for id, state := range states {
			yield(connector.Hold{ID: id, State: state, Terms: w.terms[id]}, nil)
		}
	})
}
