package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
)

const (
	aheadPages = 16
	// listAgainAfter is the pause after a listing on which a rule has failed.
	listAgainAfter = time.Minute
)

// listedPage has a page, or else why there will be no more.
type listedPage struct {
	*client.Page
	err error
}

// list begins a ledger's listing if it needs one, and stages the pages that have come. It never waits for one.
func (p *pass) list(ctx context.Context, ledger string) error {
	l := p.sieve.Lanes[ledger]
	if p.sieve.needsListing(l) && (l.unlistable == nil || time.Since(l.failedAt) > listAgainAfter) {
		p.beginListing(ctx, ledger, l)
	}
	g := l.listing
	if g == nil {
		return nil
	}
	if g.paged {
		p.nameAwaited(ledger, g)
		return nil
	}
	p.unsaved = p.unsaved || time.Since(p.saved) > retryAfter && time.Since(g.heard) < cutOffAfter
	for range aheadPages {
		select {
		case page, more := <-g.pages:
			p.unsaved, g.heard, g.paged = true, time.Now(), !more
			if !more || page.err != nil {
				return p.endPages(ledger, l, page.err)
			}
			g.notePage(page.At)
			p.db.begin()
			p.db.next.stage(ledger, stateOf(page.Page), yielding)
		default:
			return nil
		}
	}
	return nil
}

func (p *pass) beginListing(ctx context.Context, ledger string, l *lane) {
	g, pages, prefixes := l.beginListing(), make(chan listedPage, aheadPages), l.Prefixes
	ctx, g.stop = context.WithCancel(ctx)
	g.pages, g.heard, p.unsaved = pages, time.Now(), true
	p.db.begin()
	p.db.next.beginListing(ledger)
	give := func(page listedPage) {
		select {
		case pages <- page:
		case <-ctx.Done():
		}
	}
	p.readers.Go(func() {
		for _, prefix := range prefixes {
			if err := p.readPages(ctx, prefix, give); err != nil {
				give(listedPage{err: err})
				return
			}
		}
		close(pages)
	})
}

// readPages outlasts an outage. It passes over a key on which the read rule fails, as the changes do.
func (p *pass) readPages(ctx context.Context, prefix string, give func(listedPage)) error {
	rest := client.Listing{Prefix: prefix, Kinds: true, SkipUnjudged: true}
	for noted := false; ctx.Err() == nil; sleep(ctx, retryAfter) {
		var failure error
		for page, err := range p.Source.List(ctx, p.Member, rest) {
			if err != nil {
				failure = err
				break
			}
			give(listedPage{Page: page})
			rest.Cursor = page.Next
		}
		switch {
		case failure == nil || codeOf(failure) == contract.NotFound: // The ledger may have no contract yet.
			return nil
		case codeOf(failure) == contract.Invalid && rest.Cursor != "": // A cut may have lost what opens the cursor.
			rest.Cursor = ""
		case !mayPass(failure):
			return failure
		case !noted && ctx.Err() == nil:
			noted = true
			p.Note("Waiting to list %s: %v", prefix, failure)
		}
	}
	return ctx.Err()
}

// endPages goes on without a listing on which a rule has failed, which only a ledger of format 7 lets happen.
func (p *pass) endPages(ledger string, l *lane, err error) error {
	l.listing.stop()
	if err == nil {
		return nil
	}
	if !errors.Is(err, client.ErrRejected) || codeOf(err) != contract.Failed {
		return fmt.Errorf("listing %s: %w", ledger, err)
	}
	if l.unlistable == nil {
		p.Note("%s cannot be listed until it has switched to format 8: %v. The mirror goes on with its changes.", ledger, err)
	}
	l.listing, l.unlistable, l.failedAt = nil, err, time.Now()
	return nil
}

func (p *pass) nameAwaited(ledger string, g *listing) {
	if g.named || time.Since(g.heard) < silentAfter {
		return
	}
	var awaited []string
	for _, peer := range slices.Sorted(maps.Keys(p.sieve.Lanes)) {
		for name := range p.sieve.Lanes {
			if p.sieve.awaits(name, peer) {
				awaited = with(awaited, peer)
			}
		}
	}
	if len(awaited) > 0 {
		g.named = true
		p.Note("The listing of %s is not shown yet, since it may have parts of deals that wait for %s.",
			ledger, strings.Join(awaited, " or "))
	}
}

func stateOf(page *client.Page) (found state) {
	for _, value := range page.Values {
		if amount, err := strconv.ParseInt(string(value.JSON), 10, 64); value.IsBalance && err == nil {
			put(&found.balances, value.Key, client.BalanceChange{Balance: amount})
		} else {
			put(&found.records, value.Key, record{json: value.JSON, height: page.At.Height})
		}
	}
	return found
}
