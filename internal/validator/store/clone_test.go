package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestASharedFileOutlivesAPowerCut(t *testing.T) {
	files := vfs.NewCrashableMem()
	file, err := files.Create("/unpacked", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	size, err := file.Write([]byte("a table"))
	if err := errors.Join(err, file.Close(), share(files, "/shared", "/unpacked"), syncFolder(files, "/")); err != nil {
		t.Fatal(err)
	}
	if info, err := files.CrashClone(vfs.CrashCloneCfg{}).Stat("/shared"); err != nil || info.Size() != int64(size) {
		t.Errorf("after the power cut it is %+v: %v", info, err)
	}
}

func TestTheSyncsOfACloneDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 6
		from, to := t.TempDir(), t.TempDir()
		for n := range count {
			if err := os.WriteFile(filepath.Join(from, fmt.Sprint(n, []string{".log", ".sst"}[n%2])), nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		var begun atomic.Int64
		release, ended := make(chan struct{}), make(chan error)
		files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileSync {
				return nil
			}
			first := begun.Add(1) == 1
			if <-release; first {
				return errorfs.ErrInjected
			}
			return nil
		}))
		go func() { ended <- clone(files, to, from) }()
		if synctest.Wait(); begun.Load() != count {
			t.Errorf("%d of %d files are being synced", begun.Load(), count)
		}
		close(release)
		if err := <-ended; !errors.Is(err, errorfs.ErrInjected) {
			t.Errorf("one sync has failed, and the clone has ended with %v", err)
		}
	})
}
