package validator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// blockOverhead is what a block counts for besides its payload. An engine indexes its blocks in memory, so this is high
// enough that a log of tiny blocks does not have millions.
const blockOverhead = 16 << 10

// checkpointSpread is the longest that a checkpoint waits before it is written.
const checkpointSpread = limits.CheckpointEveryMs * time.Millisecond / 2

// checkpoint goes to disk only once its block is certified, so a state that has diverged is never saved.
type checkpoint struct {
	record      *nodepb.Checkpoint
	writes      *store.Frozen
	syncArchive func() error
	handovers   int
	// logged is how much the engine's log has grown since the replica started.
	logged int64
	// overtaken is closed when the next checkpoint is waiting.
	overtaken chan struct{}
}

// publish waits for each block's certificate, and hands the block to those who may now be told of it.
func (r *replica) publish(ctx context.Context) error {
	var logged int64
	overtaken := make(chan struct{})
	for {
		var block *executed
		select {
		case <-ctx.Done():
			return nil
		case block = <-r.executed:
		}
		var certificate *wire.Certificate
		select {
		case <-ctx.Done():
			return nil
		case certificate = <-r.path.certified:
		}
		r.metrics.observe(phaseCertify, block.at)
		if err := r.announce(block, certificate); err != nil {
			return err
		}
		logged += int64(block.payloadBytes) + blockOverhead
		if block.checkpoint != nil {
			block.checkpoint.logged, block.checkpoint.syncArchive = logged, r.archive.Seal()
			close(overtaken)
			overtaken = make(chan struct{})
			block.checkpoint.overtaken = overtaken
			select {
			case <-ctx.Done():
			case r.checkpoints <- block.checkpoint:
			}
		}
	}
}

func (r *replica) announce(block *executed, certificate *wire.Certificate) error {
	defer r.metrics.observe(phasePublish, time.Now())
	if block.signed {
		r.signing.Store(true)
	}
	if err := r.archive.Append(archive.Block(block.Result, certificate)); err != nil {
		return fmt.Errorf("writing the archive: %w", err)
	}
	r.api.Publish(block.Result, certificate)
	r.metrics.count(block)
	return nil
}

func (r *replica) archivedCertificates(from uint64, count int) (certificates []*wire.Certificate) {
	// Whatever is missing, another validator may have.
	_ = r.archive.Read(from, func(block *nodepb.Archived) bool {
		certificates = append(certificates, block.GetCertificate())
		return len(certificates) < count
	})
	return certificates
}

// persist writes checkpoints, and lets the engine drop the blocks that neither a restart nor a peer is likely to need.
// Replaying blocks is the cheaper way to catch up until they outweigh the state, so that many are kept.
func (r *replica) persist(ctx context.Context) error {
	type mark struct {
		height uint64
		logged int64
	}
	var marks []mark
	for {
		var next *checkpoint
		select {
		case <-ctx.Done():
			return nil
		case next = <-r.checkpoints:
		}
		// All the validators of a ledger would otherwise sort, write and sync at the same moment.
		if r.engine.CaughtUp() {
			select {
			case <-ctx.Done():
			case <-next.overtaken:
			case <-time.After(rand.N(checkpointSpread)):
			}
		}
		began := time.Now()
		if err := next.syncArchive(); err != nil {
			return fmt.Errorf("syncing the archive: %w", err)
		}
		if err := commit(r.store, next.writes, next.record); err != nil {
			return err
		}
		<-r.unwritten
		r.savedEpoch.Store(uint64(next.handovers))
		r.metrics.observe(phaseCheckpoint, began)

		offered := r.snapshots.Add(next.record.GetHeight(), r.store.Snapshot())
		keep := max(r.LogBytes, int64(r.store.DiskBytes()))
		marks = append(marks, mark{next.record.GetHeight(), next.logged})
		for ; marks[0].height < offered && next.logged-marks[0].logged >= keep; marks = marks[1:] {
			r.engine.Prune(marks[0].height)
		}
	}
}
