package connector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

const (
	// A witness audits this often, and at once if the outside system comes back or the port stops.
	reviewEvery = 3 * time.Second
	// It rests this many times as long as the quicker of its last two audits, if that is longer. One alone may have met a pause.
	reviewRest = 10
	// reviewAgain follows an audit that has failed. One that was slow to fail is followed by as long again, up to reviewEvery.
	reviewAgain = 500 * time.Millisecond
	// reviewTimeout is for books that must be read from the first id. It doubles whenever it has not been enough.
	reviewTimeout = 10 * time.Minute
)

// review tells the ledger whether the books reconcile. A quorum that says no stops the port, and one that says yes resumes it.
func (r *run) review(ctx context.Context) {
	var noted []string
	var known doubt
	var lastReading time.Duration
	depth, timeout := wary, reviewTimeout
	for ctx.Err() == nil {
		began, breaks := time.Now(), r.breaks()
		reviewing, cancel := context.WithTimeout(ctx, timeout)
		audit, err := r.audit(reviewing, depth)
		if err == nil && isBeingAccounted(audit.Status) && len(audit.Findings) > 0 { // Only a thorough one names deals.
			audit, err = r.audit(reviewing, thorough)
		}
		if errors.Is(err, ErrOtherPlace) {
			audit, err = r.displaced(reviewing, err)
		}
		if reviewing.Err() != nil {
			timeout *= 2
		}
		cancel()
		r.troubles.note(ctx, auditing, err)
		took := time.Since(began)
		rest := max(reviewAgain, took+min(took, reviewEvery))
		if err == nil {
			rest, lastReading = max(reviewEvery, reviewRest*min(audit.reading, lastReading)), audit.reading
			if len(audit.Findings) == 0 {
				depth = routine
			}
			r.assure(audit, breaks, rest)
			r.testifyAndSearch(ctx, audit, &known)
			for _, note := range audit.Notes {
				if !slices.Contains(noted, note) {
					r.troubles.log.Warn(note)
				}
			}
			noted = audit.Notes
		}
		if err == nil && r.breaks() != breaks {
			r.suspect.raise()
		}
		select {
		case <-time.After(rest - time.Since(began)):
		case <-r.suspect:
		case <-ctx.Done():
		}
	}
}

// displaced is the audit of a system whose address has come to lead to another. A witness that was given a wrong address from the
// start has nothing to say of the port.
func (r *run) displaced(ctx context.Context, cause error) (*Audit, error) {
	status, err := r.Status(ctx)
	if err := cmp.Or(err, r.checkPlace(status.GetPort().GetPlace(), r.place)); err != nil {
		return nil, err
	}
	return &Audit{Status: status, Findings: []Finding{{Kind: Problem, Text: cause.Error()}}, displaced: true}, nil
}

// assure lets the answers to tries through until the next audit is overdue, if this one has reconciled.
func (r *run) assure(audit *Audit, breaks uint64, rest time.Duration) {
	var until time.Time
	if len(audit.Findings) == 0 {
		until = time.Now().Add(rest + max(overdueAfter, overdueTimes*audit.reading) + r.pace.Lag)
	}
	r.assurance.set(breaks, until)
}

func (r *run) testify(ctx context.Context, audit *Audit, doubtedFrom []byte) {
	reconciles := len(audit.Findings) == 0
	if !reconciles {
		last := audit.Findings[len(audit.Findings)-1]
		r.troubles.mention(ctx, "the books differ, so the port must take no new deals",
			fmt.Errorf("%d findings, such as: %v", len(audit.Findings), last))
	}
	verdict := &wire.PortAudit{Review: audit.Status.Review, Reconciles: reconciles, LeftOut: audit.LeftOut, DoubtedFrom: doubtedFrom}
	verdict.Account = audit.account()
	r.exchange(ctx, client.PortReport{Audit: verdict})
}
