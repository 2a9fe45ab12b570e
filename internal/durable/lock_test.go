package durable

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/gofrs/flock"
)

func TestChangesTakeTurnsWhileASchedulerLocksTheFolder(t *testing.T) {
	dir := t.TempDir()
	scheduler := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if err := scheduler.Lock(); err != nil {
		t.Fatal(err)
	}
	defer scheduler.Close()
	const writers = 40
	path := filepath.Join(dir, "file")
	var changes sync.WaitGroup
	for range writers {
		changes.Go(func() {
			err := WhileLocked(t.Context(), path, func() error {
				old, _ := os.ReadFile(path)
				return os.WriteFile(path, append(old, 'x'), 0o600)
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	changes.Wait()
	text, _ := os.ReadFile(path)
	if left, _ := os.ReadDir(dir); len(text) != writers || len(left) != 1 {
		t.Errorf("%d changes are kept, and the folder has %v", len(text), left)
	}
}
