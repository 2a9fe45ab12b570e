package client

import (
	"context"
	"encoding/hex"
	"slices"
)

// A cut may put other blocks under a reader at any moment. So a reader accepts a stretch only if three validators give the
// same mark for the block in which it ends, and its next request has that mark, which each validator checks as it reads. One of
// the three is honest, so every stretch is of the same history as the one before it, however long the reader has stood still.
//
// Validators of earlier releases give no marks. Three of those vouch for a stretch by its position alone.

// markAt returns the mark that a page gives for a place, and whether the page speaks for that place.
func (p page) markAt(place Cursor) (mark string, ok bool) {
	if p.next.Compare(place) < 0 || len(p.marks) == 0 {
		return "", p.next.Compare(place) >= 0
	}
	back := p.next.inLastBlock().Height - place.inLastBlock().Height
	if back >= uint64(len(p.marks)) {
		return "", false
	}
	return hex.EncodeToString(p.marks[len(p.marks)-1-int(back)]), true
}

// agreeAt returns the pages that reach a place with the same mark, if they are enough witnesses.
func agreeAt(pages []page, witnesses int, place Cursor) (agreed []page, mark string) {
	byMark := map[string][]page{}
	for _, p := range pages {
		if its, ok := p.markAt(place); ok {
			byMark[its] = append(byMark[its], p)
			if len(byMark[its]) >= witnesses && (mark == "" || its != "") {
				agreed, mark = byMark[its], its
			}
		}
	}
	return agreed, mark
}

// agree returns the furthest end of a page at which enough witnesses agree. It sorts the pages, longest first.
func agree(pages []page, witnesses int) (agreed []page, next Cursor, mark string) {
	slices.SortFunc(pages, func(a, b page) int { return b.next.Compare(a.next) })
	for _, p := range pages {
		agreed, mark = agreeAt(pages, witnesses, p.next)
		if agreed != nil {
			return agreed, p.next, mark
		}
	}
	return nil, Cursor{}, ""
}

// pass moves the reader to the end of a stretch.
func (h *history) pass(entries []Entry, next Cursor, mark string) {
	if len(entries) > 0 {
		h.foothold = entries[len(entries)-1].Next()
	}
	next.Cuts = h.cuts
	h.moveTo(next)
	h.anywhere = false
	if mark != "" {
		h.place = next.inLastBlock()
		h.place.Mark = mark
	}
}

func (h *history) moveTo(cursor Cursor) { h.From, h.place, h.lastHeight = cursor, cursor, 0 }

// goBack is for when the reader's place is no longer in the ledger. It has yielded nothing since its foothold, so if that has
// survived, it goes on from there and nothing comes twice.
func (h *history) goBack(ctx context.Context, why string) error {
	h.showRead(ctx)
	if h.place == h.foothold {
		return h.foreign(ctx, why)
	}
	// A foothold with no mark might itself lie past what was lost. Only the cut can show that it does not.
	if h.foothold.Mark == "" && h.foothold != (Cursor{Height: 1}) {
		if err := h.foreign(ctx, why); h.client.lostCursor(h.ledger, h.place) == nil {
			return err
		}
	}
	h.moveTo(h.foothold)
	return nil
}
