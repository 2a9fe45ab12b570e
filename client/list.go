package client

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// Moment is a certified place in a ledger's history.
type Moment struct {
	// Height and Time are those of the last block that the moment includes. A statement that begins at a height with no
	// mark does not learn that block's time, and leaves it zero.
	Height uint64
	Time   time.Time
	// Cursor begins a statement there, with nothing missed or counted twice.
	Cursor Cursor
}

func momentAfter(leaf receipt.Statement) Moment {
	return Moment{Height: leaf.Header().Height, Time: timeOf(leaf.Header()), Cursor: Entry{leaf}.Next()}
}

func timeOf(header *wire.Header) time.Time { return time.UnixMilli(header.TimeMs).UTC() }

// Value is a committed key as one block left it.
type Value struct {
	// Key is ledger/contract/rest.
	Key string
	// JSON is nil if there is no such key. A balance is a number.
	JSON json.RawMessage
	At   Moment
}

// Listing says which keys are wanted.
type Listing struct {
	// Prefix is a ledger's name, a slash, and the beginning of contract/rest.
	Prefix string
	// Cursor is a page's Next, to go on after it. It is good only for the same signer and prefix.
	Cursor string
	// Limit is the most keys in all. Zero means no limit.
	Limit int
}

// Page is one certified part of a listing. Each is read afresh, so pages have different heights.
type Page struct {
	// Values are in the order of their keys. There may be none, even if more pages follow.
	Values []Value
	At     Moment
	// Next goes on after this page, or is empty if the listing is complete.
	Next string
}

// List yields the keys under a prefix that the signer may read, in pages. It ends at the first error. It waits for each page
// until the context's deadline, or else for DefaultPatience, and longer for a page that is arriving.
func (c *Client) List(ctx context.Context, signer Signer, listing Listing) iter.Seq2[*Page, error] {
	return func(yield func(*Page, error) bool) {
		for rest := listing; ; {
			page, err := c.listPage(ctx, signer, rest)
			if !yield(page, err) || err != nil || page.Next == "" {
				return
			}
			if rest.Cursor = page.Next; rest.Limit > 0 {
				if rest.Limit -= len(page.Values); rest.Limit <= 0 {
					return
				}
			}
		}
	}
}

func (c *Client) listPage(ctx context.Context, signer Signer, listing Listing) (*Page, error) {
	ledger, prefix, _ := strings.Cut(listing.Prefix, "/")
	cursor, err := base64.RawURLEncoding.DecodeString(listing.Cursor)
	asked := &wire.ListQuery{Prefix: prefix, Cursor: cursor, Limit: uint32(min(listing.Limit, limits.ListPageKeys))}
	switch {
	case err != nil:
		err = fmt.Errorf("%.80q is not the cursor of a listing", listing.Cursor)
	case listing.Limit < 0:
		err = errors.New("the limit of a listing cannot be negative")
	default:
		err = request.CheckList(asked)
	}
	if err != nil {
		return nil, rejected(contract.Invalid, "", err)
	}
	answer, err := c.query(ctx, ledger, signer, &wire.Query{List: asked})
	if err != nil {
		return nil, err
	}
	listed := answer.GetAnswer().GetPage()
	page := &Page{At: momentAfter(answer), Next: base64.RawURLEncoding.EncodeToString(listed.GetCursor())}
	for _, entry := range listed.GetEntries() {
		page.Values = append(page.Values, Value{Key: ledger + "/" + entry.Key, JSON: entry.Json, At: page.At})
	}
	return page, nil
}
