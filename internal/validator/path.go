package validator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// driver is the shell around a replica's block path. It has no goroutine of its own: whoever has an input takes the lock,
// steps the machine, and then does what that asks.
type driver struct {
	engine order.Engine
	send   func(...mesh.Message)
	// confirmed is called when a restored ledger may sign again, and stop when the validator cannot go on.
	confirmed func() error
	stop      func(error)
	// certified has room for a certificate for every block that may be executed without one.
	certified chan *wire.Certificate
	// These are the machine's, as of its last step.
	gap, stretch, nextBlock atomic.Int64

	mu      sync.Mutex
	machine *blockpath.Machine
	timer   *time.Timer
	armed   time.Time
	stopped bool
	tasks   sync.WaitGroup
}

// run starts the machine, and returns once it has stopped and its tasks have ended.
func (d *driver) run(ctx context.Context) error {
	d.step(func(time.Time) {})
	<-ctx.Done()
	d.mu.Lock()
	d.stopped = true
	d.timer.Stop()
	d.mu.Unlock()
	d.tasks.Wait()
	return nil
}

// step gives the machine an input, and does not block.
func (d *driver) step(input func(now time.Time)) {
	for _, task := range d.advance(input) {
		go d.perform(task)
	}
}

// stepAndWait also runs the tasks that the input leads to. That saves waking another thread, and holds up a peer that
// causes work until the work is done.
func (d *driver) stepAndWait(input func(now time.Time)) {
	for _, task := range d.advance(input) {
		d.perform(task)
	}
}

func (d *driver) perform(task blockpath.Task) {
	defer d.tasks.Done()
	task.Run()
	d.step(func(now time.Time) { d.machine.Finished(now, task) })
}

func (d *driver) advance(input func(now time.Time)) []blockpath.Task {
	d.mu.Lock()
	if d.stopped {
		d.mu.Unlock()
		return nil
	}
	now := time.Now()
	d.machine.Follow(now, d.engine.Leader(), d.engine.CaughtUp())
	input(now)
	out := d.machine.Advance(now)
	for _, certificate := range out.Certified {
		d.certified <- certificate
	}
	d.arm(now, out.Next)
	d.gap.Store(int64(d.machine.Gap()))
	d.stretch.Store(int64(d.machine.Stretch()))
	d.nextBlock.Store(max(d.machine.NextBlock().UnixMicro(), 0))
	d.tasks.Add(len(out.Tasks))
	d.mu.Unlock()

	d.send(out.Sends...)
	if out.Wake {
		d.engine.Wake()
	}
	if out.Complain {
		d.engine.Complain()
	}
	if out.Confirmed && out.Err == nil {
		out.Err = d.confirmed()
	}
	if out.Err != nil {
		d.stop(out.Err)
	}
	return out.Tasks
}

func (d *driver) arm(now, next time.Time) {
	switch {
	case next.Equal(d.armed):
	case next.IsZero():
		d.timer.Stop()
	default:
		d.timer.Reset(next.Sub(now))
	}
	d.armed = next
}

// nextBlock tells clients when the leader will next gather a block's inputs, and its gap. A follower gives zeros.
func (n *node) nextBlock() (at time.Time, gap time.Duration) {
	if r := n.current.Load(); r != nil && r.engine.Leader() == r.view.Load().Validators.Seat(r.self[:]) {
		return time.UnixMicro(r.path.nextBlock.Load()), time.Duration(r.path.gap.Load())
	}
	return at, 0
}

// look reads the machine.
func (d *driver) look(read func(*blockpath.Machine)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	read(d.machine)
}

func (r *replica) newDriver(stop func(error)) *driver {
	d := &driver{
		send: r.sendAll, confirmed: r.folder.noteConfirmed, stop: stop, certified: make(chan *wire.Certificate, blockpath.Window),
	}
	d.machine = blockpath.New(blockpath.Config{
		Consortium: r.consortium, Self: r.self, Keys: r.Keys, Verifier: r.verifier,
		Gather:   func(set *wire.ValidatorSet, header []byte) blockpath.Gathering { return r.verifier.Gather(set, header) },
		Archived: r.archivedCertificates, Validators: r.mesh.Validators, RoundTrip: r.mesh.RoundTrip, Clock: r.Clock,
		LeastGap: r.BlockInterval, RestoredMs: r.folder.restoredMs.Load(), Log: r.Log,
	}, r.view.Load(), r.ledger.Outbox())
	d.timer = time.AfterFunc(time.Hour, func() { d.stepAndWait(func(time.Time) { d.armed = time.Time{} }) })
	return d
}
