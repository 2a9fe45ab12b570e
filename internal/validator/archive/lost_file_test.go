package archive_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/validator/archive"
)

// inThirds returns a closed archive of three files.
func inThirds(t *testing.T) (dir string) {
	dir = t.TempDir()
	for after := uint64(0); after < blocks; after += blocks / 3 {
		filled(t, dir, after, after+blocks/3, 0, nil)
	}
	return dir
}

func TestAFileLostFromTheMiddleIsNoticedWithoutAReader(t *testing.T) {
	for _, running := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n, dir := newNetwork(t), inThirds(t)
			n.add(holding(t, 200), 1, 2, 3, 4, 5, 6, 7, 8, 9)
			a := filled(t, dir, blocks, blocks, 0, nil)
			if must(t, os.Remove(archive.PathOf(dir, 101))); !running {
				a = filled(t, dir, blocks, blocks, 0, nil)
			}
			b := n.add(a, 0)
			stop := runInBackground(t, b)
			time.Sleep(time.Minute)
			if stop(); b.Holding().From != 201 || b.Warning() == "" {
				t.Errorf("it holds %+v, and warns %q", b.Holding(), b.Warning())
			}
		})
	}
}

func runInBackground(t *testing.T, b *archive.Backfill) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- b.Run(ctx) }()
	return func() { cancel(); must(t, <-ended) }
}

func TestACopyOfTheDiskIsWholeWithoutForgottenHistory(t *testing.T) {
	if got := pruned(t, 100).OnDisk(); got != (archive.Holding{From: 101, Whole: true}) {
		t.Errorf("it holds %+v", got)
	}
}

func TestWhatAnEarlierReleaseHasPrunedIsNotMissing(t *testing.T) {
	for lostBefore, want := range map[bool]uint64{false: 201, true: 1} {
		dir := t.TempDir()
		filled(t, dir, 0, 100, 0, nil)
		filled(t, dir, 100, 200, 0, nil)
		if lostBefore {
			must(t, os.Remove(archive.PathOf(dir, 1)))
			filled(t, dir, 200, 200, 0, nil)
		}
		// That release adds and deletes segments, and knows nothing of the other files.
		theirs := t.TempDir()
		filled(t, theirs, 200, 250, 0, nil)
		for _, s := range filled(t, theirs, 250, blocks, 0, nil).Segments() {
			must(t, os.Rename(s.Path, filepath.Join(dir, filepath.Base(s.Path))))
		}
		must(t, os.RemoveAll(archive.PathOf(dir, 1)))
		must(t, os.Remove(archive.PathOf(dir, 101)))
		for range 2 {
			if got := filled(t, dir, blocks, blocks, 0, nil).Floor(); got != want {
				t.Errorf("its floor is %d, and not %d", got, want)
			}
		}
	}
}
