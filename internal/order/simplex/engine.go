// Package simplex orders a ledger's blocks with the Simplex protocol and a stable leader.
//
// The protocol is in package replica, and the disk in package blocklog. This package is the shell around them: one
// goroutine steps the replica, and another executes the blocks that it finalizes.
package simplex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/replica"
)

// fileBytes is the size at which the log starts a new file, and so the grain of pruning.
const fileBytes = 16 << 20

type engine struct {
	config order.Config
	host   *host
	inbox  *inbox

	// Only the ordering goroutine touches the replica and its log.
	replica *replica.Replica
	log     *blocklog.Log

	leader   atomic.Int32
	caughtUp atomic.Bool
	// Blocks below floor may be pruned.
	floor atomic.Uint64
}

// New opens an engine on its folder, which stays open until Run returns.
func New(config order.Config) (order.Engine, error) {
	self, err := identity.PublicKey(config.Key)
	if err != nil {
		return nil, err
	}
	if len(self) != len(order.NodeKey{}) {
		return nil, errors.New("a validator's node key must be Ed25519")
	}
	log, err := blocklog.Open(blocklog.Config{
		FS: vfs.Default, Dir: config.Dir, FileBytes: fileBytes, Checkpoint: config.Height, Seed: rand.Uint64(),
	})
	if err != nil {
		return nil, err
	}
	if log.Damaged() > 0 {
		config.Log.Warn("parts of the block log are damaged, and will be fetched again if needed", "parts", log.Damaged())
	}
	e := &engine{config: config, host: newHost(config), inbox: newInbox(), log: log}
	e.replica, err = replica.New(replica.Config{
		Consortium: config.Consortium, Height: config.Height, Validators: config.Validators,
		Self: order.NodeKey(self), Nonce: rand.Uint64() | 1, Log: log, Host: e.host, Pace: config.Pace,
	})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return e, nil
}

func (e *engine) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return e.order(ctx) })
	group.Go(func() error { return e.execute(ctx) })
	return cmp.Or(group.Wait(), e.log.Close())
}

// order steps the replica whenever it has input or its time has come.
func (e *engine) order(ctx context.Context) error {
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-e.inbox.filled:
		case <-alarm.C:
		}
		next, err := e.step()
		if err != nil {
			return fmt.Errorf("ordering blocks: %w", err)
		}
		if next == 0 {
			alarm.Stop()
		} else {
			alarm.Reset(next - e.host.Now())
		}
	}
}

func (e *engine) step() (next time.Duration, err error) {
	e.inbox.drain(e.replica)
	e.log.Prune(e.floor.Load())
	e.publishLeader()
	next, err = e.replica.Advance()
	e.publishLeader()
	e.caughtUp.Store(e.replica.CaughtUp())
	return next, err
}

func (e *engine) publishLeader() {
	if seat := int32(e.replica.Leader()); e.leader.Swap(seat) != seat {
		e.config.Log.Info("the ledger has a new leader", "seat", seat)
	}
}

// execute gives final blocks to the application, which may take its time without holding up votes.
func (e *engine) execute(ctx context.Context) error {
	for epoch := e.config.Validators.Epoch; ; {
		select {
		case <-ctx.Done():
			return nil
		case final := <-e.host.finals:
			if final.epoch != epoch {
				continue
			}
			next, err := e.config.Application.Deliver(final.Block)
			if err != nil {
				return err
			}
			if next != nil {
				epoch = next.Epoch
			}
			e.inbox.delivered(next)
		}
	}
}

func (e *engine) Receive(from order.NodeKey, encoded []byte) {
	message, err := replica.Decode(encoded)
	if err != nil {
		e.config.Log.Debug("dropped an ordering message", "error", err)
		return
	}
	e.inbox.receive(from, message, len(encoded))
}

func (e *engine) Connected(peer order.NodeKey) { e.inbox.connected(peer) }

func (e *engine) Wake() { e.inbox.raise(&e.inbox.woken) }

func (e *engine) Complain() { e.inbox.raise(&e.inbox.complained) }

func (e *engine) Leader() int { return int(e.leader.Load()) }

func (e *engine) CaughtUp() bool { return e.caughtUp.Load() }

func (e *engine) Prune(below uint64) {
	e.floor.Store(below)
	e.inbox.signal()
}
