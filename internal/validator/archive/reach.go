package archive

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reachName is the name of an empty file. It has the lowest height that the archive has had in storage, and is synced before the
// disk's own copy of that height is dropped.
const reachName = "stored-from-%d"

func (a *Archive) noteReach(name string) {
	var height uint64
	if _, err := fmt.Sscanf(name, reachName, &height); err == nil && name == fmt.Sprintf(reachName, height) && a.limit == 0 &&
		(a.reach == 0 || height < a.reach) {
		a.reach = height
	}
}

// NoteStored tells a new archive, which is not open, that it answers for the blocks from a height on, though it may lack some.
func NoteStored(dir string, from uint64) error {
	return (&Archive{files: vfs.Default, dir: dir}).extendReach(from)
}

// extendReach says that storage has a height.
func (a *Archive) extendReach(height uint64) error {
	a.reaching.Lock()
	defer a.reaching.Unlock()
	old := a.reach
	if old != 0 && old <= height {
		return nil
	}
	path := func(height uint64) string { return a.files.PathJoin(a.dir, fmt.Sprintf(reachName, height)) }
	if old == 0 {
		if err := a.touch(path(height)); err != nil {
			return err
		}
	} else if err := a.files.Rename(path(old), path(height)); err != nil {
		return err
	}
	a.mu.Lock()
	a.reach = height
	a.mu.Unlock()
	return a.syncDir()
}

// oldest returns the lowest height that the archive answers for. The caller holds the lock.
func (a *Archive) oldest() uint64 {
	if a.reach == 0 {
		return a.segments[0].first
	}
	return min(a.reach, a.segments[0].first)
}

// LocalFrom returns the lowest height on the validator's own disk. To read a lower one may take seconds.
func (a *Archive) LocalFrom() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.segments[0].first
}

// OnDisk is Holding for a copy of the validator's own disk, which is whole without the history that is in storage or pruned.
func (a *Archive) OnDisk() Holding {
	holding, local := a.Holding(), a.LocalFrom()
	a.mu.Lock()
	floor := a.floor
	a.mu.Unlock()
	if holding.From <= local && (a.isCold(local-1) || local <= floor) {
		return Holding{From: local, Whole: true}
	}
	return holding
}

// isCold reports whether a height is one that the archive has only in storage.
func (a *Archive) isCold(height uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.oldest() <= height && height < a.segments[0].first
}

// Warning says what is wrong with the cold history, in a sentence for an operator, or is empty.
func (a *Archive) Warning() string {
	first, _ := a.Span()
	stored := gap{first, a.LocalFrom()}
	c := a.cold
	if c == nil {
		if stored.first < stored.end {
			return fmt.Sprintf("its history below block %d is in storage, and local_history_mib is no longer set", stored.end)
		}
		return ""
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch lost := c.lacking(stored); {
	case c.failing || c.isLate():
		return "its storage does not answer, so it cannot serve old history or move more there: see its log"
	case c.unwritable:
		return "it cannot move old history to its storage, so its disk is growing: see its log"
	case c.listed && lost.first < lost.end:
		return fmt.Sprintf("blocks %d to %d of its history are missing from its storage, or damaged there", lost.first, lost.end-1)
	}
	return ""
}
