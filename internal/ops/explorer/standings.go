package explorer

import (
	"context"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

const standingPatience = 5 * time.Second

// decision names one commit, even if a cut has let its id be used again.
type decision struct {
	submitter, id string
	atMs          int64
}

func (d *deal) decision() decision { return decision{d.Signers[0], d.ID, d.AtMs} }

// standings has what a root has last said of the commits that are listed. History shows only that they were decided, and not
// whether the other ledgers have applied them since.
type standings struct {
	mu    sync.Mutex
	known map[decision]*wire.Outcome
}

// amend brings commits from history up to date.
func (s *standings) amend(deals []deal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range deals {
		d := &deals[i]
		if d.Status != committed {
			continue
		}
		if now := s.known[d.decision()]; len(now.GetDroppedBy()) > 0 {
			d.Status, d.Unheard = split, true
		} else if now.GetStatus() == wire.Status_STATUS_COMMITTED {
			d.Applied, d.LookedUp = now.Applied, true
		}
	}
}

// askStandings asks the feed's ledger about those of its listed commits that may have changed, and forgets the unlisted ones.
// It also forgets that a commit was not applied if the ledger no longer answers.
func (f *feed) askStandings(ctx context.Context, listed []deal) {
	ctx, cancel := context.WithTimeout(ctx, standingPatience)
	defer cancel()
	s, known, open := &f.standings, map[decision]*wire.Outcome{}, []decision{}
	s.mu.Lock()
	for _, d := range listed {
		if d.Root != f.ledger || d.Status != committed && d.Status != split {
			continue
		}
		last := s.known[d.decision()]
		settled := last != nil && !awaited(last)
		if settled {
			known[d.decision()] = last
		}
		// A cut that supersedes another may mend a split.
		if len(last.GetDroppedBy()) > 0 || !settled && d.Status == committed && !d.Applied {
			open = append(open, d.decision())
		}
	}
	s.mu.Unlock()
	answers := make([]*client.Outcome, len(open))
	var asking sync.WaitGroup
	for i, commit := range open {
		asking.Go(func() {
			if known, err := f.client.Statuses(ctx, f.viewer, f.ledger, commit.submitter, commit.id); err == nil {
				answers[i] = known[0]
			}
		})
	}
	asking.Wait()
	for i, answer := range answers {
		if answer != nil {
			known[open[i]] = answer.Outcome
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.known = known
}

func awaited(outcome *wire.Outcome) bool {
	return outcome.Status == wire.Status_STATUS_COMMITTED && !outcome.Applied && len(outcome.DroppedBy) == 0
}
