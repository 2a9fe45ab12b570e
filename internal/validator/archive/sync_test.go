package archive_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
)

func TestAPowerCutTakesFewerCertificatesThanACutCanStandInFor(t *testing.T) {
	const appended, mostLost = 2000, 1024
	files := vfs.NewCrashableMem()
	a, err := archive.OpenOn(files, "", 0, 0)
	must(t, err)
	for height := range uint64(appended) {
		must(t, a.Append(&nodepb.Archived{Height: height + 1}))
	}
	after, err := archive.OpenOn(files.CrashClone(vfs.CrashCloneCfg{}), "", 0, 0)
	if must(t, err); after.Highest() < appended-mostLost {
		t.Error("it has only the blocks up to", after.Highest())
	}
}
