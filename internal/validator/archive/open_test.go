package archive_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// The heights are those of a keeper or a lost state, of checkpoints within the archive, and of a snapshot beyond it.
func TestAStartThatCannotReadTheArchiveChangesNothingInIt(t *testing.T) {
	for _, failing := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileRead} {
		files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == failing {
				return errorfs.ErrInjected
			}
			return nil
		}))
		for _, height := range []uint64{0, 5, 30, 100} {
			dir := t.TempDir()
			grow(t, dir, 0, 30)
			if _, err := archive.OpenOn(files, dir, height, 0); !errors.Is(err, errorfs.ErrInjected) {
				t.Errorf("opened at %d: %v", height, err)
			}
			if next, err := read(t, grow(t, dir, 30, 30), 1); next != 31 || err != nil {
				t.Errorf("after a start at %d, it ends before %d: %v", height, next, err)
			}
		}
	}
}

func TestADamagedOpenSegmentIsClosedSoThatItCanBeCopiedAgain(t *testing.T) {
	dir := t.TempDir()
	a := grow(t, dir, 0, 3)
	rot(t, dir, 0)
	if _, err := read(t, a, 1); err == nil {
		t.Fatal("it read a damaged block")
	}
	for height := uint64(4); height <= 6; height++ {
		must(t, a.Append(&nodepb.Archived{Height: height, Leaves: [][]byte{leaf(height)}}))
	}
	if next, err := read(t, a, 5); next != 7 || err != nil || a.Holding() != (archive.Holding{From: 5}) {
		t.Errorf("it holds %+v, and reads up to %d: %v", a.Holding(), next, err)
	}
}
