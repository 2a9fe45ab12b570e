package client

import (
	"context"
	"errors"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// A ledger that has been put back makes other blocks at the same heights, and a cut may keep those. It says where that
// fork began only if its drafter knew of it. But the fork was made after all the blocks that were lost, so a kept block that
// is later than a reader's lost one is of the fork.

// resumingBeforeFork moves the place to resume of a reader whose last block had a time.
func (s *sources) resumingBeforeFork(ctx context.Context, read time.Time, err error) error {
	lost, ok := errors.AsType[*LostCursorError](err)
	if !ok || read.IsZero() || !timeOf(lost.Cut).After(read) {
		return err
	}
	if lost.Cut.Setbacks > 0 { // The ledger may have passed that time twice.
		return rejected(CodeForeignCursor, s.ledger, &LostCursorError{lost.Cursor, lost.Cut, 1})
	}
	headers, failed := s.firstAt(ctx, lost.Cut.Height, read.UnixMilli()+1)
	if failed == nil && len(headers) == 2 {
		if headers[0].Height >= lost.Cursor.Height { // The ledger's block at that height is no later, so time shows nothing.
			return err
		}
		headers, failed = s.firstAt(ctx, lost.Cut.Height, headers[0].TimeMs-limits.StaleClockMs)
	}
	parted := uint64(1)
	if failure, ok := errors.AsType[*Error](failed); failed == nil {
		parted = headers[len(headers)-1].Height
	} else if !ok || failure.Code != CodePruned {
		return failed
	}
	if other := s.client.lostCursor(s.ledger, lost.Cursor); other != nil {
		parted = min(parted, other.Resume().Height)
	}
	return rejected(CodeForeignCursor, s.ledger, &LostCursorError{lost.Cursor, lost.Cut, parted})
}

// firstAt returns the first header that has reached a time, after any before it. The block at a height has reached it.
func (s *sources) firstAt(ctx context.Context, height uint64, timeMs int64) ([]*wire.Header, error) {
	return s.headers(ctx, height, &timeMs, func(h []*wire.Header) bool {
		return len(h) == 1 && h[0].Height == 1 && h[0].TimeMs >= timeMs ||
			len(h) == 2 && h[0].Height+1 == h[1].Height && h[1].Height <= height && h[0].TimeMs < timeMs && h[1].TimeMs >= timeMs
	})
}
