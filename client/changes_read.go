package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// changesGap is the least time between two pages for a follower that has caught up.
const changesGap = 200 * time.Millisecond

// changeReader turns pages, which may end anywhere, into whole blocks.
type changeReader struct {
	// Its From is the end of the last block that has been yielded.
	ChangeRange
	client      *Client
	signer      Signer
	ledger, key string
	// anywhere is set while From may still move up to what the validators keep.
	anywhere bool
	// resumes is set if the reading began at a cursor, whose owner may have a copy by the rules of that time.
	resumes bool
	// present is the ledger's height when the reading began.
	present uint64
	// begun is the block after From, if a page has ended in it. Its cursor is where.
	begun *ChangedBlock

	// pilot reads nothing. It waits as History does, and finds out as that does whose word counts.
	pilot    *history
	relay    relay
	permit   *wire.SignedPermit
	signedAt time.Time
}

func (r *changeReader) read(ctx context.Context, yield func(*ChangedBlock, error) bool) {
	err := r.begin(ctx)
	if err == nil {
		err = r.run(ctx, yield)
	}
	if err != nil && r.pilot != nil {
		err = r.pilot.locator.resumingBeforeFork(ctx, r.FromTime, err)
	}
	if err != nil {
		yield(nil, err)
	}
}

func (r *changeReader) begin(ctx context.Context) error {
	if _, err := ParseCursor(r.From.String()); err != nil {
		return rejected(contract.Invalid, r.ledger, err)
	}
	r.pilot = &history{client: r.client, signer: r.signer, ledger: r.ledger}
	r.pilot.Range = Range{Follow: r.Follow, ObserverAlone: r.ObserverAlone}
	r.pilot.locator = sources{client: r.client, signer: r.signer, ledger: r.ledger, located: &r.pilot.vouched}
	if _, err := r.pilot.present(ctx); err != nil {
		return err
	}
	now := r.pilot.head
	if !rule.ChangeLogs.In(now.Format()) {
		return rejected(contract.Invalid, r.ledger, errors.New("a ledger keeps changes only from format 7 on: see `propose format`"))
	}
	r.present, r.relay, r.resumes = now.Height, newRelay(), !r.FromNow && r.From != Cursor{}
	switch {
	case r.FromNow:
		r.From = Cursor{Height: now.Height, Cuts: now.Cuts}
	case r.From == Cursor{}:
		r.From, r.anywhere = Cursor{Height: 1, Cuts: now.Cuts}, true
	case r.From.Index > 0:
		r.From.Index = request.EndOfBlock
	}
	if err := r.client.checkUnmarked(r.ledger, r.From); err != nil {
		return err
	}
	if r.From.Compare(Cursor{Height: r.present}) > 0 {
		return r.client.foreign(ctx, r.ledger, r.From, fmt.Sprintf("it is ahead of the ledger, which is at height %d", r.present))
	}
	return nil
}

func (r *changeReader) caughtUp() bool { return r.From.Compare(Cursor{Height: r.present}) > 0 }

func (r *changeReader) run(ctx context.Context, yield func(*ChangedBlock, error) bool) error {
	var trouble error
	for wait := r.client.patience(ctx); r.Follow || !r.caughtUp(); {
		began := time.Now()
		page, err := r.nextPage(ctx)
		rest := pagePause
		switch {
		case err == nil:
			for _, block := range r.blocksOf(page.ChangePage) {
				if !yield(block, nil) {
					return nil
				}
			}
			wait, trouble, rest = r.client.patience(ctx), nil, changesGap-time.Since(began)
			if page.full || !r.Follow || !r.caughtUp() {
				continue
			}
		case errors.Is(err, ErrRejected), stoppedAtCut(err):
			return err
		case r.client.ctx.Err() != nil:
			return refused(contract.Unavailable, r.ledger, errClosed)
		case errors.Is(err, errAskAgain):
			rest = 0
		case ctx.Err() != nil:
		case !r.Follow && !wait.lasts(time.Now()):
			return err
		default:
			trouble = err
		}
		if r.pilot.pause(ctx, rest, trouble) != nil {
			return r.pilot.stopped(ctx, trouble)
		}
	}
	return nil
}

// place is where the next page begins.
func (r *changeReader) place() Cursor {
	if r.begun != nil {
		return r.begun.At.Cursor
	}
	return r.From
}

// blocksOf moves past a page, and returns the blocks that it completes.
func (r *changeReader) blocksOf(page *wire.ChangePage) (whole []*ChangedBlock) {
	rules := hex.EncodeToString(page.Rules)
	if r.begun != nil && r.begun.At.Cursor.Rules != rules { // A block is shown by one set of rules.
		r.begun = nil
		return nil
	}
	for _, next := range page.Blocks {
		block := cmp.Or(r.begun, &ChangedBlock{Deals: make([]Deal, 0, len(next.Deals))})
		block.extend(r.ledger, next)
		at := Cursor{Height: next.Height, Index: request.EndOfBlock, Mark: hex.EncodeToString(next.Mark), Cuts: next.Cuts, Rules: rules}
		block.At, block.CaughtUp = Moment{next.Height, time.UnixMilli(next.TimeMs).UTC(), at}, next.Height >= r.present
		if next.Height == page.Next.GetHeight() && page.Next.GetIndex() < request.EndOfBlock {
			r.begun, block.At.Cursor.Index = block, page.Next.GetIndex()
			break
		}
		if r.From.Rules != "" && r.From.Rules != rules || next.RulesChanged && (r.resumes || next.Height > r.present) {
			block.ListAgain, block.OnlyUnreadable = RulesChanged, false
		}
		whole, r.From, r.begun, r.anywhere = append(whole, block), at, nil, false
		r.FromTime = block.At.Time
	}
	return whole
}

// renew signs a permit every minute. It also learns afresh whose word counts, since retired seats could feign an idle ledger.
func (r *changeReader) renew(ctx context.Context) error {
	if !r.client.now.stale(r.signedAt) {
		return nil
	}
	signedAt := r.client.now()
	if r.permit != nil {
		if _, err := r.pilot.present(ctx); err != nil {
			return err
		}
	}
	seats, err := r.client.Validators(r.ledger)
	if err != nil {
		return err
	}
	permit, err := seats[0].permit(ctx, r.signer, "Changes")
	if err == nil {
		r.permit, r.signedAt = permit, signedAt
	}
	return err
}

func (r *changeReader) nextPage(ctx context.Context) (*vouchedPage, error) {
	if err := r.client.unaccepted(r.ledger); err != nil {
		return nil, err
	}
	if err := cmp.Or(r.renew(ctx), r.client.checkUnmarked(r.ledger, r.From)); err != nil {
		return nil, err
	}
	round := &changesRound{asked: &wire.ChangesRequest{
		Permit: r.permit, From: r.place().position(), Mark: r.place().markBytes(), Key: r.key,
		Streams: r.Streams && r.key == "",
	}}
	var err error
	if r.ObserverAlone {
		round.seats = make([]*Validator, 1)
		round.seats[0], _, err = r.client.observer(ctx, r.ledger)
	} else {
		round.observer = r.client.readyObserver(ctx, r.ledger)
		round.seats, err = r.client.Validators(r.ledger)
	}
	if err != nil {
		return nil, err
	}
	r.pilot.cuts = r.client.Trust().LatestCut(r.ledger)
	page, failures := r.relay.race(ctx, round)
	if page == nil {
		return nil, r.judge(ctx, failures, round.seats[0].set)
	}
	if n := len(page.Blocks); n > 0 && page.Blocks[n-1].Cuts > r.pilot.cuts {
		return nil, refused(contract.Unavailable, r.ledger, errors.New("the ledger has had a cut that this client has yet to see"))
	}
	end := Cursor{Height: page.Next.Height, Index: page.Next.Index}
	if err := r.pilot.confirm(ctx, round.seats[0].set.Epoch, end, time.Now()); err != nil {
		return nil, err
	}
	return page, nil
}

// judge says why no page has come.
func (r *changeReader) judge(ctx context.Context, t tally, set *wire.ValidatorSet) error {
	witnesses, quorum := set.Witnesses(), set.Quorum()
	if t.unlike >= witnesses || t.behind >= quorum {
		r.pilot.showRead(ctx)
	}
	switch {
	case len(t.denied) >= witnesses && !r.client.now.stale(r.signedAt):
		return t.denied[0]
	case len(t.denied) >= witnesses:
		return errAskAgain
	case (t.unlike >= witnesses || t.behind >= quorum) && r.begun != nil: // Nothing of that block has been yielded.
		r.begun = nil
		return errAskAgain
	case t.unlike >= witnesses:
		return r.client.foreign(ctx, r.ledger, r.From, "the ledger has another block at that height")
	case t.behind >= quorum && !r.ObserverAlone:
		return r.client.foreign(ctx, r.ledger, r.From, "it is ahead of the ledger")
	case len(t.pruned) >= quorum && r.anywhere:
		r.From.Height, r.begun = prunedBelow(t.pruned, quorum), nil
		return errAskAgain
	case len(t.pruned) >= quorum && prunedBelow(t.pruned, quorum) == r.From.inNextBlock().Height: // Only its mark is gone.
		r.From = r.From.inNextBlock()
		return errAskAgain
	case len(t.pruned) >= quorum:
		const gone = "the changes at %v are not kept; they now begin at height %d"
		return rejected(CodePruned, r.ledger, fmt.Errorf(gone, r.From, prunedBelow(t.pruned, quorum)))
	case len(t.pruned) >= witnesses:
		const few = "%d validators do not have the changes at %v, and too few of the others have answered"
		return refused(contract.Unavailable, r.ledger, fmt.Errorf(few, len(t.pruned), r.From))
	case len(t.covered) >= witnesses && r.Follow: // The ledger is idle.
		return errAskAgain
	}
	return cmp.Or(t.trouble, error(refused(contract.Unavailable, r.ledger, errNoAnswer)))
}
