package archive_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

// flaws are the ways in which an archive of blocks 1 to 60 can lack block 8, and have those from 30 on.
var flaws = map[string]func(t *testing.T, dir string){
	"a gap": func(t *testing.T, dir string) {
		visit(t, dir, 0, 7, nil)
		visit(t, dir, 29, 60, nil)
	},
	"two torn segments": func(t *testing.T, dir string) {
		visit(t, dir, 0, 13, nil)
		visit(t, dir, 13, 29, nil)
		visit(t, dir, 29, 60, nil)
		paths, _ := filepath.Glob(filepath.Join(dir, "0*"))
		must(t, os.Truncate(paths[0], 8*leafBytes))
		must(t, os.Truncate(paths[1], 8*leafBytes))
	},
}

// visit opens an archive with no limit after one height, appends up to another, and closes it.
func visit(t *testing.T, dir string, after, last uint64, look func(*archive.Archive)) {
	t.Helper()
	a, err := archive.Open(dir, after, 0)
	must(t, err)
	for height := after + 1; height <= last; height++ {
		must(t, a.Append(&nodepb.Archived{Height: height, Leaves: [][]byte{leaf(height)}}))
	}
	if look != nil {
		look(a)
	}
	must(t, a.Close())
}

func TestAStateThatIsFarBehindCostsTheArchiveNoBlock(t *testing.T) {
	for name, flaw := range flaws {
		for _, replayed := range []uint64{5, 10, 20} {
			t.Run(fmt.Sprintf("%s, replayed to %d", name, replayed), func(t *testing.T) {
				dir := t.TempDir()
				flaw(t, dir)
				visit(t, dir, 5, replayed, func(a *archive.Archive) {
					if a.Highest() != 60 {
						t.Errorf("it knows of block %d", a.Highest())
					}
				})
				visit(t, dir, 60, 60, func(a *archive.Archive) { // It has been given a snapshot.
					if held := a.Holding(); held != (archive.Holding{From: 30}) {
						t.Errorf("it claims %+v", held)
					}
					if next, err := read(t, a, 30); next != 61 || err != nil {
						t.Errorf("stopped at %d: %v", next, err)
					}
				})
			})
		}
	}
}

func TestAReplayJoinsUpWithTheBlocksAboveAFlaw(t *testing.T) {
	for name, flaw := range flaws {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			flaw(t, dir)
			visit(t, dir, 5, 29, func(a *archive.Archive) {
				if next, err := read(t, a, 1); next != 61 || err != nil {
					t.Errorf("stopped at %d: %v", next, err)
				}
			})
			visit(t, dir, 29, 70, func(a *archive.Archive) {
				if next, err := read(t, a, 1); next != 71 || err != nil || a.Holding() != (archive.Holding{From: 1, Whole: true}) {
					t.Errorf("it holds %+v, and stopped at %d: %v", a.Holding(), next, err)
				}
			})
		})
	}
}
