package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestEveryNewNameIsSyncedWithItsFolder(t *testing.T) {
	var synced []string
	syncFile = func(file *os.File) error {
		synced = append(synced, file.Name())
		return file.Sync()
	}
	t.Cleanup(func() { syncFile = (*os.File).Sync })

	root := t.TempDir()
	dir := filepath.Join(root, "network", "members")
	key := filepath.Join(dir, "alice.key")
	err := errors.Join(MkdirAll(dir), WriteNew(key, []byte("key"), 0o600), Replace(filepath.Join(root, "public"), nil, 0o644))
	if want := []string{root, filepath.Dir(dir), key, dir, root}; err != nil || !slices.Equal(synced, want) {
		t.Errorf("synced %v with %v, want %v", synced, err, want)
	}
	if err := WriteNew(key, nil, 0o600); !errors.Is(err, fs.ErrExist) {
		t.Errorf("writing over a key gave %v", err)
	}
}
