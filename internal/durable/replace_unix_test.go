//go:build !windows

package durable

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestAReplacedFileStaysWithItsGroup(t *testing.T) {
	groups, _ := os.Getgroups()
	if os.Geteuid() == 0 {
		groups = []int{61000}
	}
	if groups = slices.DeleteFunc(groups, func(g int) bool { return g == os.Getegid() }); len(groups) == 0 {
		t.Skip("the user has only one group")
	}
	shared, plain := t.TempDir(), filepath.Join(t.TempDir(), "proposal")
	err := errors.Join(os.Chown(shared, -1, groups[0]), os.Chmod(shared, 0o770|os.ModeSetgid),
		os.WriteFile(plain, nil, 0o600), os.Chown(plain, -1, groups[0]), os.Chmod(plain, 0o660))
	if err != nil {
		t.Fatal(err)
	}
	for path, mode := range map[string]os.FileMode{filepath.Join(shared, "new"): 0o600, plain: 0o660} {
		if err := Replace(path, []byte("approved"), 0o600); err != nil {
			t.Fatal(err)
		}
		info, _ := os.Stat(path)
		if group := info.Sys().(*syscall.Stat_t).Gid; int(group) != groups[0] || info.Mode() != mode {
			t.Errorf("%s has the group %d and the mode %v, want %d and %v", path, group, info.Mode(), groups[0], mode)
		}
	}
}
