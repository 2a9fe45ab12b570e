package validator

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

const seekEvery = 5 * time.Second

// seekUnreachable looks for the handovers of the ledgers that do not answer, since all the validators that are known of one may
// have left. It reads the operator's checkpoint, and asks a validator of some third ledger.
func (n *node) seekUnreachable(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(seekEvery):
		}
		r, silent := n.current.Load(), n.unreachable.Load()
		if r == nil || silent == nil || len(*silent) == 0 {
			continue
		}
		var thirds []string
		for name, peer := range r.driver.View().Peers {
			if !peer.Expelled && !slices.Contains(*silent, name) {
				thirds = append(thirds, name)
			}
		}
		n.followCheckpoint(*silent)
		for _, name := range *silent {
			n.askThirdLedger(ctx, name, thirds)
		}
	}
}

func (n *node) followCheckpoint(silent []string) {
	if n.Lineages == nil {
		return
	}
	lineages, err := n.Lineages()
	for _, lineage := range lineages {
		if name := lineage.GetFirst().GetLedger(); slices.Contains(silent, name) {
			err = errors.Join(err, n.mesh.Follow(name, lineage.GetHandovers()))
		}
	}
	if err != nil {
		n.Log.Warn("cannot follow the checkpoint beside the genesis", "error", err)
	}
}

// askThirdLedger chooses at random, so that neither a faulty ledger nor a validator that is down is asked for ever.
func (n *node) askThirdLedger(ctx context.Context, ledger string, thirds []string) {
	if len(thirds) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*seekEvery)
	defer cancel()
	third := thirds[rand.IntN(len(thirds))]
	if err := n.mesh.Seek(ctx, ledger, third, rand.IntN(max(n.mesh.Validators(third).Seats(), 1))); err != nil {
		n.Log.Debug("cannot ask for a ledger's handovers", "of", ledger, "asked", third, "error", err)
	}
}
