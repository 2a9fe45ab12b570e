// Package comet orders blocks with CometBFT's consensus state machine.
//
// Each height is a CometBFT chain of one block, whose only transaction is the payload's hash. So the validators and
// the first proposer can be chosen afresh for every height: an epoch ends at once, the author of a block leads the next
// one, an idle ledger runs no state machine, and a snapshot needs nothing else. Safety is Tendermint's, and does not depend
// on who proposes.
//
// CometBFT's reactors poll, so they are not used. A validator sends its own proposals and votes to everyone, once. If a
// height stalls, it asks its peers where they are; they answer with the votes that they hold, and whoever is ahead is
// asked for decisions.
package comet

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
)

const (
	proposeTimeout   = 600 * time.Millisecond
	proposeIncrement = 300 * time.Millisecond // for each further round
	voteTimeout      = 50 * time.Millisecond  // for a quorum that does not agree
	voteIncrement    = 100 * time.Millisecond
	firstStall       = 200 * time.Millisecond // without a block, before peers are asked; it doubles up to lastStall
	lastStall        = time.Second
	fetchTimeout     = time.Second
	resumeAfter      = 2 * time.Second // without a block, before a starter votes from its own record
	complaintLasts   = 2 * time.Second
	followerLease    = 5 * time.Second // a follower hears of new blocks for this long after it last spoke

	maxPeers     = limits.MostSeats + 25 // the others follow without a seat
	earlyHeights = 8                     // how far ahead proposals and votes are kept
	heldPayloads = 8                     // by one instance

	// An answer to a fetch ends with the block that takes it past fetchBytes, each counting for at least leastBlockBytes.
	fetchBytes      = 2 << 20
	leastBlockBytes = 16 << 10
	// A source rests for this many times as long as it took for each block.
	slownessPenalty = 100
)

// engine is the concurrent face of a replica.
type engine struct {
	order.Config
	unreadable order.Unreadable
	inbox      *inbox
	fetches    *mailbox[uint64]   // the height that each peer last asked for
	laggards   *mailbox[struct{}] // peers that have asked where this validator is, from behind it
	strangers  *mailbox[struct{}] // peers whose messages may have been lost
	waiters    *mailbox[uint64]   // the height at which each peer waits for this validator to lead, while it catches up
	wakes      signal
	complaints signal
	losses     signal
	signed     order.SignedQueue
	unrecorded signal
	// unlinked has the peers whose links have broken since they last spoke.
	unlinked sync.Map

	next       atomic.Uint64 // the first height not yet delivered
	pruneBelow atomic.Uint64
	proposer   atomic.Int32
	caughtUp   atomic.Bool
}

// New returns an engine. It opens its folder when it is run.
func New(config order.Config) (order.Engine, error) {
	if err := certify.CheckSize(config.Validators); err != nil {
		return nil, err
	}
	config.Budget = cmp.Or(config.Budget, budget.New(time.Now))
	e := &engine{
		Config:     config,
		inbox:      newInbox(config.Budget),
		fetches:    newMailbox[uint64](),
		laggards:   newMailbox[struct{}](),
		strangers:  newMailbox[struct{}](),
		waiters:    newMailbox[uint64](),
		wakes:      newSignal(),
		complaints: newSignal(),
		losses:     newSignal(),
		unrecorded: newSignal(),
	}
	e.next.Store(config.Height + 1)
	return e, nil
}

func (e *engine) Run(ctx context.Context) (err error) {
	log, err := openLog(e.Dir, e.Log)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.close()) }()
	if e.Opened != nil {
		if err := e.Opened(log.top(e.Height)); err != nil {
			return err
		}
	}
	if e.Kept != nil {
		log.measure(e.Height, e.Kept)
	}

	var helpers sync.WaitGroup
	var recording error
	ctx, cancel := context.WithCancel(ctx)
	helpers.Go(func() { e.serveFetches(ctx, log) })
	helpers.Go(func() { e.stepAside(ctx) })
	helpers.Go(func() {
		defer cancel()
		recording = e.record(ctx, log)
	})
	err = newReplica(e, log).run(ctx)
	cancel()
	helpers.Wait()
	return cmp.Or(err, recording)
}

// record has its own goroutine, since a delivery may be waiting for the certificates that these digests hold up.
func (e *engine) record(ctx context.Context, log *blockLog) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-e.unrecorded:
		}
		if signed := e.signed.Take(); len(signed) > 0 {
			if err := log.saveSigned(signed); err != nil {
				return err
			}
			e.Recorded(len(signed))
		}
	}
}

func (e *engine) Record(signed []order.Signed) {
	e.signed.Add(signed)
	e.unrecorded.raise()
}

func (e *engine) Receive(from order.NodeKey, data []byte) {
	e.unlinked.Delete(from)
	message, err := decode(data)
	if message.GetStatus().GetQuestion() != 0 && message.Height < e.next.Load() {
		e.laggards.put(from, struct{}{})
	}
	if e.isAwaited(message) {
		e.waiters.put(from, message.Height)
	}
	switch {
	case err != nil:
		e.unreadable.Note(e.Log, from, err)
	case message.GetFetch() != nil:
		e.fetches.put(from, message.Height)
	case !e.inbox.put(envelope{from, message, len(data), time.Now()}):
		e.Connected(from)
	}
}

func (e *engine) Connected(peer order.NodeKey) {
	e.unlinked.Delete(peer)
	e.strangers.put(peer, struct{}{})
}

func (e *engine) Wake() { e.wakes.raise() }

func (e *engine) Complain() { e.complaints.raise() }

func (e *engine) Lost(peer order.NodeKey) {
	e.unlinked.Store(peer, true)
	e.losses.raise()
}

// Distrust has nothing to do, since this engine prefers no seat.
func (e *engine) Distrust(int) {}

func (e *engine) Leader() int { return int(e.proposer.Load()) }

func (e *engine) CaughtUp() bool { return e.caughtUp.Load() }

func (e *engine) Prune(below uint64) { e.pruneBelow.Store(below) }
