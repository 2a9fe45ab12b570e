package shipment

import (
	"errors"
	"os"
	"path"
	"testing"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/archive"
)

// takeOverAndRekey makes the bench a newcomer that has its leaver's history, and then a new key. It returns the old key's file.
func (b *bench) takeOverAndRekey() (retired string) {
	t := b.T
	b.rekey(false)
	for range 3 {
		b.restart()
		b.settle()
	}
	// A newcomer has the two oldest segments only on its leaver's shelf.
	segments := b.Archive.Segments()
	b.check(errors.Join(os.Remove(segments[0].Path), os.Remove(segments[1].Path)))
	b.check(errors.Join(archive.NoteStored(b.archiveDir, 1), os.Remove(b.Shelf.NoteFile)))
	b.Cold, b.Shelf.Dir = true, path.Join(path.Dir(b.Shelf.Dir), "newcomer")
	run := func() {
		b.restart()
		for range 3 {
			b.grow(2)
			b.check(errors.Join(b.shipLog(t.Context()), b.survey(t.Context()), b.shipTheRest(t.Context())))
		}
	}
	if run(); b.label().HistoryFrom != 1 || b.Covers(1, 2) {
		t.Errorf("under its leaver's key, it has the history %v and the label %+v", b.history.spans, b.label())
	}

	old := must(os.ReadFile(b.keyFile))
	b.rekey(false)
	b.check(os.WriteFile(b.keyFile, append(must(os.ReadFile(b.keyFile)), old...), 0o600))
	run()
	retired = path.Join(t.TempDir(), "retired")
	b.check(os.WriteFile(retired, old, 0o600))
	return retired
}

func TestANewKeyAloneRestoresHistoryThatWasTakenOver(t *testing.T) {
	b := newLightBench(t)
	b.takeOverAndRekey()
	if height, err := b.restorable(); err != nil || height != b.height || b.label().renewBelow != 0 || b.unrenewed.err != nil {
		t.Errorf("of %d blocks it brings back %d, with the label %+v: %v", b.height, height, b.label(), err)
	}
}

func TestANewcomersKeyTakesNoHistoryFromItsLeaver(t *testing.T) {
	b := newLightBench(t)
	leaver := b.Shelf
	leaver.Storage = must(storage.Open(storage.Config{Location: b.root, KeyFile: b.takeOverAndRekey()}))
	history := must(leaver.List(t.Context())).History
	if len(history) == 0 || history[0].First != 1 {
		t.Fatal("the leaver has", history)
	}
	for _, span := range history {
		_, err := leaver.Segment(t.Context(), span)
		b.check(err)
	}
}
