package devnet

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"harbourline.example/calltree/internal/testing/devnet/faultproxy"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

// admittedFile is in an observer's folder once its ledger has admitted it.
const admittedFile = "admitted"

// startObservers runs those that the folder has, and as many more as the ledgers are to have.
func (n *Network) startObservers(ctx context.Context) error {
	return each(n.Ledgers(), func(ledger string) error {
		for i := 0; ; i++ {
			name := fmt.Sprintf("%s-o%d", ledger, i)
			if _, err := os.Stat(filepath.Join(n.Dir, validatorsFolder, name)); err != nil && i >= n.config.Observers {
				return each(n.observers(ledger), func(v *seated) error { return v.awaitFirstStart(ctx) })
			}
			if err := n.startObserver(ctx, name, faultproxy.Place{Ledger: ledger, Seat: faultproxy.FirstObserver + i}); err != nil {
				return fmt.Errorf("observer %s: %w", name, err)
			}
		}
	})
}

func (n *Network) startObserver(ctx context.Context, name string, place faultproxy.Place) error {
	dir := filepath.Join(n.Dir, validatorsFolder, name)
	if _, err := os.Stat(dir); err != nil {
		host, _, _ := net.SplitHostPort(n.seats(place.Ledger)[0].public.ApiAddress)
		backup, err := n.backupIf(place.Seat == faultproxy.FirstObserver)
		if err != nil {
			return err
		}
		if _, err := n.create(name, place.Ledger, host, false, backup); err != nil {
			return err
		}
	}
	v, err := n.load(name, place)
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(dir, admittedFile)); err != nil {
		if err := n.Enact(ctx, &wire.Proposal{Ledger: place.Ledger, Change: &wire.Proposal_Observer{Observer: v.public}}); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(dir, admittedFile), nil, 0o600); err != nil {
			return err
		}
		v.fresh = true
	}
	n.mu.Lock()
	n.ledgers[place.Ledger].observers = append(n.ledgers[place.Ledger].observers, v)
	n.mu.Unlock()
	return v.restart("")
}

// awaitFirstStart does not wait for an observer that has run before, since a proposal may have removed it.
func (v *seated) awaitFirstStart(ctx context.Context) error {
	if !v.fresh {
		return nil
	}
	if err := v.await(ctx, func(h validator.Health) bool { return h.Ready }); err != nil || !v.network.config.Rewinds {
		return err
	}
	return v.keepRunningCopy()
}

func (n *Network) observers(ledger string) []*seated {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.ledgers[ledger].observers)
}

func (n *Network) allObservers() (observers []*seated) {
	for _, ledger := range n.Ledgers() {
		observers = append(observers, n.observers(ledger)...)
	}
	return observers
}

// Observers returns the observers, by ledger. Their seats are -1.
func (n *Network) Observers() (described []Validator) {
	for _, v := range n.allObservers() {
		observer := v.describe()
		observer.Seat = -1
		described = append(described, observer)
	}
	return described
}
