package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestASharedFileOutlivesAPowerCut(t *testing.T) {
	files := vfs.NewCrashableMem()
	file, err := files.Create("/unpacked", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	size, err := file.Write([]byte("a table"))
	if err := errors.Join(err, file.Close(), share(files, "/shared", "/unpacked"), syncFolder(files, "/")); err != nil {
		t.Fatal(err)
	}
	if info, err := files.CrashClone(vfs.CrashCloneCfg{}).Stat("/shared"); err != nil || info.Size() != int64(size) {
		t.Errorf("after the power cut it is %+v: %v", info, err)
	}
}
