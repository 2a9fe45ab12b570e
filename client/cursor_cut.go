package client

import (
	"context"
	"fmt"
	"time"

	"harbourline.example/calltree/wire"
)

// Heights are used again after a cut. A cursor's mark shows whether its block is still there, and its Cuts say at which cut it
// was lost. One with no mark has only its Cuts to go by.

// LostCursorError is the cause of CodeForeignCursor when a cut has lost the cursor's place.
type LostCursorError struct {
	Cursor Cursor
	// Cut is the header of that cut. The last block that it kept is one below it.
	Cut *wire.Header
}

// Resume is where the lost blocks began. A reader that undoes what it took from there on, and resumes there, misses nothing.
func (e *LostCursorError) Resume() Cursor {
	return Cursor{Height: e.Cut.Height, Cuts: e.Cut.Cut.Number}
}

func (e *LostCursorError) Error() string {
	text := fmt.Sprintf("cursor %v is beyond the cut: %s was recovered from its block %d of %s. "+
		"Undo what you took from later blocks, and resume from %v",
		e.Cursor, e.Cut.Ledger, e.Cut.Height-1, timeOf(e.Cut).Format(time.RFC3339), e.Resume())
	if e.Cursor.Mark == "" {
		text += fmt.Sprintf(". For a height or a cursor from after the cut, add @%d", e.Cut.Cut.Number)
	}
	return text
}

// lostCursor returns nil unless a place lies above where an accepted cut has ended the cursor's history.
func (c *Client) lostCursor(ledger string, cursor Cursor) *LostCursorError {
	if c.mayBeOfRival(ledger, cursor) {
		return nil
	}
	var end *wire.Header
	for _, cut := range c.Trust().Cuts(ledger) {
		// A cut that goes back to before an earlier one takes its place.
		if cut.Cut.Number > cursor.Cuts && (end == nil || cut.Cut.KeptEpoch <= end.Epoch) {
			end = cut
		}
	}
	switch {
	case end == nil || cursor.Height < end.Height:
		return nil
	case cursor.Mark != "":
		return &LostCursorError{cursor, end}
	case end.Cut.Whole: // It has used no height twice, but a later one may have.
		cursor.Cuts = end.Cut.Number
		return c.lostCursor(ledger, cursor)
	case cursor.Height == end.Height && cursor.Index == 0:
		return nil
	}
	return &LostCursorError{cursor, end}
}

// mayBeOfRival reports whether a cursor's number may be that of a cut which has been superseded. Nothing says where that history
// left the ledger's, so there is no place to resume from.
func (c *Client) mayBeOfRival(ledger string, cursor Cursor) bool {
	var before, since int // how many had been superseded by the cursor's cut, and by the last
	for n, cut := range c.Trust().Cuts(ledger) {
		since = len(cut.Cut.Earlier) - n
		if cut.Cut.Number <= cursor.Cuts {
			before = since
		}
	}
	return cursor.Cuts > 0 && since > before
}

// checkUnmarked refuses a cursor with no mark, if its height may have been used twice.
func (c *Client) checkUnmarked(ledger string, cursor Cursor) error {
	if cursor.Cuts > c.Trust().LatestCut(ledger) {
		return rejected(CodeForeignCursor, ledger, fmt.Errorf("cursor %v is from after a cut that %s has not had", cursor, ledger))
	}
	if cursor.Mark != "" {
		return nil
	}
	if c.mayBeOfRival(ledger, cursor) {
		return rejected(CodeForeignCursor, ledger, fmt.Errorf("cursor %v may be from after a cut that has been superseded", cursor))
	}
	if lost := c.lostCursor(ledger, cursor); lost != nil {
		return rejected(CodeForeignCursor, ledger, lost)
	}
	return nil
}

// foreign says why a ledger does not have a cursor's place. That may be a cut which the client has yet to see.
func (c *Client) foreign(ctx context.Context, ledger string, cursor Cursor, why string) error {
	c.discover(ctx, ledger)
	if err := c.unaccepted(ledger); err != nil {
		return err
	}
	if lost := c.lostCursor(ledger, cursor); lost != nil {
		return rejected(CodeForeignCursor, ledger, lost)
	}
	return rejected(CodeForeignCursor, ledger, fmt.Errorf("cursor %v is not of this ledger's history: %s", cursor, why))
}
