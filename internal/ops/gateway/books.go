package gateway

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/limits"
)

const (
	usualEntries = 1000
	mostEntries  = 10_000
)

var errNoPage = errors.New("the client gave no page")

func (g *gateway) member(*request) (any, error) {
	trust := g.Client.Trust()
	return struct {
		Member     string   `json:"member"`
		Consortium string   `json:"consortium"`
		Ledgers    []string `json:"ledgers"`
	}{g.Member.Name, hex.EncodeToString(trust.Consortium()), trust.Ledgers()}, nil
}

func (g *gateway) values(r *request) (any, error) {
	keys := r.query["key"]
	if len(keys) == 0 || len(keys) > limits.QueryItems {
		r.fail("give the parameter key from 1 to %d times", limits.QueryItems)
	}
	if r.err != nil {
		return nil, r.err
	}
	values, err := g.Client.ReadValues(r.ctx, g.Member, keys...)
	if err != nil {
		return nil, err
	}
	return struct {
		Values []view.Value `json:"values"`
	}{view.OfValues(values)}, nil
}

func (g *gateway) listing(r *request) (any, error) {
	listing := client.Listing{
		Prefix: r.required("prefix"), Cursor: r.query.Get("cursor"), Limit: int(r.number("limit", 0, 1, limits.ListPageKeys)),
	}
	if r.err != nil {
		return nil, r.err
	}
	for page, err := range g.Client.List(r.ctx, g.Member, listing) {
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
	for s, err := range g.Client.Statement(r.ctx, g.Member, key, period) {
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
	now, err := g.Client.Status(r.ctx, g.Member, ledger, g.Member.Name, "-")
	if err != nil {
		return nil, err
	}
	found, err := g.read(r.ctx, ledger, &span, limit)
	more := err != nil || len(found) == limit
	if len(found) == 0 && err != nil {
		return nil, err
	}
	if present := (client.Entry{Statement: now.Statement}).Next(); !more && present.Compare(span.From) > 0 {
		span.From = present
	}
	if len(found) == 0 && wait > 0 {
		ctx, cancel := context.WithTimeout(r.ctx, wait)
		defer cancel()
		span.Follow = true
		if found, err = g.read(ctx, ledger, &span, 1); errors.Is(err, client.ErrRejected) {
			return nil, err
		}
		more = len(found) > 0
	}
	return stretch{found, span.From.String(), more}, nil
}

// follow sends entries as they come, until the request's time is up. That costs the ledger far less than asking for each stretch.
// A failure after the first entry just ends the reply, and the request that resumes it is told why.
func (g *gateway) follow(r *request) (any, error) {
	ledger, span := r.required("ledger"), r.span()
	if span.Follow = true; r.err != nil {
		return nil, r.err
	}
	// A follower waits out an outage, which the program could not tell from a quiet spell.
	if _, err := g.Client.Status(r.ctx, g.Member, ledger, g.Member.Name, "-"); err != nil {
		return nil, err
	}
	for entry, err := range g.Client.History(r.ctx, g.Member, ledger, span) {
		if errors.Is(err, client.ErrRejected) && !r.lines.begun {
			return nil, err
		}
		if err != nil {
			break
		}
		if slices.ContainsFunc(view.OfEntry(entry), func(shown view.Entry) bool { return r.lines.send(shown) != nil }) {
			break // The program has hung up.
		}
	}
	r.lines.begin()
	return r.lines, nil
}

// read moves the span's start past the entries that it returns.
func (g *gateway) read(ctx context.Context, ledger string, span *client.Range, limit int) ([]view.Entry, error) {
	found := []view.Entry{}
	for entry, err := range g.Client.History(ctx, g.Member, ledger, *span) {
		if err != nil {
			return found, err
		}
		if found, span.From = append(found, view.OfEntry(entry)...), entry.Next(); len(found) >= limit {
			break
		}
	}
	return found, nil
}
