package driver

import (
	"context"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/thread"
)

// blockOverhead is what a block counts for besides its payload. An engine indexes its blocks in memory, so this is high
// enough that a log of tiny blocks does not have millions.
const blockOverhead = 16 << 10

// checkpointSpread is the longest that a checkpoint waits before it is written.
const checkpointSpread = limits.CheckpointEveryMs * time.Millisecond / 2

// State is a ledger's state as of one block. It goes to disk only once that block has been published, so a state that has
// diverged is never saved.
type State interface {
	// Capture copies what the ledger has in flight, and returns its size. It is called before the next block is executed.
	Capture() (bytes int)
	Save() (Retention, error)
}

// heavyState is the size from which only one captured state is in memory at a time. Trees may keep 128 MiB for each root, and
// every state that waits for the disk is another copy of that.
const heavyState = 16 << 20

// tokensNeeded is how many of the tokens for unwritten checkpoints must be free before the next is captured.
func (d *Driver) tokensNeeded() int {
	if d.heavy {
		return UnwrittenCheckpoints
	}
	return 1
}

// diskKeepsUp reports whether capture would not have to wait.
func (d *Driver) diskKeepsUp() bool { return len(d.unwritten)+d.tokensNeeded() <= UnwrittenCheckpoints }

// capture waits until the disk has caught up far enough, and captures the state of the block that has just been executed.
// It comes after that block's share has been signed, so it takes its time while the share travels.
func (d *Driver) capture(done *Executed) error {
	tokens := d.tokensNeeded()
	for range tokens {
		if err := thread.Send(d.ctx, d.runtime, d.unwritten, struct{}{}); err != nil {
			return err
		}
	}
	for range tokens - 1 {
		<-d.unwritten
	}
	d.heavy = done.State.Capture() >= heavyState
	done.heavy, done.captured = d.heavy, true
	return nil
}

// Retention says which blocks the engine must keep.
type Retention struct {
	// Offered is the height of the oldest snapshot that peers may fetch. They need the blocks from there on.
	Offered uint64
	// Bytes is how much of the newest blocks is kept in any case.
	Bytes int64
}

// mark is a checkpoint's place in the engine's log.
type mark struct {
	height uint64
	// logged is how much the log has grown since the driver started. It is negative for a place before that.
	logged int64
}

type checkpoint struct {
	State
	mark
	// overtaken is raised when the next checkpoint is waiting.
	overtaken thread.Signal
	// A rotation calls for a checkpoint when it is approved and when it is sealed, and the next rotation may follow at once. So
	// these are written without delay, or blocks would wait for them. They prune nothing, since the newcomer may still need it.
	rotating bool
}

// publish waits for each block's certificate, and hands the block to those who may now be told of it.
func (d *Driver) publish(ctx context.Context) error {
	var logged int64
	overtaken := thread.NewSignal()
	for {
		block, running := thread.Receive(ctx, d.runtime, d.executed)
		if !running {
			return nil
		}
		certificate, running := thread.Receive(ctx, d.runtime, d.certified)
		if !running {
			return nil
		}
		if block.signed {
			d.signing.Store(true)
		}
		if err := d.host.Publish(block, certificate); err != nil {
			return err
		}
		if block.Header.GetNext() != nil {
			d.keepHandover(certificate)
		}
		d.progress.note(block)
		logged += int64(len(block.Payload)) + blockOverhead
		if block.State != nil {
			overtaken.Raise()
			overtaken = thread.NewSignal()
			next := checkpoint{block.State, mark{block.View.Height, logged}, overtaken, block.rotating}
			// The next cannot overtake a heavy one, since it is not captured until that has been written.
			if block.heavy || block.rotating {
				overtaken.Raise()
			}
			if err := thread.Send(ctx, d.runtime, d.checkpoints, next); err != nil {
				return err
			}
		}
	}
}

// persist writes checkpoints, and lets the engine drop the blocks that neither a restart nor a peer is likely to need.
func (d *Driver) persist(ctx context.Context) error {
	for {
		next, running := thread.Receive(ctx, d.runtime, d.checkpoints)
		if !running {
			return nil
		}
		// All the validators of a ledger would otherwise sort, write and sync at the same moment.
		if d.engine.CaughtUp() {
			d.runtime.Sleep(ctx, time.Duration(d.runtime.Uint64()%uint64(checkpointSpread)), next.overtaken)
		}
		keep, err := next.Save()
		if err != nil {
			return err
		}
		<-d.unwritten
		d.marks = append(d.marks, next.mark)
		if next.rotating {
			continue
		}
		for ; d.marks[0].height < keep.Offered && next.logged-d.marks[0].logged >= keep.Bytes; d.marks = d.marks[1:] {
			d.engine.Prune(d.marks[0].height)
		}
	}
}
