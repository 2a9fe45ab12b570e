package drive

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/tools/promises/record"
)

const (
	bookEvery = 1500 * time.Millisecond
	// booksAtOnce is how many of a shelf's books are brought up to date in each round.
	booksAtOnce = 3
	// listsBetweenBooks is how many listings of a shelf go by before new books are begun from one.
	listsBetweenBooks = 8
)

// shelf is a prefix that a member lists again and again. If it is booked, it holds only balances.
type shelf struct {
	asker, prefix string
	booked        bool
}

// bookkeeper stores nothing but a book and the cursor at which it ends.
type bookkeeper struct {
	*record.Book
	asker  string
	cursor client.Cursor
}

func (r *run) shelves() []shelf {
	if r.lossy {
		return nil
	}
	all := []shelf{{r.record.Member, balances, true}, {auditor, "fx/desk/position/", true}, {auditor, "customs/office/duty/", true}}
	for _, ledger := range ledgers {
		probe := ledger + "/probe/"
		all = append(all, shelf{auditor, probe + "pot", true}, shelf{auditor, probe + "vault", true})
	}
	return append(all, shelf{r.record.Member, "title/probe/", false}, shelf{auditor, "customs/probe/" + record.MarkPrefix, false})
}

// keepBooks lists a shelf, begins books from some of the listings, and goes on with them by statements.
func (r *run) keepBooks(ctx context.Context, s shelf) {
	var own []*bookkeeper
	for listed := 0; ctx.Err() == nil; time.Sleep(bookEvery) {
		listing, values, err := r.listing(ctx, s)
		r.expectAnswer(ctx, "a listing of "+s.prefix, err)
		if err != nil {
			continue
		}
		r.mu.Lock()
		r.record.Listings = append(r.record.Listings, listing)
		for _, value := range values {
			if s.booked && listed%listsBetweenBooks == 0 {
				balance := must(strconv.ParseInt(string(value.JSON), 10, 64))
				opening := record.Statement{Closing: balance, Sent: listing.Sent, Done: listing.Done}
				k := &bookkeeper{&record.Book{Key: value.Key, Statements: []record.Statement{opening}}, s.asker, value.At.Cursor}
				own, r.keepers, r.record.Books = append(own, k), append(r.keepers, k), append(r.record.Books, k.Book)
			}
		}
		r.mu.Unlock()
		listed++
		for range min(booksAtOnce, len(own)) {
			r.expectAnswer(ctx, "a statement of "+own[0].Key, r.update(ctx, own[0]))
			own = append(own[1:], own[0])
		}
	}
}

// expectAnswer allows a question to fail only as it may in an outage.
func (r *run) expectAnswer(ctx context.Context, what string, err error) {
	if err != nil && ctx.Err() == nil {
		r.expect(record.Answered, fmt.Sprintf("%s (%v)", what, err), answer(err), "unavailable", "overloaded")
	}
}

func (r *run) listing(ctx context.Context, s shelf) (record.Listing, []client.Value, error) {
	listing := record.Listing{Asker: s.asker, Prefix: s.prefix, Values: record.State{}, Sent: time.Now()}
	var values []client.Value
	for page, err := range r.spare.List(ctx, r.signers[s.asker], client.Listing{Prefix: s.prefix}) {
		if err != nil {
			return listing, nil, err
		}
		values = append(values, page.Values...)
	}
	for _, value := range values {
		listing.Values[value.Key] = string(value.JSON)
	}
	listing.Done = time.Now()
	return listing, values, nil
}

// update adds a statement to a book, unless it breaks off.
func (r *run) update(ctx context.Context, k *bookkeeper) error {
	statement := record.Statement{Sent: time.Now()}
	var sheets []*client.Sheet
	for sheet, err := range r.spare.Statement(ctx, r.signers[k.asker], k.Key, client.Period{From: client.Bound{Cursor: k.cursor}}) {
		if err != nil {
			return err
		}
		sheets = append(sheets, sheet)
		for _, c := range sheet.Changes {
			statement.Changes = append(statement.Changes, record.Change{
				Root: c.Root, Call: c.Submitter + "/" + c.ID, Amount: c.Amount, Balance: c.Balance,
			})
		}
	}
	last := sheets[len(sheets)-1]
	statement.Opening, statement.Closing, statement.Done = sheets[0].Opening, last.Closing, time.Now()
	k.Statements, k.cursor = append(k.Statements, statement), last.To.Cursor
	return nil
}

// closeBooks brings every book to the present.
func (r *run) closeBooks(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, k := range r.keepers {
		group.Go(func() error { return r.update(ctx, k) })
	}
	return group.Wait()
}

// pry has a member ask for what is not its own. The refusal must not tell whether the key exists.
func (r *run) pry(ctx context.Context) {
	stranger := r.signers[member(2)]
	keys := []string{balances + account(0) + "/USD", balances + account(accounts) + "/USD", "cash/probe/vault", "cash/probe/none"}
	for _, key := range keys {
		got := succeeded
		for _, err := range r.spare.Statement(ctx, stranger, key, client.Period{}) {
			got = answer(err)
			break
		}
		r.expect(record.Private, "a stranger's statement of "+key, got, "unauthorized")
	}
}
