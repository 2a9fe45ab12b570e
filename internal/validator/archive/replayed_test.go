package archive_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
)

func TestALimitKeepsTheBlocksThatValidatorsMayReplay(t *testing.T) {
	const apart = 2 * limit / leafBytes // Two checkpoints have twice the limit between them.
	dir := t.TempDir()
	wantFrom := func(a *archive.Archive, needed uint64) {
		t.Helper()
		if first, _ := a.Span(); first > needed || first+apart/4 < needed {
			t.Fatalf("it begins at block %d, and those from %d on are needed", first, needed)
		}
	}
	for height := uint64(0); height < 6*apart; {
		must(t, archive.Trim(vfs.Default, dir, limit))
		a, err := archive.Open(dir, height, limit)
		must(t, err)
		must(t, a.Checkpointed(height))
		for range 2 {
			for range apart {
				height++
				must(t, a.Append(&nodepb.Archived{Height: height, Leaves: [][]byte{leaf(height)}}))
			}
			wantFrom(a, max(height, 3*apart)-3*apart+1)
			must(t, a.Seal()())
			must(t, a.Checkpointed(height))
			wantFrom(a, max(height, 2*apart)-2*apart+1)
		}
		must(t, a.Close())
	}
}

func TestASyncCoversWhatAnEarlierOneHasYetToSync(t *testing.T) {
	const blocks = limit / 2 / leafBytes
	files := vfs.NewCrashableMem()
	a, err := archive.OpenOn(files, "", 0, limit)
	must(t, err)
	for height := uint64(1); height <= blocks; height++ {
		must(t, a.Append(&nodepb.Archived{Height: height, Leaves: [][]byte{leaf(height)}}))
	}
	waiting := a.Seal()
	must(t, a.Seal()())
	left, err := archive.OpenOn(files.CrashClone(vfs.CrashCloneCfg{}), "", 0, limit)
	must(t, err)
	if end, err := read(t, left, 1); err != nil || end != blocks+1 {
		t.Errorf("a power cut has left the blocks below %d of %d: %v", end, blocks, err)
	}
	must(t, waiting())
}
