package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"harbourline.example/calltree/internal/durable"
)

// whileLocked runs a change to a file that others may be signing too. The lock is on its folder, since the file is replaced.
func whileLocked(ctx context.Context, path string, change func() error) error {
	const retryGap = 10 * time.Millisecond
	lock := flock.New(filepath.Dir(durable.Target(path)), flock.SetFlag(os.O_RDONLY))
	if _, err := lock.TryLockContext(ctx, retryGap); err != nil {
		return fmt.Errorf("locking the folder of %s: %w", path, err)
	}
	defer lock.Close()
	return change()
}
