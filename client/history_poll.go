package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/contract"
)

// tally is the pages of one round, by what they say.
type tally struct {
	covered []page
	pruned  []uint64
	denied  []error
	// unlike have another block than the cursor names, and behind have not executed the one before it.
	unlike, behind int
	trouble        error
}

func (h *history) askAll(ctx context.Context, validators []*Validator, epoch uint64) ([]Entry, error) {
	began := time.Now()
	t, witnesses, quorum := h.poll(ctx, validators), validators[0].set.Witnesses(), validators[0].set.Quorum()
	switch agreed, next, mark := agree(t.covered, witnesses); {
	case !h.ObserverAlone && h.epoch() != epoch:
		return nil, errAskAgain
	case agreed != nil:
		if err := h.confirm(ctx, epoch, next, time.Now(), agreed...); err != nil {
			return nil, err
		}
		var senders []*Validator
		for _, p := range agreed {
			senders = append(senders, p.from)
		}
		h.panel.choose(senders, epoch)
		entries := union(agreed, h.From, next)
		h.pass(entries, next, mark)
		h.more = agreed[witnesses-1].more
		if time.Since(began) >= pollTime {
			h.pollSize.shrink()
		} else if h.more {
			h.pollSize.fit(time.Since(began), pageWait)
		}
		return entries, nil
	case len(t.covered) >= witnesses && h.narrow(t.covered[witnesses-1].next):
		return nil, errAskAgain
	case len(t.denied) >= witnesses && !h.client.now.stale(h.signedAt):
		return nil, t.denied[0]
	case len(t.denied) >= witnesses:
		return nil, errAskAgain
	case t.unlike >= witnesses:
		return nil, h.goBack(ctx, "the ledger has another block at that height")
	case t.behind >= quorum && h.ObserverAlone:
		return nil, refused(contract.Unavailable, h.ledger, fmt.Errorf("observer %s has yet to reach %v", validators[0].Name, h.From))
	case t.behind >= quorum:
		return nil, h.goBack(ctx, "it is ahead of the ledger")
	case len(t.pruned) >= quorum:
		return nil, h.skipPruned(prunedBelow(t.pruned, quorum))
	case time.Since(began) >= pollTime && h.pollSize.shrink():
		return nil, errAskAgain
	case len(t.pruned) >= witnesses:
		const few = "%d validators do not have history at %v, and too few of the others have answered"
		return nil, refused(contract.Unavailable, h.ledger, fmt.Errorf(few, len(t.pruned), h.From))
	default:
		return nil, t.trouble
	}
}

// narrow has the next pages end in the same block as one that f + 1 have reached, and reports whether that is any shorter.
func (h *history) narrow(end Cursor) bool {
	last := end.inLastBlock().Height
	if h.lastHeight > 0 && h.lastHeight <= last {
		return false
	}
	h.lastHeight = last
	return true
}

// skipPruned is for when a quorum lacks a stretch. Only then can f + 1 never vouch for it: a silent one may have it.
func (h *history) skipPruned(oldest uint64) error {
	if h.anywhere {
		h.foothold = Cursor{Height: oldest, Cuts: h.cuts}
		h.moveTo(h.foothold)
		return nil
	}
	if next := h.place.inNextBlock(); next.Height == oldest { // Only its mark is gone.
		h.foothold = next
		h.moveTo(next)
		return h.client.checkUnmarked(h.ledger, next)
	}
	return rejected(CodePruned, h.ledger, fmt.Errorf("history at %v is gone; it now begins at height %d", h.place, oldest))
}

func (h *history) poll(ctx context.Context, validators []*Validator) (t tally) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	late := time.NewTicker(pollTime)
	defer late.Stop()
	began, before := time.Now(), received(validators)
	pages := make(chan page, len(validators))
	for _, validator := range validators {
		asked := h.request(pageWait)
		asked.PageBytes, asked.LastHeight = uint32(h.pollSize), h.lastHeight
		go func() { pages <- h.fetch(ctx, validator, asked) }()
	}
	var grace <-chan time.Time
	witnesses, quorum := validators[0].set.Witnesses(), validators[0].set.Quorum()
	for heard := 0; heard < len(validators); {
		select {
		case p := <-pages:
			heard++
			t.add(p, h.From, h.place.Height)
		case <-late.C:
			// f + 1 honest pages end a poll, so one who sends slowly gains nothing by this. Large pages are better asked for again.
			arrived := received(validators) - before
			before += arrived
			if arrived < firstPageBytes || h.pollSize > firstPageBytes || time.Since(began) >= slowPollTime {
				cancel(context.DeadlineExceeded)
			}
		case <-grace:
			return t
		}
		enough := t.covered
		if h.lastHeight > 0 { // The pages have disagreed once, which a quick liar could make them do every time.
			enough, _, _ = agree(t.covered, witnesses)
		}
		switch {
		case grace != nil:
		case max(len(enough), len(t.denied), t.unlike) >= witnesses:
			grace = time.After(pageGrace)
		case len(t.pruned) >= quorum:
			// Without the others, quick liars could make a reader that skips what is pruned go one block at a time.
			grace = time.After(hedgeAfter)
		}
	}
	return t
}

// received adds up the bytes that have arrived from some validators.
func received(validators []*Validator) (bytes int64) {
	for _, v := range validators {
		bytes += v.conn.Received.Load()
	}
	return bytes
}

func (t *tally) add(p page, from Cursor, firstHeight uint64) {
	switch {
	case connect.CodeOf(p.err) == connect.CodeFailedPrecondition:
		t.unlike++
	case connect.CodeOf(p.err) == connect.CodeOutOfRange:
		t.behind++
	case errors.Is(p.err, ErrRejected):
		t.denied = append(t.denied, p.err)
	case p.err != nil:
		t.trouble = p.err
	case p.next.Compare(from) > 0:
		t.covered = append(t.covered, p)
	case p.oldest > firstHeight:
		t.pruned = append(t.pruned, p.oldest)
	}
}
