package driver

import (
	"fmt"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/internal/validator/blockpath"
)

const (
	// stalledAfter is three times as long as an idle ledger leaves between blocks.
	stalledAfter = 6 * time.Second
	// behindBlocks is several seconds of a busy ledger's blocks.
	behindBlocks = 200
)

// progress is the last block that was published. A block gets that far only if the validator's links, its disk and its
// executor all work, so one test of it covers every way in which those can fail.
type progress struct {
	height atomic.Uint64
	moved  thread.Signal
	// currentAt is when the last block that was current had been executed.
	currentAt atomic.Pointer[time.Time]
}

func (p *progress) note(block *Executed) {
	if p.height.Store(block.View.Height); block.current {
		at := block.At
		p.currentAt.Store(&at)
	}
	p.moved.Raise()
}

// Stalled says why the ledger cannot count on this validator for its next block. It returns "" if it can.
func (d *Driver) Stalled() string {
	at := d.progress.currentAt.Load()
	if at == nil {
		return "it has not yet seen a new block certified"
	}
	if d.runtime.Now().Sub(*at) > stalledAfter {
		return fmt.Sprintf("it has not kept up with a new block for over %v: it is cut off, its disk or its CPU is stuck, "+
			"or the ledger has no quorum", stalledAfter)
	}
	var withholds bool
	if d.Look(func(m *blockpath.Machine) { withholds = m.Withholds() }); withholds {
		return "it signs nothing yet, after a restart or a restore"
	}
	return ""
}
