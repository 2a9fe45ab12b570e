package client

import (
	"context"
	"time"
)

// A reader goes on by position alone, and a restore may meanwhile put other blocks under it. A restore stops every validator, so
// the reader either sees a round fail, or stands still for a while. After either it goes back to its newest marked cursor. No
// entry has been yielded since that, so nothing comes twice. If the mark is gone the reader is told, and otherwise it finds
// whatever the restored ledger has after it.
const (
	// lapseAfter is less time than a ledger takes to be stopped, restored and run past its old height.
	lapseAfter = 6 * time.Second
	// markEvery bounds what a reader with no entries searches again.
	markEvery = 10 * time.Second
	markWait  = 5 * time.Second
)

// foothold is where a reader can go back to.
type foothold struct {
	cursor   Cursor
	anywhere bool
	takenAt  time.Time
}

// resume is called before each request, and goes back to the foothold if there has been a lapse since the last.
func (h *history) resume() {
	now := h.client.now()
	if now.Sub(h.askedAt).Abs() > lapseAfter && h.From != h.foothold.cursor {
		h.unsubscribe()
		if h.From, h.anywhere = h.foothold.cursor, h.foothold.anywhere; h.Reached != nil {
			h.Reached(h.From)
		}
	}
	h.asked, h.askedAt = h.From, now
}

// keepFoothold follows a stretch.
func (h *history) keepFoothold(ctx context.Context, entries []Entry) {
	now := h.client.now()
	if h.foothold.anywhere && !h.anywhere { // From its first stretch on, a reader must pass over nothing that has been pruned.
		h.foothold = foothold{cursor: h.asked}
	}
	switch {
	case len(entries) > 0:
		h.foothold = foothold{cursor: entries[len(entries)-1].Next(), takenAt: now}
	case h.anywhere:
		h.foothold = foothold{h.From, true, now}
	case now.Sub(h.foothold.takenAt).Abs() > markEvery:
		ctx, cancel := context.WithTimeout(ctx, markWait)
		defer cancel()
		cursor, _, err := h.sources.bookmark(ctx, h.From)
		// After a longer time than a round and this can take, the mark may be of another history than the stretch.
		if h.foothold.takenAt = now; err == nil && h.client.now().Sub(h.askedAt) < pollTime+markWait {
			h.foothold = foothold{cursor: cursor, takenAt: now}
		}
	}
}
