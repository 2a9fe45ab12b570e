package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const (
	// pageGrace is how long more pages are awaited once there are enough, in case a liar's is short.
	pageGrace = 30 * time.Millisecond
	pageWait  = 5 * time.Second
	pollTime  = 2 * pageWait
	pagePause = 200 * time.Millisecond
	// slowPollTime is how long small pages are waited for while they arrive. One large entry from every validator may take that.
	slowPollTime = 9 * pollTime
)

// errAskAgain ends a round that may have failed only because of how it asked.
var errAskAgain = errors.New("the round is to be repeated")

// Range says which part of a ledger's history is wanted.
type Range struct {
	// From is an entry's Next, to resume after it. Zero means the oldest that the validators keep. One that is not of this
	// ledger's history is rejected with CodeForeignCursor.
	From Cursor
	// Follow waits for more, through outages, instead of stopping at the present.
	Follow bool
	// Everyone is for auditors: every call, and not only those that the signer signed.
	Everyone bool
	// ObserverAlone asks only the observer that Config names for the ledger. Every entry is still proved, but that none is left out
	// is then that observer's word. It is for an observer of one's own, which may keep history that the validators have pruned.
	ObserverAlone bool
	// Pace is a pause after each stretch. It makes following a busy ledger cheaper, and later. Without one, a follower
	// that has caught up is sent a stretch at most every 400 ms.
	Pace time.Duration
	// Reached, if set, is told each cursor up to which every entry has been yielded. It moves on where there are no entries,
	// so a reader that resumes from it does not search that stretch again, and goes back if a cut has undone that.
	Reached func(Cursor)
}

// Entry is an outcome, on its root ledger, or an event, on the ledger whose contract emitted it.
type Entry struct {
	receipt.Statement
}

func (e Entry) cursor() Cursor { return Cursor{Height: e.Header().Height, Index: e.Index()} }

// Next is the cursor that resumes after this entry.
func (e Entry) Next() Cursor {
	return Cursor{Height: e.Header().Height, Index: e.Index() + 1, Mark: markOf(e.Header()), Cuts: e.Header().Cuts}
}

// History yields, in order and each once, the outcomes and events of the calls that a member signed, and the events that
// name it as a party. It ends at the first error. A certificate cannot show that nothing was left out, so more validators
// than may lie vouch that each stretch holds nothing more. Unless it follows, it waits for a stretch until the context's
// deadline, or else for DefaultPatience.
func (c *Client) History(ctx context.Context, signer Signer, ledger string, span Range) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		h := &history{client: c, signer: signer, ledger: ledger, Range: span, anywhere: span.From == Cursor{}}
		h.pollSize, h.panel.size = firstPageBytes, firstPageBytes
		h.locator = sources{client: c, signer: signer, ledger: ledger, located: &h.vouched}
		if h.anywhere {
			h.From.Height = 1 // No ledger has an earlier block.
		}
		h.place, h.foothold = h.From, h.From
		defer h.unsubscribe()
		if err := h.run(ctx, yield); err != nil {
			yield(Entry{}, err)
		}
	}
}

type history struct {
	Range
	client *Client
	signer Signer
	ledger string
	// anywhere is set while From may still move up to what the validators keep.
	anywhere bool
	// more is set if the last stretch ended before the present.
	more  bool
	panel panel
	// feeds are the panel's streams, while a follower has caught up and they agree.
	feeds *feeds
	// pollSize is for the pages that every validator is asked for at once.
	pollSize pageSize

	// place is the same as From, with the mark that ties it to the history so far. foothold is just after the last entry, or
	// else where the reader began.
	place, foothold Cursor
	// cuts is the latest that had been accepted when the present stretch was asked for.
	cuts uint32
	// lastHeight, if set, is where pages are to end, because the last ones ended too far apart to be compared.
	lastHeight uint64

	// head is the newest header whose certificate has been checked, and answeredAt is when the ledger last answered a query.
	head       *wire.Header
	answeredAt time.Time
	locator    sources
	// vouched is the last certificate that has borne out a stretch. No session has seen it.
	vouched atomic.Pointer[wire.Certificate]
	// heardAt is when the reader last began to ask whether the epoch lasts, and was answered.
	heardAt time.Time

	permit   *wire.SignedPermit
	signedAt time.Time
}

func (h *history) run(ctx context.Context, yield func(Entry, error) bool) error {
	if _, err := ParseCursor(h.From.String()); err != nil {
		return rejected(contract.Invalid, h.ledger, err)
	}
	present, err := h.present(ctx)
	if err != nil {
		return err
	}
	if err := h.client.checkUnmarked(h.ledger, h.From); err != nil {
		return err
	}
	if h.From.Height > present {
		return h.foreign(ctx, fmt.Sprintf("it is ahead of the ledger, which is at height %d", present))
	}
	var trouble error
	for furthest, wait := h.From, h.client.patience(ctx); h.Follow || h.From.Height < present || h.From.Mark != ""; {
		began, from := time.Now(), h.place
		entries, err := h.advance(ctx, present)
		for _, entry := range entries {
			if !yield(entry, nil) {
				return nil
			}
		}
		switch {
		case h.place != from:
			if h.Reached != nil {
				h.Reached(h.place)
			}
			if rest := h.rest(began, present); rest > 0 {
				if err := h.pause(ctx, rest, nil); err != nil {
					return err
				}
			}
			if h.From.Compare(furthest) > 0 {
				furthest, wait, trouble = h.From, h.client.patience(ctx), nil
			}
		case errors.Is(err, ErrRejected), stoppedAtCut(err):
			return err
		case h.client.ctx.Err() != nil:
			return refused(contract.Unavailable, h.ledger, errClosed)
		case errors.Is(err, errAskAgain):
		case !h.Follow && ctx.Err() == nil && !wait.lasts(time.Now()):
			return cmp.Or(err, error(refused(contract.Unavailable, h.ledger, errNoAnswer)))
		default:
			if ctx.Err() == nil { // Being stopped says less than the round before did.
				trouble = err
			}
			if h.pause(ctx, pagePause, err) != nil {
				return h.stopped(ctx, trouble)
			}
		}
	}
	return nil
}

// rest returns how long to pause after a stretch that was asked for at a time.
func (h *history) rest(began time.Time, present uint64) time.Duration {
	if !h.caughtUp(present) || h.feeds != nil {
		return h.Pace
	}
	return limits.FollowGap - time.Since(began)
}

// caughtUp reports whether this is a follower with no pace of its own, which has reached the newest block.
func (h *history) caughtUp(present uint64) bool {
	return h.Follow && h.Pace <= 0 && !h.more && h.From.Height > present && h.From.Index == 0 && h.From.Mark == ""
}

// present asks for an ordered answer. Any shows, with a certificate, how far the ledger has come and who its validators are.
func (h *history) present(ctx context.Context) (height uint64, err error) {
	for {
		fresh, err := h.client.Status(ctx, h.signer, h.ledger, h.signer.Name, "-")
		if err == nil {
			h.head, h.answeredAt = fresh.Statement.Header(), h.client.now()
			return h.head.Height, nil
		}
		final := errors.Is(err, ErrRejected) || stoppedAtCut(err)
		if !h.Follow || final || h.client.ctx.Err() != nil || h.pause(ctx, pagePause, err) != nil {
			return 0, err
		}
	}
}

func (h *history) foreign(ctx context.Context, why string) error {
	return h.client.foreign(ctx, h.ledger, h.place, why)
}

// showRead is for a ledger that lacks the reader's place. One that has been put back stops at what the reader has had.
func (h *history) showRead(ctx context.Context) {
	read := []*wire.Certificate{h.client.Seen()[h.ledger], h.vouched.Load()}
	// The reader goes back or fails whatever the answer.
	_ = h.client.Show(ctx, h.ledger, slices.DeleteFunc(read, func(c *wire.Certificate) bool { return c == nil }))
}

func (h *history) pause(ctx context.Context, length time.Duration, trouble error) error {
	if trouble != nil {
		h.client.discover(ctx, h.ledger)
	}
	select {
	case <-time.After(length):
		return nil
	case <-ctx.Done():
		return h.stopped(ctx, nil)
	}
}

// stopped is the error for a context that has ended, with what held the reader up, if anything.
func (h *history) stopped(ctx context.Context, trouble error) error {
	cause := context.Cause(ctx)
	if failure, ok := errors.AsType[*Error](trouble); ok {
		cause = fmt.Errorf("%w; %s", cause, failure.Reason)
	}
	return refused(contract.Unavailable, h.ledger, cause)
}

// advance moves From as far as it safely can. It asks every validator, unless the panel can vouch for a stretch.
func (h *history) advance(ctx context.Context, present uint64) ([]Entry, error) {
	if err := h.client.unaccepted(h.ledger); err != nil {
		return nil, err
	}
	h.cuts = h.client.Trust().LatestCut(h.ledger)
	if err := h.client.checkUnmarked(h.ledger, h.place); err != nil {
		return nil, err
	}
	validators, epoch, err := h.vouchers(ctx)
	if err != nil {
		return nil, err
	}
	if h.client.now.stale(h.signedAt) {
		signedAt := h.client.now()
		if h.permit, err = validators[0].permit(ctx, h.signer, "History"); err != nil {
			return nil, err
		}
		h.signedAt = signedAt
	}
	if h.panel.members == nil || h.panel.epoch != epoch {
		h.panel.choose(validators, epoch)
	}
	if !h.ObserverAlone {
		if observer := h.client.readyObserver(ctx, h.ledger); !observer.is(h.panel.sender) {
			h.panel.sender = observer
			h.unsubscribe()
		}
	}
	vouch := h.consult
	if h.feeds != nil || h.caughtUp(present) {
		vouch = h.listen
	}
	if entries, ok := vouch(ctx); ok {
		return entries, nil
	}
	return h.askAll(ctx, validators, epoch)
}

// vouchers returns those on whose word a stretch is whole, and the epoch in which they are that.
func (h *history) vouchers(ctx context.Context) (_ []*Validator, epoch uint64, _ error) {
	if h.ObserverAlone {
		observer, _, err := h.client.observer(ctx, h.ledger)
		if err == nil && len(h.panel.members) > 0 && !observer.is(h.panel.members[0]) {
			h.panel.members = nil
			h.unsubscribe()
		}
		return []*Validator{observer}, h.epoch(), err
	}
	validators, err := h.client.Validators(h.ledger)
	if err != nil {
		return nil, 0, err
	}
	return validators, validators[0].set.Epoch, nil
}

func (h *history) epoch() uint64 { return h.client.Trust().Validators(h.ledger).GetEpoch() }
