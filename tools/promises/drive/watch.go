package drive

import (
	"context"
	"fmt"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/tools/promises/record"
)

const (
	// sitting is how many entries a follower takes before it hangs up, and resumes from its cursor.
	sitting     = 997
	sampleEvery = 500 * time.Millisecond
)

// follower is what a member or the auditor has had of one ledger's history.
type follower struct {
	asker, ledger string
	cursor        client.Cursor
	entries       []record.Entry
}

func entryOf(entry client.Entry) record.Entry {
	return record.Entry{Outcome: entry.GetOutcome(), Event: entry.GetEvent(), Receipt: entry.Receipt()}
}

// watch follows each ledger's history, samples its holds and keeps books, until it is stopped.
func (r *run) watch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	for _, asker := range []string{auditor, r.record.Member} {
		for _, ledger := range ledgers {
			f := &follower{asker: asker, ledger: ledger}
			r.followers = append(r.followers, f)
			watchers.Go(func() {
				if err := r.follow(ctx, f, true); ctx.Err() == nil {
					r.expect(record.Durable, "following "+ledger+" through the faults", fmt.Sprint(err), "no end")
				}
			})
		}
	}
	for _, f := range r.feeds {
		watchers.Go(func() {
			if err := r.readFeed(ctx, f, true); ctx.Err() == nil {
				r.expect(record.Fed, "following the changes of "+f.Ledger+" through the faults", fmt.Sprint(err), "no end")
			}
		})
	}
	for _, shelf := range r.shelves() {
		watchers.Go(func() { r.keepBooks(ctx, shelf) })
	}
	for _, ledger := range ledgers {
		for seat := range mostSeats {
			watchers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(sampleEvery) {
					r.sampleHolds(ctx, ledger, seat)
				}
			})
		}
	}
	return func() {
		cancel()
		watchers.Wait()
	}
}

func (r *run) follow(ctx context.Context, f *follower, forever bool) error {
	via := r.main
	if r.observed && f.asker != auditor {
		via = r.spare
	}
	for more := true; more; {
		more = false
		span := client.Range{From: f.cursor, Follow: forever, Everyone: f.asker == auditor, Pace: 50 * time.Millisecond}
		for entry, err := range via.History(ctx, r.signers[f.asker], f.ledger, span) {
			if r.lossy && answer(err) == "foreign_cursor" && f.entries != nil {
				f.entries, f.cursor, more = nil, client.Cursor{}, true // It has been told of a loss, and begins again.
				break
			}
			if err != nil {
				return fmt.Errorf("the history of %s from %v: %w", f.ledger, f.cursor, err)
			}
			f.entries, f.cursor = append(f.entries, entryOf(entry)), entry.Next()
			more = len(f.entries)%sitting == 0
			if more {
				break
			}
		}
	}
	return nil
}

// catchUp brings the followers to the present.
func (r *run) catchUp(ctx context.Context) error {
	for _, f := range r.followers {
		if err := r.follow(ctx, f, false); err != nil {
			return err
		}
		if f.asker == auditor {
			r.record.Followed = append(r.record.Followed, f.entries...)
		} else {
			r.record.MemberFollowed = append(r.record.MemberFollowed, f.entries...)
		}
	}
	return nil
}

func (r *run) sampleHolds(ctx context.Context, ledger string, seat int) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	validators := must(r.main.Validators(ledger))
	if seat >= len(validators) {
		return
	}
	validator := validators[seat]
	inspection, _ := validator.Inspect(ctx, r.signers[auditor])
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, root := range inspection.GetRoots() {
		if age := time.Duration(root.GetOldestMs()) * time.Millisecond; age > longDeadline {
			r.record.Overdue = append(r.record.Overdue, record.Overdue{
				Ledger: ledger, Validator: validator.Name, Root: root.Root, At: time.UnixMilli(inspection.TimeMs), Age: age,
				Seats: len(validators),
			})
		}
	}
}
