package cli

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/wire"
)

// goneAfter is how long an expelled ledger has to answer before it is left out.
const goneAfter = 3 * time.Second

// withoutGone leaves out the ledgers that do not answer, and that every peer which does answer has expelled. A founder stays in
// the genesis for good, so it would otherwise hold up whatever is asked of every ledger.
func (s *session) withoutGone(ctx context.Context, ledgers []string) []string {
	asker, err := s.asker()
	if err != nil || len(ledgers) == 1 {
		return ledgers
	}
	wait := patience(ctx)
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	// A refresh waits for every validator. One that hangs must not use up its ledger's time to answer.
	refreshing, stop := context.WithTimeout(ctx, wait/2)
	defer stop()
	charters := make([]*wire.Inspection, len(ledgers))
	var asking sync.WaitGroup
	for i, ledger := range ledgers {
		asking.Go(func() {
			s.RefreshLedgers(refreshing, ledger)
			charters[i], _ = watch.Charter(ctx, s.Client, asker, ledger)
		})
	}
	asking.Wait()
	expelled, trusted := map[string]bool{}, map[string]bool{}
	for _, charter := range charters {
		for _, peer := range charter.GetPeers() {
			expelled[peer.Ledger], trusted[peer.Ledger] = expelled[peer.Ledger] || peer.Expelled, trusted[peer.Ledger] || !peer.Expelled
		}
	}
	return slices.DeleteFunc(slices.Clone(ledgers), func(ledger string) bool {
		gone := charters[slices.Index(ledgers, ledger)] == nil && expelled[ledger] && !trusted[ledger]
		if gone {
			fmt.Fprintf(s.notes, "The ledger %s does not answer, and is left out, since the others have expelled it.\n", ledger)
		}
		return gone
	})
}

// patience is how long a ledger has to answer before it may have gone.
func patience(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(goneAfter, time.Until(deadline)/2) // The rest is for the command's own work.
	}
	return goneAfter
}
