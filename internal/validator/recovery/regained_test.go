package recovery

import (
	"errors"
	"os"
	"testing"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/shipment"
)

// The rebuilt archive has one file, as when it is all taken from another folder, and the validator's own has one for each block.
func TestAFileThatIsLostFromTheMiddleOfARebuiltSegmentIsMissed(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	rebuilt, err := archive.Open(t.TempDir(), 0, 0)
	must(err)
	defer rebuilt.Close()
	for i, certificate := range newTwins().history("1", "2", "3", "4", "5").Certificates {
		block := &nodepb.Archived{Height: uint64(i + 1), Certificate: certificate}
		single, err := archive.Open(dir, uint64(i), 0)
		must(err)
		must(errors.Join(rebuilt.Append(block), single.Append(block), single.Close()))
	}
	addsHistory := func() bool {
		own := &Source{ownKey: []byte("own"), checkpoints: []checkpoint{{Point: shipment.Point{Height: 5}}}}
		must(own.addArchive(dir))
		return (&Rebuilt{Archived: rebuilt}).AddsHistory(own, false)
	}
	if addsHistory() {
		t.Error("a whole history is found to lack blocks")
	}
	if must(os.Remove(archive.PathOf(dir, 3))); !addsHistory() {
		t.Error("a history without block 3 is found to be whole")
	}
}
