package shipment

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
)

// mount puts an empty folder in the place of the storage, and returns where the one before has gone.
func (b *bench) mount() (hidden string) {
	hidden = filepath.Join(b.TempDir(), "hidden")
	b.check(errors.Join(os.Rename(b.root, hidden), os.Mkdir(b.root, 0o700)))
	return hidden
}

func (b *bench) wantNothingShipped() {
	b.Helper()
	b.grow(1)
	b.note(&b.failures[0], b.shipLog(b.Context()))
	if entries := must(os.ReadDir(b.root)); len(entries) > 0 || !strings.Contains(b.Status().Warning, "validator backup-init") {
		b.Fatalf("it has shipped %v, and says %+v", entries, b.Status())
	}
	b.note(&b.failures[0], nil)
}

// The operator means to mount a disk by hand, and nothing on the machine says so.
func TestAFirstStartShipsNothingToAMountPointThatNoTableLists(t *testing.T) {
	b := newBench(t)
	b.mount()
	answers := b.startFrom(0)
	if b.wantNothingShipped(); len(*answers) > 0 {
		t.Error("a bare mount point has answered", *answers)
	}
	b.check(b.Shelf.Init(t.Context()))
	b.settle()
}

func TestAFolderThatHasGoneWithItsDiskIsNotMadeAgain(t *testing.T) {
	b := newLightBench(t)
	b.settle()
	b.check(os.Rename(b.root, filepath.Join(t.TempDir(), "disk")))
	for range 2 {
		b.grow(1)
		for _, err := range []error{b.Finish(t.Context()), b.survey(t.Context()), b.moveToStorage(1, 2)} {
			if _, found := os.Stat(b.root); err == nil || !errors.Is(found, os.ErrNotExist) {
				t.Fatalf("it says %v, and looking for the folder gives %v", err, found)
			}
		}
		b.restart()
	}
}

func TestAMountPointThatWasMarkedByMistakeIsNotFilledLater(t *testing.T) {
	b := newBench(t)
	point := b.mount()
	b.wantNothingShipped()
	b.check(b.Shelf.Init(t.Context()))
	b.settle()
	b.check(errors.Join(os.Rename(b.root, point+".disk"), os.Rename(point, b.root)))
	b.restart()
	if err := b.survey(t.Context()); !errors.Is(err, errUnmounted) || len(b.files("")) > 0 {
		t.Errorf("it has shipped %v: %v", b.files("*/*"), err)
	}
}

func TestAShelfOfAnEarlierReleaseMarksItsFolder(t *testing.T) {
	for _, shipper := range []string{"v0", "newcomer"} {
		b := newLightBench(t)
		b.check(errors.Join(os.Rename(filepath.Join(b.mount(), "cash"), filepath.Join(b.root, "cash")), os.Remove(b.Shelf.NoteFile)))
		b.Shelf.Dir = path.Join(path.Dir(b.Shelf.Dir), shipper)
		b.restart()
		b.settle()
	}
}
