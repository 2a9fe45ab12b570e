package validator

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/prefetch"
	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

const (
	// uncertifiedBlocks is how far execution may run ahead of certification.
	uncertifiedBlocks = blockpath.Window / 2
	// unwrittenCheckpoints is how far it may run ahead of the disk, which bounds the memory of a validator that is replaying.
	unwrittenCheckpoints = 2
	// outdatedAfter is how long a replica may make no progress while its ledger is known to be in a later epoch.
	outdatedAfter = 3 * time.Second
)

var errOutdated = errors.New("the validators that it knows have been replaced")

// replica is the ledger from one checkpoint on, with everything that feeds it and is fed by it.
type replica struct {
	*node
	// ctx ends when any part fails. Deliver needs it, and is given none.
	ctx context.Context

	store     *store.Store
	archive   *archive.Archive
	backfill  *archive.Backfill
	engine    order.Engine
	path      *driver
	snapshots *snapshot.Server
	decoder   decoder
	space     space
	ahead     *prefetch.Reader

	executed    chan *executed
	checkpoints chan *checkpoint
	// unwritten has a token for each checkpoint that is not on disk yet.
	unwritten chan struct{}
	// sealing is the one block that may be being sealed behind the executor.
	sealing sync.WaitGroup
	view    atomic.Pointer[ledger.View]
	// signing is set once a header that this validator signed has been certified.
	signing atomic.Bool
	// savedEpoch counts the handovers in the last checkpoint that is on disk.
	savedEpoch atomic.Uint64

	// executing guards the ledger, the store and contention. The ledger is nil once the replica has stopped.
	executing  sync.Mutex
	ledger     *replicated
	contention contention
	// readers are the exports that still read the store.
	readers sync.WaitGroup
}

// runReplica returns the last height that was executed, and why it stopped.
func (n *node) runReplica(ctx context.Context) (height uint64, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	r := &replica{node: n, ctx: ctx, executed: make(chan *executed, uncertifiedBlocks), checkpoints: make(chan *checkpoint, 1)}
	r.unwritten = make(chan struct{}, unwrittenCheckpoints)
	r.store, err = store.Open(store.Options{Dir: n.folder.path(stateDir), CacheBytes: n.CacheBytes, Log: n.Log,
		Failed: func(err error) {
			if stop(err); !errors.Is(err, store.ErrDamaged) {
				n.stop(err)
			}
		},
	})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, r.store.Close()) }()
	r.ahead = prefetch.New(r.store, time.Now)
	last, err := r.restore()
	if err != nil {
		return 0, err
	}
	if r.archive, err = archive.OpenOn(n.Files, n.folder.path(archiveDir), last.GetHeight(), n.ArchiveBytes); err != nil {
		return 0, fmt.Errorf("opening the archive: %w", err)
	}
	defer func() { err = errors.Join(err, r.archive.Close()) }()
	if err := r.assemble(stop); err != nil {
		return 0, err
	}
	r.run(stop)
	return r.view.Load().Height, context.Cause(ctx)
}

func (r *replica) assemble(stop context.CancelCauseFunc) (err error) {
	view := r.ledger.View()
	r.view.Store(view)
	r.savedEpoch.Store(uint64(len(view.Handovers)))
	r.follow(view)
	r.space.fullAt = map[mesh.Key]time.Time{}
	if err := r.measureSpace(); err != nil {
		return err
	}
	r.path = r.newDriver(stop)
	r.engine, err = r.newEngine(order.Config{
		Dir: r.folder.path(orderDir), Consortium: r.consortium, Height: view.Height, Validators: view.Validators,
		Key: r.Keys.Node, Network: r.channel(mesh.Order), Application: r, Pace: r, Log: r.Log,
	})
	if err != nil {
		return fmt.Errorf("opening the %s engine: %w", r.Ledger.GetEngine(), err)
	}
	r.path.engine = r.engine
	r.backfill = archive.NewBackfill(archive.BackfillConfig{
		Archive: r.archive, Consortium: r.consortium, Verifier: r.verifier, Network: r.channel(mesh.Archive),
		Peers: r.otherSeats, Keepers: r.keepers, AskKeeper: r.askKeeper, Full: r.space.full.Load, Filled: r.space.noteFull,
		Validators: r.validatorsOf, Handovers: func() []*wire.Certificate { return r.view.Load().Handovers }, Log: r.Log,
	})
	r.snapshots = snapshot.NewServer(r.snapshotConfig())
	if view.Height > 0 {
		r.snapshots.Add(view.Height, r.store.Snapshot())
	}
	return nil
}

// run returns when every part has stopped, which all do when one does.
func (r *replica) run(stop context.CancelCauseFunc) {
	view := r.view.Load()
	r.Log.Info("starting", "height", view.Height, "epoch", view.Validators.GetEpoch(), "seat", view.Validators.Seat(r.self[:]))
	var parts errgroup.Group
	for _, part := range []func(context.Context) error{
		r.engine.Run, r.path.run, r.publish, r.persist, r.watchEpoch, r.watchSpace, r.backfill.Run,
	} {
		parts.Go(func() error {
			stop(part(r.ctx))
			return nil
		})
	}
	r.current.Store(r)
	for _, peer := range r.audience() {
		r.engine.Connected(peer) // What it sent until now was dropped.
	}
	<-r.ctx.Done()
	r.current.Store(nil)
	_ = parts.Wait()
	r.sealing.Wait()

	r.executing.Lock()
	r.ledger = nil
	r.executing.Unlock()
	r.readers.Wait()
	r.snapshots.Close()
}

func (r *replica) receive(from mesh.Peer, channel mesh.Channel, message []byte) {
	switch channel {
	case mesh.Order:
		r.engine.Receive(from.Key, message)
	case mesh.Snapshot:
		r.snapshots.Receive(from.Key, message)
	case mesh.Archive:
		r.backfill.Receive(from.Key, message)
	default:
		if decoded := blockpath.Decode(channel, message); decoded != nil {
			r.path.stepAndWait(func(now time.Time) { r.path.machine.Receive(now, from, decoded) })
		}
	}
}

// watchEpoch gives up on replaying blocks if the validators who could serve them are gone.
func (r *replica) watchEpoch(ctx context.Context) error {
	ticker := time.NewTicker(outdatedAfter)
	defer ticker.Stop()
	var stuckAt *ledger.View
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		switch view := r.view.Load(); {
		case r.newestValidators().GetEpoch() <= view.Validators.GetEpoch():
			stuckAt = nil
		case view == stuckAt:
			return errOutdated
		default:
			stuckAt = view
		}
	}
}
