package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// othersFiles refuses links as Linux does for files that the user may only read.
type othersFiles struct{ vfs.FS }

func (othersFiles) Link(from, to string) error {
	return &os.LinkError{Op: "link", Old: from, New: to, Err: syscall.EPERM}
}

func TestATableThatMayNotBeLinkedIsCopied(t *testing.T) {
	const table, contents = "000001.sst", "rows"
	from, to := t.TempDir(), t.TempDir()
	err := errors.Join(os.WriteFile(filepath.Join(from, table), []byte(contents), 0o400), clone(othersFiles{vfs.Default}, to, from))
	if copied, unread := os.ReadFile(filepath.Join(to, table)); err != nil || string(copied) != contents {
		t.Errorf("the copy has %q: %v", copied, errors.Join(err, unread))
	}
}
