package archive_test

import (
	"fmt"
	"testing"
	"testing/synctest"
)

// copiedBelowALoss counts heights from a base. Peers lack the blocks from 31 to nearly the last. The copier has those up to 10,
// the last few, and those from 21 up to some height. It fails unless that gets all up to 30.
func copiedBelowALoss(t *testing.T, base, upTo uint64) error {
	const resumes = blocks - 10
	n, theirs, ours := newNetwork(t), t.TempDir(), t.TempDir()
	filled(t, theirs, 0, base+30, 0, nil)
	n.add(filled(t, theirs, resumes, blocks, 0, nil), 1, 2, 3, 4, 5, 6, 7)
	if filled(t, ours, 0, base+10, 0, nil); upTo > 20 {
		filled(t, ours, base+20, base+upTo, 0, nil)
	}
	backfill := n.add(filled(t, ours, resumes+5, blocks, 0, nil), 0)
	wantHistory(t, backfill, resumes+1)
	if next, err := read(t, backfill.Archive, 1); next <= base+30 {
		return fmt.Errorf("it lacks block %d, which the others have: %w", next-base, err)
	}
	return nil
}

func TestAGapIsFilledBelowOneThatNobodyCanFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { must(t, copiedBelowALoss(t, handover, 30)) })
}
