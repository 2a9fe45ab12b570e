package archive_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

func TestAnExportEndsExactlyAtItsHeight(t *testing.T) {
	a := grow(t, t.TempDir(), 0, 30)
	for height := uint64(1); height <= 30; height++ {
		dir := t.TempDir()
		must(t, a.Export(1, height, func(name string, _ int64, contents io.Reader) error {
			data, err := io.ReadAll(contents)
			must(t, err)
			return os.WriteFile(filepath.Join(dir, name), data, 0o600)
		}))
		if next, err := read(t, grow(t, dir, 1, 1), 1); next != height+1 || err != nil {
			t.Fatalf("the export of %d ends before %d: %v", height, next, err)
		}
	}
}

func discard(string, int64, io.Reader) error { return nil }

func TestAnExportFailsAtDamageInAnySegment(t *testing.T) {
	for segment := range 3 {
		dir := t.TempDir()
		a := grow(t, dir, 0, 30)
		rot(t, dir, segment)
		if err := a.Export(1, 30, discard); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("with segment %d damaged: %v", segment, err)
		}
		if holding := a.Holding(); holding.Whole {
			t.Errorf("with segment %d damaged, it holds %+v", segment, holding)
		}
	}
}

// rot flips a bit in the first block of a segment.
func rot(t *testing.T, dir string, segment int) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(dir, "0*"))
	data, err := os.ReadFile(paths[segment])
	must(t, err)
	data[200] ^= 1
	must(t, os.WriteFile(paths[segment], data, 0o600))
}

func TestAnExportThatTheLimitOvertakesFails(t *testing.T) {
	a := grow(t, t.TempDir(), 0, 50)
	err := a.Export(1, 50, func(string, int64, io.Reader) error {
		for _, height := a.Span(); height <= 100; height++ {
			must(t, a.Append(&nodepb.Archived{Height: height, Leaves: [][]byte{leaf(height)}}))
		}
		return nil
	})
	for _, err := range []error{err, a.Export(1, 50, discard)} {
		if err == nil || !strings.Contains(err.Error(), "archive_mib has dropped") {
			t.Errorf("got %v", err)
		}
	}
}

func TestTrimMakesRoomWithoutWriting(t *testing.T) {
	dir := t.TempDir()
	grow(t, dir, 0, 50)
	must(t, archive.Trim(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite {
			return errorfs.ErrInjected
		}
		return nil
	})), dir, limit/4))
	if kept := store.FolderBytes(vfs.Default, dir); kept < limit/4 || kept > limit*2/3 {
		t.Fatalf("it kept %d bytes", kept)
	}
}
