package drive

import (
	"context"
	"fmt"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/tools/promises/record"
)

// feedSitting is how many blocks a reader of changes takes before it hangs up, and resumes from its cursor.
const feedSitting = 41

type feedReader struct {
	*record.Feed
	first, cursor client.Cursor
}

// openFeeds takes cursors, while the ledgers are still in their first state.
func (r *run) openFeeds(ctx context.Context) error {
	for _, ledger := range ledgers {
		var cursor client.Cursor
		for block, err := range r.main.Changes(ctx, r.signers[auditor], ledger, client.ChangeRange{}) {
			if err != nil {
				return fmt.Errorf("the first changes of %s: %w", ledger, err)
			}
			cursor = block.At.Cursor
		}
		for _, asker := range []string{auditor, r.record.Member} {
			feed := &record.Feed{Asker: asker, Ledger: ledger, Opened: time.Now()}
			r.feeds, r.record.Feeds = append(r.feeds, &feedReader{feed, cursor, cursor}), append(r.record.Feeds, feed)
		}
	}
	return nil
}

func (r *run) readFeed(ctx context.Context, f *feedReader, forever bool) error {
	for blocks := feedSitting; blocks == feedSitting; {
		blocks = 0
		span := client.ChangeRange{From: f.cursor, Follow: forever}
		for block, err := range r.spare.Changes(ctx, r.signers[f.Asker], f.Ledger, span) {
			if r.lossy && answer(err) == "foreign_cursor" && f.cursor != f.first {
				f.Deals, f.cursor, blocks = nil, f.first, feedSitting // It has been told of a loss, and begins again.
				break
			}
			if err != nil {
				return fmt.Errorf("the changes of %s from %v: %w", f.Ledger, f.cursor, err)
			}
			for _, deal := range block.Deals {
				if !deal.IsNotice() || len(deal.Records)+len(deal.Postings) > 0 {
					f.Deals = append(f.Deals, dealOf(deal))
				}
			}
			f.cursor, blocks = block.At.Cursor, blocks+1
			if blocks == feedSitting {
				break
			}
		}
	}
	return nil
}

func dealOf(shown client.Deal) record.Deal {
	deal := record.Deal{Call: shown.Submitter + "/" + shown.ID, Records: record.State{}, Postings: map[string]record.Change{}}
	for _, write := range shown.Records {
		deal.Records[write.Key] = string(write.JSON)
	}
	for _, posting := range shown.Postings {
		deal.Postings[posting.Key] = record.Change{Amount: deal.Postings[posting.Key].Amount + posting.Amount, Balance: posting.Balance}
	}
	for _, event := range shown.Events {
		if event.Name == record.EventName {
			deal.Events = append(deal.Events, string(event.Data))
		}
	}
	return deal
}

// closeFeeds brings every feed to the present.
func (r *run) closeFeeds(ctx context.Context) error {
	for _, f := range r.feeds {
		if err := r.readFeed(ctx, f, false); err != nil {
			return err
		}
	}
	return nil
}
