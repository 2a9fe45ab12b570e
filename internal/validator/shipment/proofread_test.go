package shipment

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/archive"
)

func TestRottenBytesAreFoundAndReplaced(t *testing.T) {
	for _, pattern := range []string{"log/*", "state/*/0", "state/*/manifest", "history/*"} {
		for _, key := range []string{"none", "secret", "public"} {
			t.Run(fmt.Sprint(pattern, key), func(t *testing.T) {
				t.Parallel()
				b := newLightBench(t)
				if key != "none" {
					b.rekey(key == "public")
				}
				b.restart()
				b.settle()
				readAll := func() {
					for range 4 {
						b.proofread(t.Context(), b.proof.readAt)
					}
				}
				label := b.label()
				if readAll(); b.label() != label || len(b.proof.rotten) > 0 {
					t.Fatal("it has found fault with a sound backup")
				}
				files := b.files(pattern)
				contents := must(os.ReadFile(files[len(files)-1]))
				contents[len(contents)-1] ^= 1
				b.check(os.WriteFile(files[len(files)-1], contents, 0o600))
				readAll()
				b.settle()
				for _, span := range must(b.Shelf.List(t.Context())).History {
					if _, end := archive.Prefix(must(b.Shelf.Segment(t.Context(), span)), span.First, span.End); end != span.End {
						t.Errorf("%v is still damaged at block %d", span, end)
					}
				}
			})
		}
	}
}

func TestALossThatItsOperatorHasAcceptedIsNoLongerReported(t *testing.T) {
	for segment := range 2 {
		b := newLightBench(t)
		for range 3 {
			b.restart()
			b.settle()
		}
		lost := b.Archive.Segments()[segment]
		b.check(errors.Join(os.Remove(b.files("history/*")[segment]), os.Remove(lost.Path)))
		b.check(archive.Forget(b.archiveDir, t.TempDir(), lost.End))
		for range 2 {
			b.restart()
			b.ship()
			b.holed.since = b.holed.since.Add(-time.Hour)
			if l := b.label(); b.Status().Warning != "" || l.HistoryFrom != lost.End || l.Floors.Forgotten != lost.End {
				t.Errorf("without %+v, it says %+v, and has the label %+v", lost, b.Status(), l)
			}
		}
	}
}

func TestEveryFileOfALongHistoryIsReadInItsTurn(t *testing.T) {
	const rounds, files = 4, 3 * roundSegments
	b := newLightBench(t)
	b.settle()
	for n := range uint64(files) {
		span := Span{First: 1000 + n, End: 1001 + n}
		b.check(os.WriteFile(filepath.Join(b.root, b.Shelf.Dir, span.name(historyDir)), []byte("rot"), 0o600))
		b.history.spans = append(b.history.spans, span)
	}
	listed, found := slices.Clone(b.history.spans), map[Span]bool{}
	for range rounds {
		b.history.spans, b.proof.rotten = slices.Clone(listed), map[Span]bool{}
		for b.beginRound(); len(b.proof.segments) > 0; {
			b.proofread(t.Context(), b.proof.readAt)
		}
		maps.Copy(found, b.proof.rotten)
	}
	if len(found) != files {
		t.Errorf("%d rounds have found %d of %d rotten files", rounds, len(found), files)
	}
}
