package validator

import (
	"context"
	"errors"
	"time"

	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/internal/validator/store"
)

// A seat that has missed much of a busy ledger leaps over those blocks, by copying what they have changed.

const (
	// absentAfter is longer than an idle ledger leaves between its blocks.
	absentAfter = 3 * time.Second
	// replaysFor is how long a validator keeps to replaying blocks after a leap has failed.
	replaysFor = time.Minute
)

var errOutpaced = errors.New("copying the changes is quicker than replaying the blocks")

// keeping says whether a checkpoint's changes are kept for other validators.
func (c *checkpoint) keeping() store.Keeping {
	if !rule.CopiedChanges.In(c.driver.View().Format) || c.space.refusing.Load() || c.space.full.Load() {
		return store.KeepNone
	}
	return c.snapshots.Keeping()
}

// noteBase takes the name of the checkpoint that is now on disk, from which a leap would begin.
func (r *replica) noteBase(height uint64, name []byte, changes *store.Changes) {
	r.snapshots.Follow(height, name, changes, int64(r.store.DiskBytes()))
	if height > 0 && rule.CopiedChanges.In(r.driver.View().Format) {
		r.base.Store(&name)
	}
}

// lookAhead is called when a peer has spoken. It asks the seats how much this validator has missed, if it may be behind. Nobody
// waits for an observer, and a backup needs every block.
func (r *replica) lookAhead() {
	if r.driver.Current() && r.driver.Lag() < absentAfter {
		return
	}
	if base := r.base.Load(); base != nil && r.Backup == nil && r.driver.Seat() >= 0 && time.Now().After(r.leapsFrom) {
		r.lookout.Ask(*base, r.driver.Held(), r.otherSeats()...)
	}
}

// leap takes the state of a replica that has stopped at least as far as a height.
func (n *node) leap(ctx context.Context, atLeast uint64) error {
	if n.base.Load() == nil {
		return snapshot.ErrUnavailable
	}
	err := n.replaceState(func(dir string) (*nodepb.Checkpoint, error) {
		if err := store.Clone(dir, n.folder.path(stateDir)); err != nil {
			return nil, err
		}
		patch, err := store.OpenPatch(n.storeOptions(dir, func(error) {}))
		if err != nil {
			return nil, err
		}
		checkpoint, err := n.fetcher.FetchChanges(ctx, atLeast, patch)
		if err == nil {
			err = withRecord(checkpoint, patch.Commit)
		}
		return checkpoint, errors.Join(err, patch.Close())
	})
	if err != nil {
		n.Log.Info("cannot copy the changes since its checkpoint", "reason", err)
		n.replaysUntil = time.Now().Add(replaysFor)
		// Whatever is wrong with the disk or the old state shows again in the next attempt to use them.
		return errors.Join(snapshot.ErrUnavailable, n.folder.unstage(stateDir))
	}
	return nil
}
