package client

import (
	"context"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// page is one validator's account of a stretch that begins at From.
type page struct {
	from    *Validator
	entries []Entry
	count   uint64
	// blockCounts are for the blocks just before next.
	blockCounts []uint32
	// marks are for the last blocks that it covers.
	marks [][]byte
	// last shows the last of those. It has not been checked.
	last   *wire.Excerpt
	more   bool
	next   Cursor
	oldest uint64
	err    error
}

func (h *history) request(wait time.Duration) *wire.HistoryRequest {
	asked := &wire.HistoryRequest{
		Permit:      h.permit,
		From:        h.place.position(),
		Epoch:       h.epoch(),
		WaitMs:      uint32(wait.Milliseconds()),
		Everyone:    h.Everyone,
		Mark:        h.place.markBytes(),
		SharedPaths: true,
		AsParty:     true,
		Firings:     true,
	}
	if !h.ObserverAlone {
		asked.CertifiedHeight = h.head.Height
	}
	return asked
}

func (h *history) fetch(ctx context.Context, v *Validator, asked *wire.HistoryRequest) page {
	reply, err := unary(ctx, v, v.conn.Wary.History, asked)
	if err != nil {
		return page{err: err}
	}
	return h.open(v, reply)
}

func (h *history) open(v *Validator, reply *wire.HistoryResponse) page {
	statements, err := h.client.Trust().OpenAll(h.ledger, reply.Excerpts)
	if err != nil {
		return page{err: v.failure(err)}
	}
	p := page{from: v, count: reply.Count, blockCounts: reply.BlockCounts, more: reply.More, oldest: reply.Oldest, last: reply.Last}
	p.next, p.marks = Cursor{Height: reply.Next.GetHeight(), Index: reply.Next.GetIndex()}, reply.Marks
	for _, statement := range statements {
		if request.InHistory(statement.Leaf, h.signer.Name, h.Everyone) {
			p.entries = append(p.entries, Entry{statement})
		}
	}
	return p
}

// union returns the pages' entries from one cursor up to another, in order and each once.
func union(pages []page, from, next Cursor) (entries []Entry) {
	for _, p := range pages {
		for _, entry := range p.entries {
			if at := entry.cursor(); at.Compare(from) >= 0 && at.Compare(next) < 0 {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return a.cursor().Compare(b.cursor()) })
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.cursor() == b.cursor() })
}
