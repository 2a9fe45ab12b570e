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
	"harbourline.example/calltree/internal/protocol/released"
)

// Each ledger keeps its own list of revoked keys, so silence never means that a key has not been revoked, or has been. Work
// that concerns every ledger is whole only when each has answered, has been expelled, or has been passed over by name. That
// includes the ledgers that the client does not know, and that another has registered.

// expelledWait is how long a ledger that the others have expelled is given to answer.
const expelledWait = 5 * time.Second

// Roll is what came of asking every ledger.
type Roll struct {
	// Answered are in the order of their names. They include those that the member has no place on: see [KeepsNoDelegates].
	Answered []string
	// Missing says why each has not answered, of those that had to.
	Missing map[string]error
}

// Err names the missing ledgers after some words, or is nil if there are none. It is ErrUnknown, unless the first of them has
// turned the request away or the client could not send it.
func (r Roll) Err(lead string) error {
	names := slices.Sorted(maps.Keys(r.Missing))
	if len(names) == 0 {
		return nil
	}
	first, ok := errors.AsType[*Error](r.Missing[names[0]])
	if !ok {
		first = unknown(CodePending, names[0], r.Missing[names[0]])
	}
	failure := *first
	failure.Ledger, failure.Reason = names[0], fmt.Sprintf("%s %s: %s", lead, strings.Join(names, ", "), first.Reason)
	if failure.Code == contract.Overloaded {
		failure.Kind, failure.Code = ErrUnknown, CodePending
	}
	return asChange(&failure)
}

// KeepsNoDelegates reports whether a ledger has said that it does not know the member, or that its format has no delegates. It
// says so only in words.
func KeepsNoDelegates(err error) bool { return isStranger(err) || needsLaterFormat(err) }

func needsLaterFormat(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Code == contract.Invalid && strings.Contains(failure.Reason, released.NeedsFormat)
}

func isStranger(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Code == contract.Unauthorized && strings.HasSuffix(failure.Reason, " is not a member")
}

// AskEveryLedger calls ask, side by side, for each ledger that is not among those to go without. Ask returns the height of its
// answer, or 0. Each ledger that answers is then asked which others it has registered and expelled.
func (c *Client) AskEveryLedger(
	ctx context.Context, member Signer, without []string, ask func(ctx context.Context, ledger string) (uint64, error),
) Roll {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	roll := &rollCall{known: c.Trust().Ledgers(), without: without, peers: map[string]peerList{}, failures: map[string]error{}}
	var asking sync.WaitGroup
	var mu sync.Mutex
	began := time.Now()
	for _, ledger := range roll.known {
		if slices.Contains(without, ledger) {
			continue
		}
		asking.Go(func() {
			var peers peerList
			height, err := ask(ctx, ledger)
			if isStranger(err) {
				err = nil
			} else if err == nil || KeepsNoDelegates(err) {
				peers, err = c.peersOf(ctx, member, ledger, height)
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				roll.peers[ledger] = peers
			} else {
				roll.failures[ledger] = err
			}
			if roll.awaitsOnlyExpelled() {
				time.AfterFunc(expelledWait-time.Since(began), cancel)
			}
		})
	}
	asking.Wait()
	return roll.result()
}

// peerList says of each ledger that one has registered whether it has expelled that.
type peerList map[string]bool

type rollCall struct {
	known, without []string
	// peers has an entry for each ledger that has answered.
	peers    map[string]peerList
	failures map[string]error
}

// silent returns the known ledgers that have neither answered nor been passed over.
func (r *rollCall) silent() []string {
	return slices.DeleteFunc(slices.Clone(r.known), func(ledger string) bool {
		_, answered := r.peers[ledger]
		return answered || slices.Contains(r.without, ledger)
	})
}

// isExpelled takes the word of all that have answered and have registered a ledger. Those must be no fewer than the silent ones,
// or one faulty ledger could excuse all the others while they cannot be reached.
func (r *rollCall) isExpelled(ledger string) bool {
	expellers := 0
	for _, peers := range r.peers {
		if expelled, registered := peers[ledger]; expelled {
			expellers++
		} else if registered {
			return false
		}
	}
	return expellers > 0 && expellers >= len(r.silent())
}

func (r *rollCall) awaitsOnlyExpelled() bool {
	return !slices.ContainsFunc(r.silent(), func(ledger string) bool { return r.failures[ledger] == nil && !r.isExpelled(ledger) })
}

func (r *rollCall) result() Roll {
	roll := Roll{Answered: slices.Sorted(maps.Keys(r.peers)), Missing: map[string]error{}}
	for _, ledger := range r.silent() {
		if !r.isExpelled(ledger) {
			roll.Missing[ledger] = r.failures[ledger]
		}
	}
	for _, by := range roll.Answered {
		for ledger, expelled := range r.peers[by] {
			if !expelled && !slices.Contains(r.known, ledger) && !slices.Contains(r.without, ledger) {
				reason := fmt.Sprintf("%s has registered the ledger %s, whose genesis is not known here", by, ledger)
				roll.Missing[ledger] = &Error{Kind: ErrUnknown, Code: contract.NotFound, Ledger: ledger, Reason: reason}
			}
		}
	}
	return roll
}

// peersOf returns what so many validators that have reached a height report alike that an honest one does.
func (c *Client) peersOf(ctx context.Context, member Signer, ledger string, height uint64) (peerList, error) {
	const pause, patience = 100 * time.Millisecond, 20 * time.Second
	validators, err := c.LatestValidators(ledger)
	if err != nil {
		return nil, err
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := Within(ctx, patience, validators...)
	defer cancel()
	type report struct {
		seat  int
		peers peerList
	}
	reports := make(chan report)
	for seat, v := range validators {
		asking.Go(func() {
			for ctx.Err() == nil {
				if seen, err := v.Inspect(ctx, member); err == nil && seen.Height >= height {
					peers := peerList{}
					for _, peer := range seen.Peers {
						peers[peer.Ledger] = peer.Expelled
					}
					select {
					case reports <- report{seat, peers}:
					case <-ctx.Done():
					}
				}
				select {
				case <-time.After(pause):
				case <-ctx.Done():
				}
			}
		})
	}
	for latest := map[int]peerList{}; ; {
		select {
		case <-ctx.Done():
			err := fmt.Errorf("too few validators agree on which ledgers it has registered: %w", ctx.Err())
			return nil, newError(ErrUnknown, contract.Unavailable, ledger, err)
		case r := <-reports:
			latest[r.seat] = r.peers
			alike := 0
			for _, peers := range latest {
				if maps.Equal(peers, r.peers) {
					alike++
				}
			}
			if alike >= validators[0].Set().Witnesses() {
				return r.peers, nil
			}
		}
	}
}
