package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// Order is a hold that a commit has in an outside system.
type Order struct {
	// Port is ledger/port.
	Port string  `json:"port"`
	ID   port.ID `json:"id"`
}

// Orders returns those that a commit has placed through ports. One that is Brief says only after Client.Fate.
func (o *Outcome) Orders() (orders []Order) {
	if o.fate != nil {
		return o.fate.orders
	}
	for _, mark := range o.marks() {
		slash := strings.LastIndexByte(mark.Key, '/')
		if id, err := port.ParseID(mark.Key[slash+1:]); mark.Mode == request.OutsideHold && slash > 0 && err == nil {
			orders = append(orders, Order{mark.Key[:slash], id})
		}
	}
	return orders
}

// Booked is Applied, and also waits until every outside system in the tree has carried out its part. It asks as the first of the
// call's Signers. For a draft that was submitted with none, use Client.Booked.
func (p *Pending) Booked(ctx context.Context) (*Outcome, error) {
	outcome, err := p.Saved(ctx)
	if err != nil {
		return outcome, err
	}
	if err := p.saved.client.Booked(ctx, p.asker, outcome); err != nil {
		return outcome, err
	}
	return p.Applied(ctx)
}

// Booked waits until every outside system in a commit has carried out its part, as the witnesses of its port say. A commit that
// used no port is booked at once. The error is ErrSplit if a system has not done its part, and governance must look into that.
// After any other error the commit stands, and only the wait was cut short.
func (c *Client) Booked(ctx context.Context, signer Signer, outcome *Outcome) error {
	if failure := outcome.rootsFailure(); failure != nil {
		return failure
	}
	orders, failure := c.ordersOf(ctx, signer, outcome)
	if failure != nil {
		return failure
	}
	if len(orders) == 0 {
		return nil
	}
	if err := signer.check(); err != nil {
		return unknown(CodeSigner, "", err)
	}
	public, err := identity.PublicKey(signer.Key)
	if err != nil {
		return unknown(CodeSigner, "", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var waits []*awaitedOrder
	for _, order := range orders {
		waits = append(waits, &awaitedOrder{order, ctx, time.Now(), newFuture[struct{}](c, order.ledger())})
		c.bookings.await(c, pollKey{order.Port, signer.Name, string(public)}, signer, waits[len(waits)-1])
	}
	for _, w := range waits {
		if _, err := w.wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

// IsBooked is Booked without the wait.
func (c *Client) IsBooked(ctx context.Context, signer Signer, outcome *Outcome) (bool, error) {
	if failure := outcome.rootsFailure(); failure != nil {
		return false, failure
	}
	f := c.askPorts(ctx, signer, outcome)
	if f.failure != nil {
		return false, f.failure
	}
	return f.booked, nil
}

func (o Order) ledger() string {
	ledger, _, _ := strings.Cut(o.Port, "/")
	return ledger
}

func (o Order) doubted() *Error {
	return unknown(contract.Unavailable, o.ledger(), fmt.Errorf(
		"the outside system behind port %s has lost payments, and its order %s may be one of them; `port audit` says", o.Port, o.ID))
}

func (o Order) split() *Error {
	cause := fmt.Errorf("the call committed, but the outside system behind port %s is not known to have booked its order %s, "+
		"and will not without a repair", o.Port, o.ID)
	return newError(ErrSplit, CodeSplit, o.ledger(), cause)
}

// askBookings fails only as ErrUnknown, since a question that is turned down says nothing of a call.
func (c *Client) askBookings(ctx context.Context, signer Signer, name string, ids [][]byte) ([]wire.Booking, error) {
	ledger, name, _ := strings.Cut(name, "/")
	query := &wire.PortQuery{Port: name, Action: &wire.PortQuery_Bookings{Bookings: &wire.BookingQuery{Ids: ids}}}
	answer, err := c.AskPort(ctx, signer, ledger, query)
	if failure, failed := errors.AsType[*Error](err); failed {
		return nil, unknown(failure.Code, ledger, errors.New(failure.Reason))
	}
	if found := answer.GetAnswer().GetPort().GetBookings(); len(found) == len(ids) {
		return found, nil
	}
	return nil, unknown(contract.Failed, ledger, errMisfit)
}

// bookings asks after all the orders that one key awaits at one port together, one round after another.
type bookings struct {
	mu    sync.Mutex
	polls map[pollKey]*poll
}

type pollKey struct{ port, signer, public string }

type poll struct {
	// joined are the orders that have come since the last round began, and arrived ends a pause for them.
	joined  []*awaitedOrder
	arrived chan struct{}
}

type awaitedOrder struct {
	Order
	ctx   context.Context
	since time.Time
	*future[struct{}]
}

// A pause between rounds adds at most an eighth to the wait of any order.
const (
	pollPart     = 8
	longestPause = 500 * time.Millisecond
)

func (b *bookings) await(c *Client, key pollKey, signer Signer, order *awaitedOrder) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.polls == nil {
		b.polls = map[pollKey]*poll{}
	}
	p := b.polls[key]
	if p == nil {
		p = &poll{arrived: make(chan struct{}, 1)}
		b.polls[key] = p
		go b.run(c, key, signer, p)
	}
	p.joined = append(p.joined, order)
	select {
	case p.arrived <- struct{}{}:
	default:
	}
}

func (b *bookings) run(c *Client, key pollKey, signer Signer, p *poll) {
	for awaited := b.gather(key, nil); len(awaited) > 0; awaited = b.gather(key, awaited) {
		var left []*awaitedOrder
		for some := range slices.Chunk(awaited, limits.QueryItems) {
			left = append(left, c.pollOnce(signer, some)...)
		}
		awaited = left
		if len(left) > 0 {
			select {
			case <-time.After(min(time.Since(left[len(left)-1].since)/pollPart, longestPause)):
			case <-p.arrived:
			}
		}
	}
}

// gather adds the orders that have joined a poll, drops those that nobody awaits any more, and ends the poll if none is left.
func (b *bookings) gather(key pollKey, awaited []*awaitedOrder) []*awaitedOrder {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.polls[key]
	awaited = slices.DeleteFunc(append(awaited, p.joined...), func(order *awaitedOrder) bool { return order.ctx.Err() != nil })
	p.joined = nil
	if len(awaited) == 0 {
		delete(b.polls, key)
	}
	return awaited
}

// pollOnce returns the orders that must be asked after again. It waits through an outage of the port's ledger.
func (c *Client) pollOnce(signer Signer, awaited []*awaitedOrder) (left []*awaitedOrder) {
	ids := make([][]byte, len(awaited))
	for i, order := range awaited {
		ids[i] = order.ID[:]
	}
	found, err := c.askBookings(c.ctx, signer, awaited[0].Port, ids)
	if failure, failed := errors.AsType[*Error](err); failed && contract.Retryable(failure.Code) && c.ctx.Err() == nil {
		return awaited
	}
	for i, order := range awaited {
		switch {
		case err != nil || found[i] == wire.Booking_BOOKING_BOOKED:
			order.resolve(struct{}{}, err)
		case found[i] == wire.Booking_BOOKING_SPLIT:
			order.resolve(struct{}{}, order.split())
		default:
			left = append(left, order)
		}
	}
	return left
}
