package connector

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

const (
	// A witness audits this often, and at once if the outside system comes back or the port stops.
	reviewEvery = 3 * time.Second
	// It rests this many times as long as an audit has taken, if that is longer.
	reviewRest = 10
	// reviewTimeout is for books that must be read from the first id.
	reviewTimeout = 10 * time.Minute
)

// review tells the ledger whether the books reconcile. A quorum that says no stops the port, and one that says yes resumes it.
func (r *run) review(ctx context.Context) {
	var noted []string
	for ctx.Err() == nil {
		began := time.Now()
		reviewing, cancel := context.WithTimeout(ctx, reviewTimeout)
		audit, err := r.audit(reviewing, false)
		cancel()
		r.troubles.note(ctx, auditing, err)
		rest := reviewEvery
		if err == nil {
			rest = max(rest, reviewRest*audit.reading)
			r.testify(ctx, audit)
			for _, note := range audit.Notes {
				if !slices.Contains(noted, note) {
					r.troubles.log.Warn(note)
				}
			}
			noted = audit.Notes
		}
		select {
		case <-time.After(rest - time.Since(began)):
		case <-r.suspect:
		case <-ctx.Done():
		}
	}
}

func (r *run) testify(ctx context.Context, audit *Audit) {
	reconciles := len(audit.Findings) == 0
	if !reconciles {
		last := audit.Findings[len(audit.Findings)-1]
		r.troubles.mention(ctx, "the books differ, so the port must take no new deals",
			fmt.Errorf("%d findings, such as: %v", len(audit.Findings), last))
	}
	verdict := &wire.PortAudit{Review: audit.Status.Review, Reconciles: reconciles, LeftOut: audit.LeftOut}
	r.exchange(ctx, client.PortReport{Audit: verdict})
}
