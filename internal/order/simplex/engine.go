// Package simplex orders a ledger's blocks with the Simplex protocol and a stable leader.
//
// The protocol is in package replica, and the disk in package blocklog. This package is the shell around them: one
// thread steps the replica, and another executes the blocks that it finalizes. The simulator runs this shell too.
package simplex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/thread"
)

// Machine is the disk and the cryptography that an engine runs on.
type Machine struct {
	Files vfs.FS
	// FileBytes is the size at which the log starts a new file, and so the grain of pruning.
	FileBytes int64
	Verify    func([]identity.Claim) []bool
}

type engine struct {
	config order.Config
	host   *host
	inbox  *inbox
	signed order.SignedQueue

	unreadable order.Unreadable

	// Only the ordering thread touches the replica and its log.
	replica *replica.Replica
	log     *blocklog.Log

	leader   atomic.Int32
	lead     atomic.Pointer[order.Lead]
	caughtUp atomic.Bool
	// pastForgotten is as in order.Rejoiner.
	pastForgotten atomic.Bool
	// Blocks below floor may be pruned.
	floor atomic.Uint64
	// notarized is set by Replay.
	notarized order.Notarized
}

// New opens an engine on its folder, which stays open until Run returns.
func New(config order.Config) (order.Engine, error) {
	return RealMachine().New(config)
}

// RealMachine returns the machine that New uses.
func RealMachine() Machine {
	return Machine{Files: vfs.Default, FileBytes: 16 << 20, Verify: identity.Verify}
}

// New opens an engine on another machine than the real one.
func (m Machine) New(config order.Config) (order.Engine, error) {
	self, err := identity.PublicKey(config.Key)
	if err != nil {
		return nil, err
	}
	if len(self) != len(order.NodeKey{}) {
		return nil, errors.New("a validator's node key must be Ed25519")
	}
	log, err := blocklog.Open(blocklog.Config{
		FS: m.Files, Dir: config.Dir, FileBytes: m.FileBytes, Checkpoint: config.Height, KeepBytes: config.KeepBytes,
		Seed: config.Runtime.Uint64(),
	})
	if err != nil {
		return nil, err
	}
	if log.Damaged() > 0 {
		config.Log.Warn("parts of the block log are damaged, and will be fetched again if needed", "parts", log.Damaged())
	}
	config.Budget = cmp.Or(config.Budget, budget.New(config.Runtime.Now))
	e := &engine{config: config, host: newHost(config, m.Verify), inbox: newInbox(config.Budget), log: log}
	e.lead.Store(new(order.Lead))
	e.replica, err = replica.New(replica.Config{
		Consortium: config.Scope(), Height: config.Height, Validators: config.Validators,
		Self: order.NodeKey(self), Nonce: config.Runtime.Uint64() | 1, Log: log, Host: e.host, Pace: config.Pace, Budget: config.Budget,
		Observes: config.Observes, Format: config.Format, Neighbours: config.Neighbours, Forgetful: config.Forgetful,
	})
	if err == nil && config.Opened != nil {
		err = config.Opened(max(log.Top(), config.Height))
	}
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return e, nil
}

func (e *engine) Run(ctx context.Context) error {
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var ordering, executing error
	e.config.Runtime.All(running, stop,
		func(ctx context.Context) error { ordering = e.order(ctx); return ordering },
		func(ctx context.Context) error { executing = e.execute(ctx); return executing })
	return cmp.Or(ordering, executing, e.log.Close())
}

// order steps the replica whenever it has input or its time has come.
func (e *engine) order(ctx context.Context) error {
	alarm := e.config.Runtime.AfterFunc(0, e.inbox.filled.Raise)
	defer alarm.Stop()
	for {
		if _, running := thread.Receive(ctx, e.config.Runtime, e.inbox.filled); !running {
			return nil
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
	signed := e.signed.Take()
	if len(signed) > 0 {
		e.log.AddSigned(signed)
		e.replica.Recording()
	}
	e.inbox.drain(e.replica)
	e.log.Prune(e.floor.Load())
	e.publishLeader()
	next, err = e.replica.Advance()
	e.publishLeader()
	e.pastForgotten.Store(e.replica.PastForgotten())
	e.caughtUp.Store(e.replica.CaughtUp())
	if err == nil && len(signed) > 0 {
		if err = e.log.Sync(); err == nil { // It costs nothing if a vote has just been synced.
			e.config.Recorded(len(signed))
		}
	}
	return next, cmp.Or(err, e.log.Flush())
}

func (e *engine) publishLeader() {
	if lead := e.replica.Lead(); lead != e.Lead() {
		e.lead.Store(new(lead))
	}
	seat := e.replica.Heir()
	if seat == e.Leader() {
		return
	}
	e.leader.Store(int32(seat))
	e.inbox.complained.Store(false)
	e.config.Log.Info("the ledger has a new leader", "seat", seat, "cause", e.Lead().Cause.String())
	if e.config.Led != nil {
		e.config.Led()
	}
}

// execute gives final blocks to the application, which may take its time without holding up votes.
func (e *engine) execute(ctx context.Context) error {
	for epoch := e.config.Validators.Epoch; ; {
		final, running := thread.Receive(ctx, e.config.Runtime, e.host.finals)
		if !running {
			return nil
		}
		if final.epoch != epoch {
			continue
		}
		if final.anticipation != nil {
			if err := e.config.Anticipate(*final.anticipation); err != nil {
				return err
			}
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

func (e *engine) Receive(from order.NodeKey, encoded []byte) {
	message, err := replica.Decode(encoded)
	if err != nil {
		e.unreadable.Note(e.config.Log, from, err)
		return
	}
	e.inbox.receive(from, message, len(encoded))
}

func (e *engine) Connected(peer order.NodeKey) { e.inbox.connected(peer) }

func (e *engine) Lost(peer order.NodeKey) {
	e.inbox.putFrom(peer, 0, func(r *replica.Replica) { r.Lost(peer) })
}

func (e *engine) Wake() { e.inbox.raise(&e.inbox.woken) }

func (e *engine) Complain() { e.inbox.raise(&e.inbox.complained) }

func (e *engine) Distrust(seat int) {
	e.inbox.put(func(r *replica.Replica) { r.Distrust(seat) })
}

func (e *engine) StandAside(cause order.Cause) {
	e.inbox.put(func(r *replica.Replica) { r.StandAside(cause) })
}

func (e *engine) Lead() order.Lead { return *e.lead.Load() }

func (e *engine) Leader() int { return int(e.leader.Load()) }

func (e *engine) PastForgotten() bool { return e.pastForgotten.Load() }

func (e *engine) CaughtUp() bool { return e.caughtUp.Load() }

func (e *engine) Record(signed []order.Signed) {
	e.signed.Add(signed)
	e.inbox.filled.Raise()
}

func (e *engine) Prune(below uint64) {
	e.floor.Store(below)
	e.inbox.filled.Raise()
}
