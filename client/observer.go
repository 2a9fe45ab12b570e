package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// An observer is sent a member's permits, which it could show to a validator. That gains it nothing while it is sent every block
// anyway, but it would once it has been removed. So a client asks the validators every minute who the observers are.

const (
	// observersWait is how long the validators have to name the observers, and then an observer has to say that it is ready.
	observersWait = 2 * time.Second
	// observerRest is how long an observer is left alone after it has failed, or has been found missing.
	observerRest = 10 * time.Second
)

// Observers returns a ledger's observers, in the order of their names. An honest validator is among those who have
// named each. An observer answers as a validator does, but takes no calls or queries. It is alone in its Set.
func (c *Client) Observers(ctx context.Context, ledger string) ([]*Validator, error) {
	observers, _, err := c.askObservers(ctx, ledger)
	return observers, err
}

var errFewNamedObservers = errors.New("too few validators have said who its observers are")

// askObservers also says whether there are no others. That takes a quorum, since those who lie may leave one out.
func (c *Client) askObservers(ctx context.Context, ledger string) (_ []*Validator, all bool, _ error) {
	for {
		validators, err := c.Validators(ledger)
		if err != nil {
			return nil, false, err
		}
		set, heard := validators[0].set, healths(ctx, validators)
		if slices.ContainsFunc(heard, func(health *wire.HealthResponse) bool { return health.Epoch > set.Epoch }) {
			c.discover(ctx, ledger)
			if c.Trust().Validators(ledger) != set {
				continue
			}
		}
		if len(heard) < set.Witnesses() {
			return nil, false, refused(contract.Unavailable, ledger, errFewNamedObservers)
		}
		return c.ObserversIn(set, heard), len(heard) >= set.Quorum(), nil
	}
}

// healths returns what those of a set's validators say who have caught up. It waits for no more than a quorum.
func healths(ctx context.Context, validators []*Validator) (heard []*wire.HealthResponse) {
	ctx, cancel := Within(ctx, observersWait, validators...)
	defer cancel()
	replies := make(chan *wire.HealthResponse, len(validators))
	for _, v := range validators {
		go func() {
			health, _ := v.Health(ctx) // It is nil for one that is silent.
			replies <- health
		}()
	}
	for range validators {
		if health := <-replies; health.Answers() {
			heard = append(heard, health)
		}
		if len(heard) == validators[0].set.Quorum() {
			break
		}
	}
	return heard
}

// ObserversIn is Observers for one who has asked a set's validators for their health already. A reply may be nil.
func (c *Client) ObserversIn(set *wire.ValidatorSet, replies []*wire.HealthResponse) (observers []*Validator) {
	sayers := map[string]int{}
	for _, health := range replies {
		named := map[string]*wire.Validator{}
		for _, o := range health.GetObservers()[:min(len(health.GetObservers()), limits.Observers)] {
			named[fmt.Sprintf("%q %q %x", o.GetName(), o.GetApiAddress(), o.GetNodeKey())] = o
		}
		for _, key := range slices.Sorted(maps.Keys(named)) {
			sayers[key]++
			if sayers[key] != set.Witnesses() {
				continue
			}
			alone := &wire.ValidatorSet{Ledger: set.Ledger, Epoch: set.Epoch, Validators: []*wire.Validator{named[key]}}
			observers = append(observers, &Validator{
				Validator: named[key], client: c, ledger: set.Ledger, set: alone, conn: c.conn(named[key]),
			})
		}
	}
	slices.SortFunc(observers, func(a, b *Validator) int { return strings.Compare(a.Name, b.Name) })
	return observers
}

// Observer is Observers for the one of a name. If the ledger has none, the error is rejected as not found.
func (c *Client) Observer(ctx context.Context, ledger, name string) (*Validator, error) {
	observers, all, err := c.askObservers(ctx, ledger)
	if err != nil {
		return nil, err
	}
	names := []string{}
	for _, observer := range observers {
		names = append(names, observer.Name)
		if observer.Name == name {
			return observer, nil
		}
	}
	if !all {
		return nil, refused(contract.Unavailable, ledger, errFewNamedObservers)
	}
	return nil, rejected(contract.NotFound, ledger, fmt.Errorf("it has no observer %.80q, only %q", name, names))
}

// chosen is what a client has last found of the observer that Config names for a ledger.
type chosen struct {
	mu       sync.Mutex
	observer *Validator
	// err is why there is none. ready says that it was keeping up with its ledger.
	err   error
	ready bool
	// until is when to look again, by the wall clock.
	until time.Time
}

var errNoObserver = errors.New("the client's Config names no observer of this ledger")

// observer returns the observer that Config names for a ledger, and whether it is worth asking before the validators.
func (c *Client) observer(ctx context.Context, ledger string) (_ *Validator, ready bool, _ error) {
	found := c.observers[ledger]
	if found == nil {
		return nil, false, rejected(contract.Invalid, ledger, errNoObserver)
	}
	found.mu.Lock()
	defer found.mu.Unlock()
	if left := found.until.Sub(c.now()); left <= 0 || left > freshLife {
		found.observer, found.err = c.Observer(ctx, ledger, c.config.Observers[ledger])
		found.ready = found.err == nil && found.observer.isReady(ctx)
		switch {
		case found.ready:
			found.until = c.now().Add(freshLife)
		case ctx.Err() == nil:
			found.until = c.now().Add(observerRest)
		}
	}
	return found.observer, found.ready, found.err
}

// readyObserver returns the observer to ask before the validators, or nil.
func (c *Client) readyObserver(ctx context.Context, ledger string) *Validator {
	if observer, ready, _ := c.observer(ctx, ledger); ready {
		return observer
	}
	return nil
}

// restObserver has the validators asked in the place of a ledger's observer for a while.
func (c *Client) restObserver(ledger string) {
	found := c.observers[ledger]
	found.mu.Lock()
	defer found.mu.Unlock()
	if rested := c.now().Add(observerRest); rested.Before(found.until) {
		found.until = rested
	}
	found.ready = false
}

func (v *Validator) isReady(ctx context.Context) bool {
	ctx, cancel := Within(ctx, observersWait, v)
	defer cancel()
	health, _ := v.Health(ctx) // It is nil for one that is silent.
	return health.GetReady()
}
