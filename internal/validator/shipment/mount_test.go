package shipment

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// onMachine gives the bench's machine a root file system, and more lines in its two tables.
func (b *bench) onMachine(declared, present string) {
	const root = "/dev/a / ext4 defaults 0 1\n"
	wasDeclared, wasPresent := declaredMounts, presentMounts
	b.Cleanup(func() { declaredMounts, presentMounts = wasDeclared, wasPresent })
	declaredMounts, presentMounts = filepath.Join(b.TempDir(), "fstab"), filepath.Join(b.TempDir(), "mounts")
	b.check(errors.Join(
		os.WriteFile(declaredMounts, []byte(root+declared), 0o600), os.WriteFile(presentMounts, []byte(root+present), 0o600)))
}

func TestAFirstStartShipsNothingWhereADiskShouldBeMounted(t *testing.T) {
	b := newLightBench(t)
	folder := must(filepath.EvalSymlinks(b.root))
	disk := func(point string) string { return "nas:/backups\t" + point + " nfs nofail 0 0\n" }
	for _, point := range []string{folder, folder + "/", filepath.Dir(folder)} {
		b.onMachine(disk(point), "")
		b.check(errors.Join(os.RemoveAll(b.Shelf.NoteFile), os.RemoveAll(filepath.Join(b.root, b.Shelf.Dir))))
		if err := b.survey(t.Context()); err == nil || len(b.files("*/*")) > 0 {
			t.Errorf("without the disk at %s, it has shipped %v: %v", point, b.files("*/*"), err)
		}
	}
	b.onMachine(disk(folder)+disk(folder[:len(folder)-1])+"#"+disk(filepath.Dir(folder)), disk(folder))
	b.restart()
	b.settle()
}

func TestOnlyTheNearestDiskAboveAFolderMustBeMounted(t *testing.T) {
	const outer, inner = "/dev/b /no-such auto nofail 0 2\n", "/dev/c /no-such/backup ext4 defaults 0 2\n"
	b := newBench(t)
	for present, refused := range map[string]bool{inner: false, outer + inner: false, outer: true, "": true} {
		b.onMachine(outer+inner, present)
		if err := refuseBareMountPoint("/no-such/backup/cash"); (err != nil) != refused {
			t.Errorf("with %q mounted, it says %v", present, err)
		}
	}
}
