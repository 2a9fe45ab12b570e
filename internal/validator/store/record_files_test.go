package store_test

import (
	"bytes"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/internal/validator/store"
)

// crampedDisk refuses every write while it has more than so many files of records.
type crampedDisk struct {
	files vfs.FS
	room  atomic.Int64
}

func (d *crampedDisk) records() []string {
	names, _ := d.files.List("state")
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "record-") })
}

func (d *crampedDisk) open(t *testing.T) *store.Store {
	t.Helper()
	refuse := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && int64(len(d.records())) > d.room.Load() {
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	})
	s, err := store.Open(store.Options{
		Dir: "state", FS: errorfs.Wrap(d.files, refuse), CacheBytes: 8 << 20,
		Log: slog.New(slog.DiscardHandler), Failed: func(error) {},
	})
	must(t, err)
	return s
}

func largeRecord(n byte) []byte { return bytes.Repeat([]byte{n}, 1<<18) }

func TestAStoreWhoseOldRecordsHaveFilledTheDiskOpensAndGoesOn(t *testing.T) {
	d := &crampedDisk{files: vfs.NewMem()}
	d.room.Store(4)
	s := d.open(t)
	var offered []*store.Snapshot
	for n := range byte(4) {
		must(t, s.Commit(s.Freeze(), largeRecord(n)))
		offered = append(offered, s.Snapshot())
	}
	for _, each := range offered {
		each.Close()
	}
	must(t, s.Close())

	d.room.Store(2)
	s = d.open(t)
	defer s.Close()
	if got, err := s.Record(); err != nil || !bytes.Equal(got, largeRecord(3)) {
		t.Fatalf("the store has the record %.9q, %v", got, err)
	}
	must(t, s.Commit(s.Freeze(), largeRecord(4)))
}

func TestOnlyTheOfferedRecordStaysBesideTheOneThatIsWritten(t *testing.T) {
	d := &crampedDisk{files: vfs.NewMem()}
	d.room.Store(2)
	s := d.open(t)
	defer s.Close()
	offered := s.Snapshot()
	for n := range byte(5) {
		must(t, s.Commit(s.Freeze(), largeRecord(n)))
		next := s.Snapshot()
		offered.Close()
		offered = next
	}
	offered.Close()

	d.room.Store(1)
	if err := s.Commit(s.Freeze(), largeRecord(5)); err == nil || len(d.records()) != 1 {
		t.Errorf("a commit on a full disk returned %v, and left %v", err, d.records())
	}
}
