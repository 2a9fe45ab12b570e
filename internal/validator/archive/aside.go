package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// SetAsideLost moves the newest blocks of a closed archive to another folder, back to the last whose header is not lost. After a
// crash it can be called again, since the last block is a lost one until it has finished.
func SetAsideLost(dir, aside string, lost func(header []byte) bool) error {
	a, err := closed(vfs.Default, dir, 0)
	if err = errors.Join(err, durable.MkdirAll(aside)); err != nil {
		return err
	}
	for _, s := range slices.Backward(a.segments) {
		contents, err := os.ReadFile(a.path(s.first))
		if err != nil {
			return err
		}
		blocks := Unpack(contents, s.first)
		kept := slices.IndexFunc(blocks, func(block *nodepb.Archived) bool { return lost(block.GetCertificate().GetHeader()) })
		if kept > 0 {
			start, _ := Prefix(contents, s.first, s.first+uint64(kept))
			if err := durable.Replace(PathOf(aside, s.first), contents, 0o600); err != nil {
				return err
			}
			return a.write(s.first, start)
		} else if kept < 0 && len(blocks) > 0 {
			return nil
		}
		if err := a.moveAside(aside, s); err != nil {
			return err
		}
	}
	return nil
}

// Forget takes an operator's word that a closed archive is to do without the history below a height, just below which a block
// must be missing or pruned. Whatever older segments it has are moved to another folder.
func Forget(dir, aside string, below uint64) error {
	a, err := closed(vfs.Default, dir, 0)
	if err != nil {
		return err
	}
	if 1 < below && below < a.floor && below < a.Floor() { // Only its backup can have missed that.
		return errors.Join(a.moveFloor(&a.forgotten, forgottenName, max(a.forgotten, below)), a.syncDir())
	}
	older := slices.IndexFunc(a.segments, func(s segment) bool { return s.first == below })
	var before readable
	if older > 0 {
		if before, err = a.walk(a.segments[older-1].first); err != nil {
			return err
		}
	}
	stored := a.reach != 0 && len(a.segments) > 0 && a.reach <= below && below < a.segments[0].first
	if older < 0 && !stored || before.end >= below {
		return fmt.Errorf("no gap in its history ends at block %d: give the height that its warning names", below)
	}
	if older > 0 {
		if err := errors.Join(durable.MkdirAll(aside), a.moveAside(aside, a.segments[:older]...)); err != nil {
			return err
		}
	}
	reachPath := func(height uint64) string { return filepath.Join(dir, fmt.Sprintf(reachName, height)) }
	if stored {
		err = os.Rename(reachPath(a.reach), reachPath(below))
	} else {
		err = os.RemoveAll(reachPath(a.reach))
	}
	err = errors.Join(err, a.setFloor(below), a.moveFloor(&a.forgotten, forgottenName, below))
	return errors.Join(err, os.RemoveAll(filepath.Join(dir, inheritingName)), a.syncDir())
}

func (a *Archive) moveAside(aside string, segments ...segment) error {
	for _, s := range segments {
		if err := os.Rename(a.path(s.first), PathOf(aside, s.first)); err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDir(aside), a.syncDir())
}
