package validator_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/archive"
)

func (v *seated) archiveDir() string { return filepath.Join(v.Dir, "archive") }

// withOldSegments returns a stopped quorum, whose archives have some files that no restart replays.
func (c *cluster) withOldSegments(files int) (up []*seated) {
	pass, up := c.hastened(), c.seats[:seven.Quorum]
	for range files + 1 {
		c.start(up...)
		pass(5, 0)
		c.stopTogether(up...)
		c.watchdog.Reset(patience)
	}
	return up
}

func (c *cluster) loseSegment(v *seated, number int) archive.Segment {
	segments, err := archive.List(v.archiveDir())
	c.must(err)
	c.must(os.Remove(segments[number].Path))
	return segments[number]
}

func (c *cluster) pruneOldest(v *seated) {
	c.must(archive.NoteFloor(v.archiveDir(), c.loseSegment(v, 0).End))
}

func (c *cluster) floorOf(v *seated) uint64 {
	floors, err := archive.FloorsOf(v.archiveDir())
	c.must(err)
	return floors.Own
}

func TestWhatAllHavePrunedStaysPrunedAfterARecoveryFromOneShelf(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.withOldSegments(1)
	for _, v := range up {
		c.pruneOldest(v)
	}
	dir := c.ship(up[0])
	c.start(up...)
	c.until("the shelf has a checkpoint and the common floor", func() bool {
		return up[0].hasShipped() && // The last number of a label is no longer 0.
			len(shelved(dir, up[0], "label/*[1-9]"))+len(shelved(dir, up[0], "label/*[0-9]0")) > 0
	})
	c.stopTogether(up...)
	c.watchdog.Reset(patience)
	for _, v := range up {
		c.must(os.RemoveAll(v.Dir))
	}
	c.wantFate(validator.Restored, validator.Recovery{}, up...)
	for _, v := range up {
		if c.floorOf(v) == 1 {
			t.Error(v.Name, "calls the pruned history missing")
		}
	}
}

func TestARecoveryGivesOneValidatorsFloorToNoOther(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.withOldSegments(1)
	c.pruneOldest(up[0])
	for _, v := range up[1:] {
		c.must(os.RemoveAll(v.Dir))
	}
	c.wantFate(validator.Restored, validator.Recovery{Folders: []string{up[0].Dir}}, up[1:]...)
	for _, v := range up[1:] {
		if floor := c.floorOf(v); floor != 1 {
			t.Error(v.Name, "calls history pruned below block", floor)
		}
	}
}

func TestARecoveryBringsBackHistoryThatASoundFolderLacks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.withOldSegments(2)
	lost := []archive.Segment{c.loseSegment(up[0], 0), c.loseSegment(up[1], 1)}
	request := validator.Recovery{Folders: []string{up[2].Dir, up[3].Dir, up[4].Dir}}
	c.wantFate(validator.Restored, request, up[:2]...)
	for i, v := range up[:2] {
		segments, err := archive.List(v.archiveDir())
		c.must(err)
		next := uint64(1)
		for _, s := range segments {
			if s.First == next {
				contents, err := os.ReadFile(s.Path)
				c.must(err)
				_, next = archive.Prefix(contents, s.First, s.End)
			}
		}
		if next < lost[i].End {
			t.Error(v.Name, "still lacks block", next)
		}
	}
}

func TestADryRunPassesOnceALossOfHistoryIsAccepted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	v, up := c.seats[0], c.withOldSegments(3)
	dir := c.ship(v)
	c.start(up...)
	c.until("it has shipped", v.hasShipped)
	c.stopTogether(up...)
	c.watchdog.Reset(patience)
	lost := c.loseSegment(v, 1)
	for _, name := range shelved(dir, v, fmt.Sprintf("history/*-%012d-*", lost.First)) {
		c.must(os.Remove(name))
	}
	c.must(validator.ForgetHistory(v.Config, lost.End))
	c.start(up[0]) // The others would give it that history again.
	c.until("the label says so", func() bool { return len(shelved(dir, v, fmt.Sprintf("label/*-%d-%[1]d-%[1]d-*", lost.End))) > 0 })
	request := validator.Recovery{Validators: []validator.Config{v.Config}, DryRun: true, Scratch: t.TempDir()}
	c.must(validator.Recover(c.ctx, request, func(*validator.Findings) {}))
}

func TestARecoveryBringsBackAFileFromFarBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	pass, up := c.hastened(), c.seats[:seven.Quorum]
	c.start(up...)
	for up[0].health().Height < 70 {
		pass(1, 0)
		c.watchdog.Reset(patience)
	}
	pass(4, 0)
	c.stopTogether(up...)
	// Each block gets a file of its own.
	v, old := up[0], filepath.Join(t.TempDir(), "archive")
	c.must(errors.Join(os.Rename(v.archiveDir(), old), os.Mkdir(v.archiveDir(), 0o700)))
	contents, err := os.ReadFile(archive.PathOf(old, 1))
	c.must(err)
	for _, block := range archive.Unpack(contents, 1) {
		a, err := archive.Open(v.archiveDir(), block.Height-1, 0)
		c.must(err)
		c.must(errors.Join(a.Append(block), a.Close()))
	}
	c.loseSegment(v, 2)
	c.watchdog.Reset(patience)
	c.wantFate(validator.Restored, validator.Recovery{Folders: []string{up[1].Dir, up[2].Dir, up[3].Dir, up[4].Dir}}, v)
	if from, err := archive.SoundFrom(v.archiveDir(), 70); from != 1 {
		t.Errorf("its history is whole only from block %d: %v", from, err)
	}
}
