//go:build unix

package identity_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/identity"
)

func TestAKeyMayBeOpenOnlyToAGroupThatWasGivenItsFolder(t *testing.T) {
	const users, given = 100, 0o770 | os.ModeSetgid
	folder, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	path, group := filepath.Join(folder, "key"), os.Getgid()
	if group == 0 {
		group = users
	}
	err := errors.Join(identity.WriteKey(path, identity.GenerateKey()), os.Symlink(path, link))
	if err := errors.Join(err, os.Chown(folder, -1, group), os.Chown(path, -1, group)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		folder, file os.FileMode
		taken        bool
	}{
		{0o755, 0o600, true}, {0o755, 0o640, false}, {0o775, 0o620, false},
		{given, 0o440, true}, {given, 0o660, true}, {given, 0o604, false}, {given, 0o662, false},
	} {
		if err := errors.Join(os.Chmod(folder, c.folder), os.Chmod(path, c.file)); err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{path, link} {
			if _, err := identity.ReadKey(name); (err == nil) != c.taken {
				t.Errorf("%s of mode %v, in a folder of mode %v, gave %v", name, c.file, c.folder, err)
			}
		}
	}
}
