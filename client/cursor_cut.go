package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	// parted is the first height at which the cursor's history differs. It is the cut's, that of a fork which the cut names,
	// or that of a cut which it has superseded.
	parted uint64
}

// Resume is where the lost blocks began, or the start of the block that a statement had reached, if that is earlier. A reader
// that undoes what it took from there on, and resumes there, misses nothing.
func (e *LostCursorError) Resume() Cursor {
	return Cursor{Height: cmp.Or(e.parted, e.Cut.Height), Cuts: e.Cut.Cut.Number}
}

func (e *LostCursorError) Error() string {
	text := fmt.Sprintf("cursor %v is beyond the cut: %s was recovered from its block %d of %s. "+
		"Undo what you took from blocks after %d, and resume from %v",
		e.Cursor, e.Cut.Ledger, e.Cut.Height-1, timeOf(e.Cut).Format(time.RFC3339), e.Resume().Height-1, e.Resume())
	if e.Cursor.Mark == "" {
		text += fmt.Sprintf(". For a height or a cursor from after the cut, add @%d", e.Cut.Cut.Number)
	}
	return text
}

// resumingBy keeps an error about a lost place from sending a reader beyond the cursor that it has reached.
func resumingBy(reached Cursor, err error) error {
	lost, ok := errors.AsType[*LostCursorError](err)
	if !ok || reached.Height == 0 {
		return err
	}
	height := min(lost.Resume().Height, reached.inNextBlock().Height)
	return rejected(CodeForeignCursor, lost.Cut.Ledger, &LostCursorError{lost.Cursor, lost.Cut, height})
}

// lostCursor returns nil unless a place lies above where an accepted cut has ended the cursor's history.
func (c *Client) lostCursor(ledger string, cursor Cursor) *LostCursorError {
	var end *wire.Header
	cuts := c.Trust().Cuts(ledger)
	for _, cut := range cuts {
		// A cut that goes back to before an earlier one takes its place.
		if cut.Cut.Number > cursor.Cuts && (end == nil || cut.Cut.KeptEpoch <= end.Epoch) {
			end = cut
		}
	}
	if end == nil {
		return nil
	}
	parted := min(end.Height, c.Trust().RivalsFrom(ledger, cursor.Cuts))
	for _, cut := range cuts {
		if cut.Cut.Number <= cursor.Cuts && end.Cut.KeptEpoch <= cut.Epoch {
			parted = min(parted, cut.Height)
		}
		if cut.Cut.Number > cursor.Cuts && cut.PartedAt() < cut.Height {
			parted = min(parted, cut.PartedAt())
		}
	}
	switch {
	case cursor.Height < parted:
		return nil
	case cursor.Mark != "":
		return &LostCursorError{cursor, end, parted}
	case parted == end.Height && staysWhole(end, cuts): // It has used no height twice, but a later one may have.
		cursor.Cuts = end.Cut.Number
		return c.lostCursor(ledger, cursor)
	case cursor.Height == parted && cursor.Index == 0:
		return nil
	}
	return &LostCursorError{cursor, end, parted}
}

// staysWhole reports whether a cut's word that it has lost nothing still counts. If that turns out to be wrong, its ledger stays
// closed until the next handover, which is a cut that admits the loss.
func staysWhole(cut *wire.Header, cuts []*wire.Header) bool {
	admits := func(next *wire.Header) bool { return next.Epoch == cut.Epoch+1 && !next.Cut.Whole }
	return cut.Cut.Whole && !slices.ContainsFunc(cuts, admits)
}

// checkUnmarked refuses a cursor with no mark, if its height may have been used twice.
func (c *Client) checkUnmarked(ledger string, cursor Cursor) error {
	if cursor.Cuts > c.Trust().LatestCut(ledger) {
		return rejected(CodeForeignCursor, ledger, fmt.Errorf("cursor %v is from after a cut that %s has not had", cursor, ledger))
	}
	if cursor.Mark != "" {
		return nil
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
	if cuts := c.Trust().Cuts(ledger); cursor.Mark != "" && c.Trust().LatestCut(ledger) > cursor.Cuts {
		// The cut has kept a fork, and nothing shows where that began.
		return rejected(CodeForeignCursor, ledger, &LostCursorError{cursor, cuts[len(cuts)-1], 1})
	}
	return rejected(CodeForeignCursor, ledger, fmt.Errorf("cursor %v is not of this ledger's history: %s", cursor, why))
}
