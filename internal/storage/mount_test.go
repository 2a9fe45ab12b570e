package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderIsNotMarkedWhereADiskShouldBeMounted(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	folder, link := root+"/var/mnt/backup", root+"/mnt/backup"
	if err := errors.Join(err, os.MkdirAll(folder, 0o700), os.Symlink("var/mnt", root+"/mnt")); err != nil {
		t.Fatal(err)
	}
	wasDeclared, wasPresent := declaredMounts, presentMounts
	t.Cleanup(func() { declaredMounts, presentMounts = wasDeclared, wasPresent })
	declaredMounts, presentMounts = root+"/fstab", root+"/mounts"
	disk := func(point string) string { return "nas:/backups\t" + point + " nfs nofail 0 0\n" }
	outer := disk(root + "/var")
	for _, c := range []struct {
		declared, present string
		refused           bool
	}{
		{disk(folder), "", true}, {disk(link + "/"), "", true}, {outer, "", true}, {outer + disk(folder), outer, true},
		{disk(link), disk(folder), false}, {outer + disk(folder), disk(folder), false},
		{disk(folder[:len(folder)-1]) + "#" + outer, "", false},
	} {
		backup, err := Open(Config{Location: link})
		if err := errors.Join(err, os.RemoveAll(filepath.Join(folder, markName)),
			os.WriteFile(declaredMounts, []byte(disk("/")+c.declared), 0o600),
			os.WriteFile(presentMounts, []byte(disk("/")+c.present), 0o600)); err != nil {
			t.Fatal(err)
		}
		err = backup.Mark(t.Context())
		if marked, _ := backup.IsMarked(t.Context()); marked == c.refused || errors.Is(err, ErrUnmounted) != c.refused {
			t.Errorf("with %q listed and %q mounted, marked is %v: %v", c.declared, c.present, marked, err)
		}
	}
}
