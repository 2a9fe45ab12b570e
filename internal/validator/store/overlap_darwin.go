package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// overlapping changes nothing, since a read here cannot say that it would have to wait.
func overlapping(files vfs.FS, _ *atomic.Int32) vfs.FS { return files }
