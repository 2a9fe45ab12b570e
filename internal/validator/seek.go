package validator

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/internal/ledger"
)

const seekEvery = 5 * time.Second

// seekUnreachable looks for the handovers of the ledgers that do not answer, since all the validators that are known of one may
// have left. It reads the operator's checkpoint, and asks a validator of some third ledger and one of those that may have left.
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
		var asking sync.WaitGroup
		for _, name := range *silent {
			asking.Go(func() { n.askLeaver(ctx, name) })
			n.askThirdLedger(ctx, name, thirds)
		}
		asking.Wait()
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

func (n *node) askLeaver(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, seekEvery)
	defer cancel()
	if err := n.mesh.SeekAtLeaver(ctx, name, rand.IntN(max(n.mesh.Validators(name).Seats(), 1))); err != nil {
		n.Log.Debug("cannot ask a leaver for its ledger's handovers", "of", name, "error", err)
	}
}

// unmet returns the ledgers that may not know this validator. A founder that still has its seat is in every set that they know.
func (n *node) unmet(view *ledger.View) (names []string) {
	if n.Ledger.GetValidators().Seat(n.self[:]) >= 0 {
		return nil
	}
	for name, peer := range view.Peers {
		if !peer.Expelled && !n.mesh.HasMet(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
