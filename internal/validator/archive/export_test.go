package archive_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/store"
)

func TestAnExportEndsExactlyAtItsHeight(t *testing.T) {
	a := grow(t, t.TempDir(), 0, 30)
	for height := uint64(1); height <= 30; height++ {
		dir := t.TempDir()
		must(t, a.Export(height, func(name string, _ int64, contents io.Reader) error {
			data, err := io.ReadAll(contents)
			must(t, err)
			return os.WriteFile(filepath.Join(dir, name), data, 0o600)
		}))
		if next, err := read(t, grow(t, dir, 1, 1), 1); next != height+1 || err != nil {
			t.Fatalf("the export of %d ends before %d: %v", height, next, err)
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
