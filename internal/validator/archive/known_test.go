package archive_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"harbourline.example/calltree/internal/testing/knownbug"
)

func TestAGapIsFilledBelowOneThatNobodyCanFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const resumes = blocks - 10
		n, theirs, ours := newNetwork(t), t.TempDir(), t.TempDir()
		filled(t, theirs, 0, 30, 0, nil)
		n.add(filled(t, theirs, resumes, blocks, 0, nil), 1, 2, 3, 4, 5, 6, 7)
		filled(t, ours, 0, 10, 0, nil)
		filled(t, ours, 20, 30, 0, nil)
		backfill := n.add(filled(t, ours, resumes+5, blocks, 0, nil), 0)
		wantHistory(t, backfill, resumes+1)
		var verdict error
		if next, err := read(t, backfill.Archive, 1); next <= 30 {
			verdict = fmt.Errorf("it lacks block %d, which the others have: %w", next, err)
		}
		knownbug.Expect(t, verdict, "it lacks block 11,")
	})
}
