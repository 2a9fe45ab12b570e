package driver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/throttle"
	"harbourline.example/calltree/wire"
)

// path guards the block path. It has no thread of its own: whoever has an input takes the lock, steps the machine, and
// then does what that asks.
type path struct {
	// These are the machine's, as of its last step.
	gap, stretch, crowding, nextBlock atomic.Int64

	overhear func(string, *wire.Delivery)

	mu      sync.Mutex
	machine *blockpath.Machine
	role    func(follows, needed, leads bool)
	timer   thread.Timer
	armed   time.Time
	stopped bool
	tasks   thread.Group
}

// runPath starts the machine, and returns once it has stopped and its tasks have ended.
func (d *Driver) runPath(ctx context.Context) error {
	d.step(func(time.Time) {})
	for _, peer := range d.audience() {
		d.engine.Connected(peer) // What it sent until now was dropped.
	}
	d.runtime.Done(ctx)
	p := &d.path
	p.mu.Lock()
	p.stopped = true
	p.timer.Stop()
	p.noteRole(false)
	p.mu.Unlock()
	p.tasks.Wait()
	return nil
}

// Receive takes a message for the engine or the block path, and returns when the work that it causes there is done.
func (d *Driver) Receive(from mesh.Peer, channel mesh.Channel, message []byte) {
	if !d.Admit(d.ctx, from, channel, len(message)) {
		return
	}
	if channel == mesh.Order {
		d.engine.Receive(from.Key, message)
	} else if decoded := blockpath.Decode(channel, message); decoded != nil {
		d.stepAndWait(func(now time.Time) { d.path.machine.Receive(now, from, decoded) })
	} else if channel != mesh.Detour {
		d.unreadable.Note(d.config.Log, from.Key, fmt.Errorf("it is not a message of channel %d", channel))
	}
}

// Shown is as in mesh.Witness.
func (d *Driver) Shown(ledger string, seen *wire.Certificate) {
	d.stepAndWait(func(now time.Time) { d.path.machine.Shown(now, ledger, seen) })
}

// Hold is as in the block path.
func (d *Driver) Hold(witness string, verified *wire.Header) (news bool) {
	d.step(func(now time.Time) { news = d.path.machine.Hold(now, witness, verified) })
	return news
}

// HasKeptUp reports whether any new block has been published since the start.
func (d *Driver) HasKeptUp() bool { return d.progress.currentAt.Load() != nil }

// Connected reports a fresh link to a validator of this ledger.
func (d *Driver) Connected(peer mesh.Key) {
	d.engine.Connected(peer)
	d.step(func(now time.Time) { d.path.machine.Connected(now, peer) })
}

// Lost reports that such a link has broken. An engine that plans passes over that seat by itself until it speaks again.
// A complaint would stand for the whole term, though it may be this validator that was cut off.
func (d *Driver) Lost(peer mesh.Key) {
	d.engine.Lost(peer)
	if !d.Plans() {
		d.step(func(now time.Time) { d.path.machine.Lost(now, peer) })
	}
}

func (d *Driver) recorded(count int) {
	d.step(func(now time.Time) { d.path.machine.Recorded(now, count) })
}

// Submit offers clients' requests, and reports which were taken. Without room, the calls are left out.
func (d *Driver) Submit(requests []pool.Request, room bool) []bool {
	taken := make([]bool, len(requests))
	d.step(func(now time.Time) {
		if room {
			taken = d.path.machine.Submit(now, requests)
			return
		}
		for i, request := range requests {
			taken[i] = request.Kind != pool.Call && d.path.machine.Submit(now, requests[i:i+1])[0]
		}
	})
	return taken
}

// NextBlock tells clients when the leader will next gather a block's inputs, and its gap. A follower gives zeros.
func (d *Driver) NextBlock() (at time.Time, gap time.Duration) {
	if d.Leader() != d.Seat() {
		return at, 0
	}
	return time.UnixMicro(d.path.nextBlock.Load()), time.Duration(d.path.gap.Load())
}

// Report passes on a client's word on the calls that it keeps back.
func (d *Driver) Report(backlogs []throttle.Backlog) {
	d.Look(func(m *blockpath.Machine) { m.Report(d.runtime.Now(), backlogs) })
}

// Allowance returns how many undecided calls a submitter may have, or zero if that is not known.
func (d *Driver) Allowance(submitter string) int { return d.path.machine.Allowance(submitter) }

// Look reads the block path.
func (d *Driver) Look(read func(*blockpath.Machine)) {
	d.path.mu.Lock()
	defer d.path.mu.Unlock()
	read(d.path.machine)
}

// step gives the machine an input, and does not block.
func (d *Driver) step(input func(now time.Time)) {
	for _, task := range d.advance(input) {
		d.runtime.Go(func() { d.perform(task) })
	}
}

// stepAndWait also runs the tasks that the input leads to. That saves waking another thread, and holds up a peer that
// causes work until the work is done.
func (d *Driver) stepAndWait(input func(now time.Time)) {
	for _, task := range d.advance(input) {
		d.perform(task)
	}
}

func (d *Driver) perform(task blockpath.Task) {
	task.Run()
	d.step(func(now time.Time) { d.path.machine.Finished(now, task) })
	d.path.tasks.Add(-1)
}

func (d *Driver) advance(input func(now time.Time)) []blockpath.Task {
	p := &d.path
	p.mu.Lock()
	if p.stopped {
		p.mu.Unlock()
		return nil
	}
	now, leader := d.runtime.Now(), d.engine.Leader()
	p.machine.Follow(now, leader, d.Current())
	input(now)
	if d.resigns(now) {
		p.machine.Resign()
	}
	out := p.machine.Advance(now)
	if len(out.Signed) > 0 {
		d.engine.Record(out.Signed)
	}
	for _, certificate := range out.Certified {
		d.certified <- certificate
	}
	p.arm(now, out.Next)
	p.noteRole(d.Current() && d.Seat() >= 0)
	p.gap.Store(int64(p.machine.Gap()))
	p.stretch.Store(int64(p.machine.Interval()))
	p.crowding.Store(int64(p.machine.Crowding()))
	p.nextBlock.Store(max(p.machine.NextBlock().UnixMicro(), 0))
	p.tasks.Add(len(out.Tasks))
	limps := p.machine.Limp() != ""
	p.mu.Unlock()

	d.host.Send(out.Sends...)
	if out.Wake {
		d.engine.Wake()
	}
	if p.overhear != nil {
		for _, heard := range out.Overheard {
			p.overhear(heard.Source, heard.Delivery)
		}
	}
	if dropped := out.Dropped; len(dropped) > 0 {
		d.runtime.Go(func() { d.host.Dropped(dropped) }) // This thread may be in Submit, and hold its caller's locks.
	}
	d.Decline(limps)
	if out.Distrust {
		d.engine.Distrust(leader)
	}
	if out.Complain {
		d.engine.Complain()
	}
	if out.Err != nil {
		d.stop(out.Err)
	}
	return out.Tasks
}

func (p *path) noteRole(follows bool) {
	if p.role != nil {
		p.role(follows, follows && p.machine.Needed(), follows && !p.machine.NextBlock().IsZero())
	}
}

func (p *path) arm(now, next time.Time) {
	switch {
	case next.Equal(p.armed):
	case next.IsZero():
		p.timer.Stop()
	default:
		p.timer.Reset(next.Sub(now))
	}
	p.armed = next
}
