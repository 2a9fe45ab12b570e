package driver

import (
	"context"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/wire"
)

// Executed is a block on its way to being certified.
type Executed struct {
	*ledger.Result
	// At is when it was executed. Work and Contention are as in blockpath.Block.
	At               time.Time
	Work, Contention time.Duration
	// State is set if the result calls for a checkpoint.
	State State

	// The driver sets these.
	Payload []byte
	signed  bool
	// current says that the ledger was not far past this block when it was executed.
	current bool
	// levelAt is when the ledger was last seen to be no further than this block.
	levelAt time.Time
	// heavy says that its State is at least heavyState, and rotating that it was saved for a step of a rotation.
	heavy, rotating bool
	captured        bool
	// hadTurn says that it has been sealed, or is on its way to that, as when it is delivered after it was anticipated.
	hadTurn bool
}

// holdsLedger reports whether no further block may be executed yet, because this one's state is still to be captured.
func (e *Executed) holdsLedger() bool { return e.State != nil && !e.captured }

// stepsRotation reports whether a block approves a rotation or seals one.
func stepsRotation(before, after *ledger.View) bool {
	return before.Unsealed != nil || before.Rotation == nil && after.Rotation != nil
}

// Propose implements order.Application.
func (d *Driver) Propose(height uint64) (payload []byte) {
	d.step(func(now time.Time) { payload = d.path.machine.Propose(now, height) })
	return payload
}

// RoundTrip implements order.Pace.
func (d *Driver) RoundTrip(peer order.NodeKey) time.Duration { return d.config.RoundTrip(peer) }

// Crowding is as in blockpath.Machine.
func (d *Driver) Crowding() time.Duration { return time.Duration(d.path.crowding.Load()) }

// Gap implements order.Pace.
func (d *Driver) Gap() time.Duration { return time.Duration(d.path.stretch.Load()) }

// Deliver implements order.Application.
func (d *Driver) Deliver(ordered order.Block) (*wire.ValidatorSet, error) {
	began := d.runtime.Now()
	before := d.View()
	signers := before.Validators
	d.progress.executedAt.Store(nil)
	d.noteBehind(ordered.Behind)
	e, err := d.execute(ordered, began)
	if err != nil {
		return nil, err
	}
	done, decoded := e.Executed, e.decoded
	d.host.Final(done)
	d.progress.executedAt.Store(new(d.runtime.Now()))
	done.Payload, done.signed = ordered.Payload, d.Seat() >= 0
	done.current = ordered.Behind <= behindBlocks && d.engine.CaughtUp()
	done.levelAt = began.Add(-d.lag.after(ordered, began))
	if done.Header.GetNext() != nil {
		if err := d.secure(done.View.Height - 1); err != nil {
			return nil, err
		}
		d.ended = append(d.ended, endedEpoch{signers, done.View.Height})
	}
	d.follow(done.View)
	done.rotating = stepsRotation(before, done.View)
	seen := blockpath.Block{
		Payload: ordered.Payload, Decoded: decoded.block, Result: done.Result, Record: d.recordOf(ordered), Behind: ordered.Behind,
		ID: ordered.ID, Packed: ordered.Packed, Trip: ordered.Trip, Seen: decoded.seen, Began: began.Add(-e.took),
		Work: done.Work, Contention: done.Contention, Proposer: ordered.Proposer, Overtaken: ordered.Overtaken,
		Effort: decoded.took + 2*ordered.Sync, // One sync is of the block, and one of its header's digest.
	}
	next := done.Header.GetNext()
	if next != nil {
		d.ahead = lookahead{} // What the old set has ordered past its end is dropped.
	}
	if err := d.sealInTurn(done, func() error { return d.passOn(e, seen, signers) }); err != nil {
		return nil, err
	}
	if err := d.awaitRoom(done.View.Height, ordered.Behind); err != nil {
		return nil, err
	}
	return next, d.runAhead()
}

// IsReplaying reports whether the next block was in the engine's log when that was opened.
func (d *Driver) IsReplaying() bool { return d.View().Height < d.logged.Load() }

// Held returns the last block that has been executed, or that was in the engine's log when that was opened.
func (d *Driver) Held() uint64 { return max(d.View().Height, d.logged.Load()) }

// awaitRoom holds the engine at a block while too many lack their certificates. A validator that is catching up goes on to
// the last final block, if that is near.
func (d *Driver) awaitRoom(height, behind uint64) error {
	last := max(height+behind, d.logged.Load())
	return d.awaitPublished(func(published uint64) bool {
		inReach := height < last && last <= published+blockpath.MostUncertified
		return height < published+uncertifiedBlocks || inReach && !d.engine.CaughtUp()
	})
}

// awaitPublished waits until the height of the last published block is enough. Only the engine's thread may call it.
func (d *Driver) awaitPublished(enough func(height uint64) bool) error {
	for !enough(d.progress.height.Load()) {
		if _, running := thread.Receive(d.ctx, d.runtime, d.progress.moved); !running {
			return context.Cause(d.ctx)
		}
	}
	return nil
}

// secure waits until the certificates up to a height are on disk. That comes before the signing of a handover, since
// only the old set could make them again, and five of those may never be up together once it has ended.
func (d *Driver) secure(height uint64) error {
	if err := d.awaitPublished(func(published uint64) bool { return published >= height }); err != nil {
		return err
	}
	return d.host.SyncPublished()()
}

// passOn signs a final block, unless that has been done, and gives it to the block path.
func (d *Driver) passOn(e *execution, seen blockpath.Block, signers *wire.ValidatorSet) (err error) {
	if e.signed != nil {
		seen.Signed = *e.signed
	} else {
		seen.Signed, err = d.sign(e.Result, signers)
	}
	if err != nil {
		return err
	}
	d.step(func(now time.Time) { d.path.machine.Executed(now, seen) })
	if e.holdsLedger() {
		if err := d.capture(e.Executed); err != nil {
			return err
		}
	}
	return thread.Send(d.ctx, d.runtime, d.executed, e.Executed)
}
