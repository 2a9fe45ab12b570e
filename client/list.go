package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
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
	// IsBalance tells a balance from a record that is a number. It is set only by a listing with Kinds.
	IsBalance bool
}

// Listing says which keys are wanted.
type Listing struct {
	// Prefix is a ledger's name, a slash, and the beginning of contract/rest.
	Prefix string
	// Cursor is a page's Next, to go on after it. It is good only for the same signer and prefix.
	Cursor string
	// Limit is the most keys in all. Zero means no limit.
	Limit int
	// Kinds has each value say whether it is a balance. It needs a ledger of format 5.
	Kinds bool
	// SkipUnjudged passes over a key on which the contract's read rule fails, as Changes does. Otherwise, and on a ledger
	// before format 8, such a key fails the listing.
	SkipUnjudged bool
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
	ledger, _, _ := strings.Cut(listing.Prefix, "/")
	return listPages(ctx, c, signer, listing, func(answer *wire.Answer, at Moment, next string) (*Page, int) {
		page := &Page{At: at, Next: next}
		for _, entry := range answer.GetPage().GetEntries() {
			page.Values = append(page.Values, Value{Key: ledger + "/" + entry.Key, JSON: entry.Json, At: at, IsBalance: entry.Balance})
		}
		return page, len(page.Values)
	})
}

// listPages asks for each page of a listing. read makes one of an answer, and says how much it counts against the limit.
func listPages[P any](
	ctx context.Context, c *Client, signer Signer, listing Listing, read func(_ *wire.Answer, at Moment, next string) (*P, int),
) iter.Seq2[*P, error] {
	return func(yield func(*P, error) bool) {
		for rest := listing; ; {
			answer, err := c.askForPage(ctx, signer, rest)
			if err != nil {
				yield(nil, err)
				return
			}
			rest.Cursor = base64.RawURLEncoding.EncodeToString(answer.GetAnswer().GetPage().GetCursor())
			page, count := read(answer.GetAnswer(), momentAfter(answer), rest.Cursor)
			if !yield(page, nil) || rest.Cursor == "" || rest.Limit > 0 && count >= rest.Limit {
				return
			}
			rest.Limit = max(rest.Limit-count, 0)
		}
	}
}

func (c *Client) askForPage(ctx context.Context, signer Signer, listing Listing) (receipt.Statement, error) {
	ledger, prefix, _ := strings.Cut(listing.Prefix, "/")
	cursor, err := base64.RawURLEncoding.DecodeString(listing.Cursor)
	asked := &wire.ListQuery{Prefix: prefix, Cursor: cursor, Limit: uint32(min(listing.Limit, limits.ListPageKeys))}
	asked.Kinds = listing.Kinds
	switch {
	case err != nil:
		err = fmt.Errorf("%.80q is not the cursor of a listing", listing.Cursor)
	case listing.Limit < 0:
		err = errors.New("the limit of a listing cannot be negative")
	default:
		err = request.CheckList(asked)
	}
	if err != nil {
		return receipt.Statement{}, rejected(contract.Invalid, "", err)
	}
	answer, err := c.query(ctx, ledger, signer, &wire.Query{List: asked})
	if failure, ok := errors.AsType[*Error](err); !ok || failure.Code != contract.Failed || !listing.SkipUnjudged {
		return answer, err
	}
	now, unanswered := c.Status(ctx, signer, ledger, signer.Name, "-")
	if unanswered != nil || !rule.UnjudgedKeysSkipped.In(now.Statement.Header().Format()) {
		return answer, cmp.Or(unanswered, err)
	}
	asked = proto.CloneOf(asked)
	asked.SkipUnjudged = true
	return c.query(ctx, ledger, signer, &wire.Query{List: asked})
}
