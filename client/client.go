// Package client is the Go SDK: it submits calls, follows them to their certified outcome, and reads.
//
// One Client serves any number of signers and goroutines over one connection to each ledger. It trusts no single
// validator: it checks every certificate, moves on when a validator is dead, silent or lying, follows rotations, and
// retries what is retryable. Every failure is an *Error that is one of ErrRejected, ErrRefused, ErrUnknown, ErrInvalid
// and ErrSplit.
package client

import (
	"context"
	"crypto"
	"errors"
	"sync"
	"time"

	"harbourline.example/calltree/client/internal/courier"
	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/client/internal/loop"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// Signer is a member, or for Validator's methods also a validator, with its Ed25519 or P-256 key. The key may be that of one of
// the member's delegates.
type Signer struct {
	Name string
	Key  crypto.Signer
}

// Config describes a client.
type Config struct {
	// Trust names the consortium and its validators. The client adds the handovers that it sees.
	Trust *receipt.Trust
	// Seeds are the API addresses of more validators, by ledger. They are not trusted, and are needed only when every
	// validator that Trust knows has retired and its address is gone.
	Seeds map[string][]string
	// Observers names an observer for some ledgers, from which statements and history are fetched in the place of the validators.
	// It is not trusted. The validators still count the entries of history, and are asked whenever the observer fails or lags.
	Observers map[string]string
	// Seen is what an earlier client's Seen returned. It is not trusted.
	Seen map[string]*wire.Certificate
}

// Client is safe for concurrent use.
type Client struct {
	config Config
	now    wallClock
	vigil  vigil
	ctx    context.Context
	cancel context.CancelFunc
	loops  sync.WaitGroup
	// observers has an entry for each of Config's.
	observers map[string]*chosen
	bookings  bookings
	// fitting has the ledgers that are known to leave out of an answer the later fields that are not asked for.
	fitting sync.Map

	mu     sync.RWMutex
	routes map[string]*route
	conns  map[string]*dial.Conn
}

// New returns a client, which connects to each ledger when it is first needed.
func New(config Config) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	observers := map[string]*chosen{}
	for ledger := range config.Observers {
		observers[ledger] = new(chosen)
	}
	return &Client{
		observers: observers,
		config:    config, now: systemClock, ctx: ctx, cancel: cancel, routes: map[string]*route{}, conns: map[string]*dial.Conn{},
	}
}

// Trust returns what the client knows about the consortium's validators.
func (c *Client) Trust() *receipt.Trust { return c.config.Trust }

// Close hangs up, and fails whatever is still waiting. It must not be called from a callback.
func (c *Client) Close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.loops.Wait()
}

var errClosed = errors.New("the client is closed")

// route is everything that is under way on one ledger. Only its loop touches it, unless a field says otherwise.
type route struct {
	ledger     string
	consortium []byte
	now        wallClock
	patientFor func(time.Duration) patience
	loop       *loop.Loop
	courier    *courier.Courier
	calls      calls
	queries    queries
	sweepAt    time.Time
	trust      *receipt.Trust
	// cuts is the latest accepted cut that it has allowed for.
	cuts uint32
	// allowances has the last of each submitter, for any goroutine.
	allowances sync.Map
}

// post runs a task on a ledger's loop.
func (c *Client) post(ledger string, task func(r *route, now time.Time)) *Error {
	r, err := c.route(ledger)
	if err != nil {
		return err
	}
	if !r.loop.Post(func(now time.Time) { task(r, now) }) {
		return refused(contract.Unavailable, ledger, errClosed)
	}
	return nil
}

func (c *Client) route(ledger string) (*route, *Error) {
	c.mu.RLock()
	r := c.routes[ledger]
	c.mu.RUnlock()
	if r != nil {
		return r, nil
	}
	if _, err := c.validators(ledger); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil, refused(contract.Unavailable, ledger, errClosed)
	}
	if c.routes[ledger] == nil {
		c.routes[ledger] = c.startRoute(ledger)
	}
	return c.routes[ledger], nil
}

func (c *Client) startRoute(ledger string) *route {
	r := &route{ledger: ledger, consortium: c.Trust().Consortium(), now: c.now, patientFor: c.patientFor, loop: loop.New()}
	r.trust, r.cuts = c.Trust(), c.Trust().LatestCut(ledger)
	r.calls, r.queries = newCalls(r), newQueries(r)
	r.calls.absence.ask = func(done func(time.Time, bool)) {
		c.loops.Go(func() {
			stalled := c.stalled(ledger)
			r.loop.Rush(func(now time.Time) { done(now, stalled) })
		})
	}
	r.courier = courier.New(c.ctx, courier.Config{
		Trust: c.Trust(), Ledger: ledger, Seeds: c.config.Seeds, Recalled: c.config.Seen[ledger],
		Loop: r.loop, Deliver: r.deliver, Applied: r.acknowledged, Allowed: r.calls.allowed,
	})
	c.loops.Go(func() {
		r.loop.Run(c.ctx, r.endPass)
		r.calls.close()
		r.queries.abandon(contract.Unavailable, errClosed)
	})
	return r
}

func (r *route) deliver(now time.Time, statement receipt.Statement) {
	r.calls.absence.end(now)
	if statement.Header().Cuts != r.cuts {
		r.watchCuts()
	}
	switch {
	case statement.GetOutcome() != nil:
		r.calls.decided(now, statement)
	case statement.GetApplied() != nil:
		r.calls.applied(statement.GetApplied())
	case statement.GetAnswer() != nil:
		r.queries.answered(now, statement)
	}
}

func (r *route) endPass(now time.Time) {
	r.watchCuts()
	if !now.Before(r.sweepAt) {
		r.sweepAt = now.Add(courier.Tick)
		r.calls.followAbsence(now, max(r.courier.Quiet(), r.calls.absence.lasted(now)))
		r.calls.sweep(now)
		r.calls.report(now)
		r.queries.sweep(now)
		r.courier.Sweep(now)
	}
	if r.calls.unsigned() || r.queries.unsigned() {
		r.sign(now)
	}
	r.loop.LingerUntil(r.courier.Departure())
	r.courier.Flush()
	if r.courier.Busy() || r.calls.busy() || r.queries.busy() {
		r.loop.WakeBy(r.sweepAt)
	}
}

func (r *route) sign(now time.Time) {
	if due := r.courier.Departure(); now.Before(due) {
		r.loop.WakeBy(due)
		return
	}
	r.courier.Depart(now)
	r.calls.sign(now)
	r.queries.sign(now)
}
