package archive

import "fmt"

// A validator that restarts needs the certificates of the blocks after its checkpoint, and nobody whose own checkpoint is past
// those blocks can sign them again. So a limit never drops the blocks that others may have to replay.
//
// Five validators executed the block of this one's checkpoint, and three of them are among any five that are up. None
// executes that far until it has written the checkpoint two before. The archive therefore keeps the blocks after that one.
// Those three can then reach the newest checkpoint, and offer it to the rest as a snapshot.
//
// A limit is applied at a start before the state is opened, so the archive must know these heights by itself. They are the
// name of an empty file. If a power cut undoes a renaming, more is kept.
const replayedName = ".checkpoints-%d-%d-%d"

// checkpoints are the heights of the last three, oldest first.
type checkpoints [3]uint64

func (c checkpoints) name() string { return fmt.Sprintf(replayedName, c[0], c[1], c[2]) }

// noteName takes the heights from a file's name, if it has them.
func (a *Archive) noteName(name string) {
	var c checkpoints
	if _, err := fmt.Sscanf(name, replayedName, &c[0], &c[1], &c[2]); err == nil && name == c.name() {
		a.checkpoints = &c
	}
}

// Checkpointed says that the state on disk is at a height, as it is after a start and after each checkpoint. Calls must not
// overlap, but may run beside Append.
func (a *Archive) Checkpointed(height uint64) error {
	old, next := a.checkpoints, checkpoints{height, height, height}
	switch {
	case old == nil:
		if err := a.touch(a.files.PathJoin(a.dir, next.name())); err != nil {
			return err
		}
	case height == old[2]:
		return nil
	default:
		next[0], next[1] = min(old[1], height), min(old[2], height)
		if err := a.files.Rename(a.files.PathJoin(a.dir, old.name()), a.files.PathJoin(a.dir, next.name())); err != nil {
			return err
		}
	}
	a.mu.Lock()
	a.checkpoints = &next
	a.mu.Unlock()
	return a.trim()
}

// mayBeReplayed reports whether a validator may need any block below a height.
func (a *Archive) mayBeReplayed(below uint64) bool {
	return a.checkpoints != nil && below > a.checkpoints[0]+1
}
