package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestReadOnlyKeysAreErased(t *testing.T) {
	dir := t.TempDir()
	key, link := filepath.Join(dir, "key"), filepath.Join(t.TempDir(), "link")
	if err := errors.Join(os.WriteFile(key, []byte("secret"), 0o400), os.Link(key, link), os.Chmod(dir, 0o500)); err != nil {
		t.Fatal(err)
	}
	defer os.Chmod(dir, 0o700) //nolint:errcheck // The clean-up reports that.
	if err := Vault(nil).erase(key); err != nil || !erased(key) || !erased(link) {
		t.Errorf("the key is still there: %v", err)
	}
	// Root writes to a file whatever its mode, so see that another user could have.
	if info, err := os.Stat(link); err != nil || info.Mode().Perm() != fs.FileMode(0o600) {
		t.Errorf("the key was not made writable: %v", err)
	}
}

func TestHiddenTwinsAreNoFilesOfTheNetwork(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{LedgersFolder + "/._freight.pb", MembersFolder + "/._alice.key", MembersFolder + "/alice.key"} {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte{0, 5}, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	network, err := surround(nil, dir)
	if err != nil || len(network.Signers()) != 1 {
		t.Errorf("got %v, %v", network, err)
	}
}
