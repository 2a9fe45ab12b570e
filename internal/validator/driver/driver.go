// Package driver joins a validator's three state machines: the ordering engine, the ledger and the block path.
//
// It makes every decision about what happens to a block, in which order and on which thread. Sockets and disks are behind
// its Host, and threads and time behind a thread.Runtime, so the simulator runs this very code.
//
// The engine's thread executes each block (execute.go), which was decoded while it was being ordered (decode.go). A large one
// is hashed, signed and passed on beside the next (seal.go). The block path has no thread of its own (path.go). One thread
// publishes the blocks as they are certified, and another writes their checkpoints (publish.go).
package driver

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

const (
	// uncertifiedBlocks is how far execution usually runs ahead of certification, at most.
	uncertifiedBlocks = blockpath.Window/2 + 2
	// UnwrittenCheckpoints is how far it may run ahead of the disk, which bounds the memory of a validator that is replaying.
	UnwrittenCheckpoints = 2
	// outdatedAfter is how long a driver may make no progress while its ledger is known to be in a later epoch.
	outdatedAfter = 3 * time.Second
)

var errOutdated = errors.New("the validators that it knows have been replaced")

// Behind reports whether a driver stopped because replaying blocks cannot bring it up to date, so that it needs a snapshot.
func Behind(err error) bool {
	return errors.Is(err, order.ErrBehind) || errors.Is(err, blockpath.ErrGone) || errors.Is(err, errOutdated)
}

// Host is a validator's links, its state and its files. Its methods may be called on several threads at once.
type Host interface {
	// Send does not block.
	Send(messages ...mesh.Message)
	// Follow says whom to link to.
	Follow(mesh.Roster)
	// Decode makes the checks of a payload that need no state.
	Decode(payload []byte, verifier ledger.Verifier) *ledger.Block
	// Prepare is shown a block when its checks have ended, usually before it is final.
	Prepare(*ledger.Block)
	// Execute runs the next block, which was handed over at a time and may not be final yet. It leaves the result unsealed.
	Execute(payload []byte, block *ledger.Block, delivered time.Time) (*Executed, error)
	// Final says that the oldest block which has been executed and was not final is final now.
	Final(*Executed)
	// Publish hands the next block to those who may be told of it, now that it is certified.
	Publish(*Executed, *wire.Certificate) error
	// SyncPublished returns a function that makes the certificates so far durable. Only that function may run beside Publish.
	SyncPublished() func() error
	// Dropped is told of requests that Submit has taken, and that no block will have.
	Dropped(requests []pool.Request)
}

// Config sets up a Driver.
type Config struct {
	Host    Host
	Runtime thread.Runtime
	Path    blockpath.Config
	// View and Outbox are those of the ledger, which has just been created or restored.
	View   *ledger.View
	Outbox []ledger.Batch
	// NewEngine is given Order, once the driver has filled in what it knows itself.
	NewEngine order.Factory
	Order     order.Config
	// CautiousUntil is CautiousFor after the host's last driver stopped with ErrAbandoned, if one has.
	CautiousUntil time.Time
	// Role, if it is set, is told at every step whether the validator has a seat and has caught up, whether its ledger has
	// lately waited for it, and whether it leads. It does not block.
	Role func(follows, needed, leads bool)
	// Overhear, if it is set, is shown each delivery that a ledger's validator sends, before that has been checked.
	Overhear func(source string, delivery *wire.Delivery)
}

// Driver runs a ledger from one checkpoint on. Its methods are safe for concurrent use.
type Driver struct {
	Door
	host    Host
	runtime thread.Runtime
	config  blockpath.Config
	// ctx ends when any part fails. Deliver needs it, and is given none.
	ctx  context.Context
	stop context.CancelCauseFunc

	engine  order.Engine
	path    path
	decoder decoder
	view    atomic.Pointer[ledger.View]

	unreadable order.Unreadable
	aside      aside
	trouble    signerTrouble
	following  following
	// syncing has the syncs of handovers, for which later blocks need not wait.
	syncing thread.Group

	// Only the engine's thread touches these.
	replay        replay
	ended         []endedEpoch
	ahead         lookahead
	cautiousUntil time.Time
	lag           lag
	// logged is the last block that the engine's log had when it was opened. Any thread may read it.
	logged atomic.Uint64

	sealing  sealing
	executed chan *Executed
	// certified has room for a certificate for every block that may be executed without one.
	certified   chan *wire.Certificate
	checkpoints chan checkpoint
	// marks are where the log may be pruned, oldest first. Once the engine has delivered a block, only persist uses them.
	marks []mark
	// unwritten has a token for each checkpoint that is not on disk yet.
	unwritten chan struct{}
	// heavy says that the last of them was at least heavyState. Only the engine's thread uses it.
	heavy bool
	// signing is set once a header that this validator signed has been certified.
	signing  atomic.Bool
	trailing atomic.Bool
	progress progress
}

// New opens the engine. The driver gives stop the reason why it cannot go on, and stop must end the context.
func New(ctx context.Context, stop context.CancelCauseFunc, config Config) (d *Driver, err error) {
	d = &Driver{
		host: config.Host, runtime: config.Runtime, config: config.Path, ctx: ctx, stop: stop,
		executed: make(chan *Executed, blockpath.MostUncertified), certified: make(chan *wire.Certificate, blockpath.Window),
		checkpoints: make(chan checkpoint, 1), unwritten: make(chan struct{}, UnwrittenCheckpoints),
	}
	d.progress.height.Store(config.View.Height)
	d.progress.startedAt = d.runtime.Now()
	d.progress.levelAt.Store(&d.progress.startedAt)
	d.progress.moved = thread.NewSignal()
	d.config.RoundTrip = discounted(config.Path.RoundTrip, d.Crowding)
	config.Path.RoundTrip = d.config.RoundTrip
	d.Door = NewDoor(config.View.Validators.GetLedger(), d.runtime)
	d.Door.view = d.View
	config.Order.Observes = d.observes
	config.Path.Budget, config.Order.Budget = d.accounts, d.accounts
	d.sealing.Runtime, d.syncing.Runtime, d.path.tasks.Runtime = d.runtime, d.runtime, d.runtime
	d.path.role, d.path.overhear = config.Role, config.Overhear
	d.follow(config.View)
	d.path.machine = blockpath.New(config.Path, config.View, config.Outbox)
	d.path.timer = d.runtime.AfterFunc(time.Hour, func() { d.stepAndWait(func(time.Time) { d.path.armed = time.Time{} }) })

	engine := config.Order
	engine.Consortium, engine.Key, engine.Runtime = d.config.Consortium, d.engineKey(), d.runtime
	engine.Height, engine.Validators, engine.Application, engine.Pace = config.View.Height, config.View.Validators, d, d
	engine.Recorded, engine.Anticipate, d.cautiousUntil = d.recorded, d.anticipate, config.CautiousUntil
	engine.Cut = config.View.SignedCut
	engine.Format = func() uint32 { return d.View().Format }
	engine.Neighbours, engine.Led = &neighbours{driver: d}, func() { d.step(func(time.Time) {}) }
	engine.Kept = func(height uint64, bytes int64) {
		d.marks = append(d.marks, mark{height, -bytes - int64(engine.Height-height)*blockOverhead})
	}
	engine.Opened = func(final uint64) error {
		d.logged.Store(final)
		d.Look(func(m *blockpath.Machine) { m.Opened(final) })
		d.progress.executedAt.Store(new(d.runtime.Now()))
		return nil
	}
	if d.engine, err = config.NewEngine(engine); err != nil {
		d.path.timer.Stop()
		return nil, err
	}
	return d, nil
}

// Run returns when the driver and some parts of the host's own have all stopped, which all do when one does.
func (d *Driver) Run(hosts ...func(context.Context) error) {
	d.runtime.All(d.ctx, d.stop, append(hosts, d.engine.Run, d.runPath, d.publish, d.persist, d.watchEpoch)...)
	d.sealing.Wait()
	d.syncing.Wait()
}

// View is the ledger as of the last block that was executed.
func (d *Driver) View() *ledger.View { return d.view.Load() }

// Reached is the least height of a snapshot that is of use to a driver that has stopped. That is the last height that it
// executed, unless it lacks an earlier certificate. The others may then be unable to make any later checkpoint without it.
func (d *Driver) Reached() uint64 {
	if errors.Is(context.Cause(d.ctx), blockpath.ErrGone) {
		return d.progress.height.Load() + 1
	}
	return d.View().Height
}

// Seat is this validator's seat as of that block, or -1.
func (d *Driver) Seat() int { return d.View().Validators.Seat(d.config.Self[:]) }

// Leader is the seat that proposes blocks.
func (d *Driver) Leader() int { return d.engine.Leader() }

// CaughtUp reports whether the engine has delivered up to a tip that its peers proved.
func (d *Driver) CaughtUp() bool { return d.engine.CaughtUp() }

// Signing reports whether a header that this validator signed has been certified.
func (d *Driver) Signing() bool { return d.signing.Load() }

// Uncertified counts the blocks that wait for their certificates.
func (d *Driver) Uncertified() int { return len(d.executed) }

// watchEpoch gives up on replaying blocks if the validators who could serve them are gone.
func (d *Driver) watchEpoch(ctx context.Context) error {
	var stuckAt *ledger.View
	for d.runtime.Sleep(ctx, outdatedAfter, nil) {
		switch view := d.View(); {
		case d.newestValidators().GetEpoch() <= view.Validators.GetEpoch():
			stuckAt = nil
		case view == stuckAt:
			return errOutdated
		default:
			stuckAt = view
		}
	}
	return nil
}
