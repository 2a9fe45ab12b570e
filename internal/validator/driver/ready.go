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
	startedAt time.Time
	height    atomic.Uint64
	moved     thread.Signal
	// currentAt is when the last block that was current had been executed.
	currentAt atomic.Pointer[time.Time]
	levelAt   atomic.Pointer[time.Time]
	// executedAt is when the last block had been executed, or else when the engine had opened its log. It is nil until then,
	// and while a block is being executed.
	executedAt atomic.Pointer[time.Time]
}

func (p *progress) note(block *Executed) {
	p.levelAt.Store(new(block.levelAt))
	p.height.Store(block.View.Height)
	if block.current {
		at := block.At
		p.currentAt.Store(&at)
	}
	p.moved.Raise()
}

// KeepsUp reports whether a new block has lately been published.
func (d *Driver) KeepsUp() bool { return d.KeptUpWithin(stalledAfter) }

// Lags reports whether the ledger may have gone on for some seconds beyond the last block that has been published.
func (d *Driver) Lags() bool {
	return !d.KeepsUp() || d.runtime.Since(*d.progress.levelAt.Load()) > stalledAfter
}

// KeptUpWithin reports whether a new block has been published in so long. If none has, the state may be far older than the
// ledger's, or even than one that this validator had on an earlier disk.
func (d *Driver) KeptUpWithin(span time.Duration) bool {
	at := d.progress.currentAt.Load()
	return at != nil && d.runtime.Now().Sub(*at) <= span
}

// Stranded reports whether the driver has replayed its log as far as a height that was certified, and has had no block for some
// time. Time alone would not tell that from a slow replay, and the blocks after that height may wait for certificates for ever.
//
// A power cut takes the certificates since the last checkpoint. The replay may then be held for lack of them at a block far
// before the last that was confirmed, and only the end of the log will do.
func (d *Driver) Stranded(certified uint64) bool {
	height := d.View().Height // This is read first, since it changes after the time.
	at := d.progress.executedAt.Load()
	if at == nil || d.runtime.Since(*at) <= stalledAfter {
		return false
	}
	return height >= d.logged.Load() || height >= certified && height < certified+uncertifiedBlocks
}

// Lag returns how long ago the ledger was last known to be no further than the last block that has been published. If that has
// never been so, it is the time since the driver started.
func (d *Driver) Lag() time.Duration {
	return min(d.runtime.Since(*d.progress.levelAt.Load()), d.runtime.Since(d.progress.startedAt))
}

// Stalled says why the ledger cannot count on this validator for its next block. It returns "" if it can. For an observer,
// it says why that is not keeping up.
func (d *Driver) Stalled() string {
	if d.progress.currentAt.Load() == nil {
		return "it has not yet seen a new block certified"
	}
	if !d.KeepsUp() && d.observes(d.config.Self) {
		return fmt.Sprintf("it has not kept up with a new block for over %v: it is cut off or has been removed, "+
			"its disk or its CPU is stuck, or the ledger has no quorum", stalledAfter)
	}
	if !d.KeepsUp() {
		return fmt.Sprintf("it has not kept up with a new block for over %v: it is cut off, its disk or its CPU is stuck, "+
			"or the ledger has no quorum", stalledAfter)
	}
	if d.Lags() {
		return fmt.Sprintf("it is over %v behind its ledger: it is catching up, or its disk or its CPU is too slow", stalledAfter)
	}
	if d.View().IsObserver(d.config.Self[:]) {
		return ""
	}
	// Until a newcomer's handover is certified, the ledger needs five of the old set, and its signature is of no use.
	if !d.Signing() {
		return "no block has been certified since it took its seat"
	}
	if d.Lead().Placing {
		return "its ledger is new, and is still choosing a well placed leader"
	}
	var withholds bool
	d.Look(func(m *blockpath.Machine) { withholds = m.Withholds() })
	if withholds {
		return "it signs nothing yet, after a restart or a restore"
	}
	return ""
}
