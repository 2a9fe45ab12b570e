package gateway

import (
	"context"
	"encoding/hex"
	"errors"
	"iter"
	"slices"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/limits"
)

const (
	usualEntries = 1000
	mostEntries  = 10_000
	// bookmarkWait is how long a request whose time is up may still take to say how far it has come.
	bookmarkWait = 3 * time.Second
)

var errNoPage = errors.New("the client gave no page")

func (g *gateway) member(r *request) (any, error) {
	trust := g.Client.Trust()
	return struct {
		Member     string   `json:"member"`
		Consortium string   `json:"consortium"`
		Ledgers    []string `json:"ledgers"`
	}{r.signer.Name, hex.EncodeToString(trust.Consortium()), trust.Ledgers()}, nil
}

func (g *gateway) values(r *request) (any, error) {
	keys := r.query["key"]
	if len(keys) == 0 || len(keys) > limits.QueryItems {
		r.fail("give the parameter key from 1 to %d times", limits.QueryItems)
	}
	if r.err != nil {
		return nil, r.err
	}
	values, err := g.Client.ReadValues(r.ctx, r.signer, keys...)
	if err != nil {
		return nil, err
	}
	return struct {
		Values []view.Value `json:"values"`
	}{view.OfValues(values)}, nil
}

func (r *request) listing() client.Listing {
	return client.Listing{
		Prefix: r.required("prefix"), Cursor: r.query.Get("cursor"), Limit: int(r.number("limit", 0, 1, limits.ListPageKeys)),
	}
}

func (g *gateway) listing(r *request) (any, error) {
	listing := r.listing()
	if r.err != nil {
		return nil, r.err
	}
	for page, err := range g.Client.List(r.ctx, r.signer, listing) {
		if err != nil {
			return nil, err
		}
		return view.OfPage(page), nil
	}
	return nil, errNoPage
}

// sheet is one part of a statement. The next begins at its closing's cursor.
type sheet struct {
	Opening view.Posting   `json:"opening"`
	Changes []view.Posting `json:"changes"`
	Closing view.Posting   `json:"closing"`
	More    bool           `json:"more"`
}

func (r *request) bound(name string) client.Bound {
	bound, err := client.ParseBound(r.query.Get(name))
	if err != nil {
		r.fail("%s: %v", name, err)
	}
	return bound
}

func (g *gateway) statement(r *request) (any, error) {
	key, period := r.required("key"), client.Period{From: r.bound("from"), To: r.bound("to")}
	if r.err != nil {
		return nil, r.err
	}
	for s, err := range g.Client.Statement(r.ctx, r.signer, key, period) {
		if err != nil {
			return nil, err
		}
		return sheet{view.Opening(key, s), view.Changes(key, s), view.Closing(key, s), s.More}, nil
	}
	return nil, errNoPage
}

// stretch is the next part of a member's history.
type stretch struct {
	Entries []view.Entry `json:"entries"`
	// Cursor resumes after it.
	Cursor string `json:"cursor"`
	// More is set if it may end before the present.
	More bool `json:"more"`
}

func (r *request) span() (span client.Range) {
	span.Everyone = r.flag("everyone")
	if from := r.query.Get("from"); from != "" {
		var err error
		if span.From, err = client.ParseCursor(from); err != nil {
			r.fail("from: %v", err)
		}
	}
	return span
}

// events gives what there is up to the present. If that is nothing, it may wait for one entry.
func (g *gateway) events(r *request) (any, error) {
	ledger, span := r.required("ledger"), r.span()
	limit, wait := int(r.number("limit", usualEntries, 1, mostEntries)), r.duration("wait_ms", 0, 0)
	if r.err != nil {
		return nil, r.err
	}
	// The history will reach past this answer. So its place moves the cursor on, even if the member has no entries.
	now, err := g.Client.Status(r.ctx, r.signer, ledger, r.signer.Name, "-")
	if err != nil {
		return nil, err
	}
	reached := span.From
	span.Reached = func(cursor client.Cursor) { reached = cursor }
	found, more, err := read(g.Client.History(r.ctx, r.signer, ledger, span), &span, limit)
	if len(found) == 0 && err != nil {
		if place, moved := g.bookmark(r, ledger, span.From, reached); moved {
			return stretch{found, place.Cursor, true}, nil
		}
		return nil, err
	}
	if present := (client.Entry{Statement: now.Statement}).Next(); !more && present.Compare(span.From) > 0 {
		span.From = present
	}
	if len(found) == 0 && wait > 0 {
		ctx, cancel := context.WithTimeout(r.ctx, wait)
		defer cancel()
		span.Follow = true
		if found, _, err = read(g.Client.History(ctx, r.signer, ledger, span), &span, 1); err != nil && ctx.Err() == nil {
			return nil, err
		}
		more = len(found) > 0
	}
	return stretch{found, span.From.String(), more}, nil
}

// follow sends entries as they come, until the request's time is up. That costs the ledger far less than asking for each stretch.
// It ends with a line that has only a place, if it has searched past its last entry.
// A failure after the first line just ends the reply, and the request that resumes it is told why.
func (g *gateway) follow(r *request) (any, error) {
	ledger, span := r.required("ledger"), r.span()
	span.Follow = true
	if r.err != nil {
		return nil, r.err
	}
	// A follower waits out an outage, which the program could not tell from a quiet spell.
	if _, err := g.Client.Status(r.ctx, r.signer, ledger, r.signer.Name, "-"); err != nil {
		return nil, err
	}
	sent, reached, failure := span.From, span.From, error(nil)
	spoke := time.Now()
	mark := func() {
		if place, moved := g.bookmark(r, ledger, sent, reached); moved {
			_ = r.lines.send(place) // If the program has hung up, the request's context ends.
			sent = reached
		}
		spoke = time.Now()
	}
	span.Reached = func(cursor client.Cursor) {
		reached = cursor
		if time.Since(spoke) > longestQuiet {
			mark()
		}
	}
	for entry, err := range g.Client.History(r.ctx, r.signer, ledger, span) {
		failure = err
		if err != nil {
			break
		}
		if slices.ContainsFunc(view.OfEntry(entry), func(shown view.Entry) bool { return r.lines.send(shown) != nil }) {
			return r.lines, nil // The program has hung up.
		}
		sent, spoke = entry.Next(), time.Now()
	}
	mark()
	if !r.lines.begun {
		return nil, failure
	}
	return r.lines, nil
}

// longestQuiet is well short of the minute after which proxies end a stream that says nothing.
const longestQuiet = 20 * time.Second

// bookmark returns the place that a search has reached, if that is past the last cursor that the program has. Without it, a
// member with no entries would search an ever longer stretch in each request, and in the end never reach the present.
func (g *gateway) bookmark(r *request, ledger string, last, reached client.Cursor) (place view.Entry, moved bool) {
	if reached.Compare(last) <= 0 || errors.Is(r.ctx.Err(), context.Canceled) {
		return place, false
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), bookmarkWait)
	defer cancel()
	cursor, header, err := g.Client.Bookmark(ctx, r.signer, ledger, reached)
	if err != nil {
		return place, false
	}
	return view.Entry{
		Ledger: ledger, Epoch: header.Epoch, Height: header.Height, TimeMs: header.TimeMs, Cursor: cursor.String(),
	}, true
}

// read moves the span's start past the entries that it returns, and reports whether there may be more.
func read(entries iter.Seq2[client.Entry, error], span *client.Range, limit int) (found []view.Entry, more bool, _ error) {
	found, room := []view.Entry{}, replyBytes
	for entry, err := range entries {
		if err != nil {
			return found, true, err
		}
		found, span.From = append(found, view.OfEntry(entry)...), entry.Next()
		room -= entry.GetOutcome().SizeVT() + entry.GetEvent().SizeVT()
		if len(found) >= limit || room <= 0 {
			return found, true, nil
		}
	}
	return found, false, nil
}
