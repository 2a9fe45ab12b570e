package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client/internal/courier"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// A client hears from a commit's participants that they have applied it, before the root has put that in a block. The root's
// answers must not take that back. So a client remembers what it has heard until the root says the same, and a client that has
// not heard it waits for the root's word when it asks about a commit, since another client may have.
//
// But the root does take "applied" back if a participant's cut may have lost the commit, and its answer does not say why. So what
// was heard counts only against blocks made within moments of the decision. Losing blocks, cutting and having the root accept
// that takes far longer.

const (
	// confirmWithin is longer than a participant takes to bring its word to a new leader.
	confirmWithin = 3 * time.Second
	// heardLife is how long the participants' word is kept, if the session that would have brought the root's has ended.
	heardLife = time.Minute
)

// heard has the commits that their participants have applied, and of which the root has not yet said so.
type heard struct {
	commits map[flightKey]heardCommit
	sweptAt time.Time
}

type heardCommit struct {
	height uint64
	cuts   uint32
	// old is set by one sweep, and the next forgets it.
	old bool
}

func (h *heard) sweep(now time.Time) {
	if now.Sub(h.sweptAt) < heardLife {
		return
	}
	h.sweptAt = now
	maps.DeleteFunc(h.commits, func(_ flightKey, commit heardCommit) bool { return commit.old })
	for key, commit := range h.commits {
		commit.old = true
		h.commits[key] = commit
	}
}

// complete marks a new outcome as applied, if its participants have said that it is, and its root may not have heard that yet.
func (h *heard) complete(o *Outcome) {
	if !o.unconfirmed() || len(o.Signers) == 0 || o.Statement.Header().TimeMs-o.DecidedMs > confirmWithin.Milliseconds() {
		return
	}
	commit, ok := h.commits[flightKey{o.Signers[0], o.Id, ""}]
	if ok && commit.height == o.Height && commit.cuts == o.Statement.Header().Cuts {
		o.Outcome = proto.CloneOf(o.Outcome)
		o.Applied = true
	}
}

func (o *Outcome) unconfirmed() bool {
	return o.Status == wire.Status_STATUS_COMMITTED && !o.Applied && len(o.DroppedBy) == 0
}

// acknowledged takes commits that all their participants have applied.
func (r *route) acknowledged(commits []courier.Commit) {
	r.watchCuts()
	for _, commit := range commits {
		key := flightKey{commit.Submitter, commit.ID, ""}
		f := r.calls.applying[key]
		if f != nil && f.outcome.Height == commit.Height && f.outcome.Statement.Header().Cuts == commit.Cuts {
			r.calls.heard.commits[key] = heardCommit{height: commit.Height, cuts: commit.Cuts}
			f.finish(nil, nil)
		}
	}
}

// confirmed asks a root for some outcomes. It asks again, for a short time, while a commit in the first answer is not known to
// be applied. If it cannot, the last answer stands.
func (c *Client) confirmed(ctx context.Context, ask func(context.Context) (receipt.Statement, error)) ([]*Outcome, error) {
	outcomes, err := c.outcomesOf(ask(ctx))
	if err != nil {
		return nil, err
	}
	var awaited []int
	for n, outcome := range outcomes {
		if outcome.unconfirmed() {
			awaited = append(awaited, n)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	for pause := time.Duration(0); len(awaited) > 0; pause = min(2*pause+backoffFirst, confirmWithin/8) {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return outcomes, nil
		}
		later, err := c.outcomesOf(ask(ctx))
		if stoppedAtCut(err) {
			return nil, err
		} else if err != nil {
			break
		}
		outcomes, awaited = later, slices.DeleteFunc(awaited, func(n int) bool { return !later[n].unconfirmed() })
	}
	return outcomes, nil
}

func (c *Client) outcomesOf(answer receipt.Statement, err error) (outcomes []*Outcome, _ error) {
	if err != nil {
		return nil, err
	}
	for _, outcome := range answer.GetAnswer().Outcomes {
		outcomes = append(outcomes, &Outcome{Outcome: outcome, Statement: answer})
	}
	done := make(chan struct{})
	complete := func(r *route, _ time.Time) {
		for _, outcome := range outcomes {
			r.calls.heard.complete(outcome)
		}
		close(done)
	}
	if slices.ContainsFunc(outcomes, (*Outcome).unconfirmed) && c.post(answer.Header().Ledger, complete) == nil {
		<-done
	}
	return outcomes, nil
}
