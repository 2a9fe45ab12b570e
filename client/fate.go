package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A root ledger never hears that an outside system has lost its part of a commit. Only the port's ledger knows that. So a
// commit's fate is its root's word together with that of each of its ports, and it is not known while one of those is missing.

// fate is what the ports have said of a commit.
type fate struct {
	orders []Order
	booked bool
	// failure is a split, or why it is not known whether there is one.
	failure *Error
}

// Fate returns an outcome with the word of its ports added, however old its id is. Its Err is then ErrSplit if an outside system
// has not done its part of a commit, and ErrUnknown if that could not be checked within DefaultPatience. An order that is
// still being carried out is no failure. Status and Withdraw return outcomes that have been through this.
func (c *Client) Fate(ctx context.Context, signer Signer, outcome *Outcome) *Outcome {
	if outcome.Status != wire.Status_STATUS_COMMITTED || len(outcome.DroppedBy) > 0 {
		return outcome
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultPatience)
	defer cancel()
	judged := *outcome
	judged.fate = c.askPorts(ctx, signer, outcome)
	return &judged
}

func (c *Client) askPorts(ctx context.Context, signer Signer, commit *Outcome) *fate {
	orders, failure := c.ordersOf(ctx, signer, commit)
	if failure != nil {
		return &fate{failure: failure}
	}
	words := make([]wire.Booking, len(orders))
	var asking errgroup.Group
	for n, order := range orders {
		asking.Go(func() error {
			found, err := c.askBookings(ctx, signer, order.Port, [][]byte{order.ID[:]})
			if err == nil {
				words[n] = found[0]
			} else {
				words[n] = unheard
			}
			return err
		})
	}
	return fateOf(orders, words, asking.Wait())
}

// unheard stands for the word of a port that has given none.
const unheard wire.Booking = -1

// fateOf takes the word of each order's port, and why some are unheard.
func fateOf(orders []Order, words []wire.Booking, silence error) *fate {
	f := &fate{orders: orders}
	if n := slices.Index(words, wire.Booking_BOOKING_SPLIT); n >= 0 {
		f.failure = orders[n].split()
	} else if n := slices.Index(words, wire.Booking_BOOKING_DOUBTED); n >= 0 {
		f.failure = orders[n].doubted()
	} else if n := slices.Index(words, unheard); n >= 0 {
		cause := fmt.Errorf("the call has committed, but port %s has not said what became of its order: %w", orders[n].Port, silence)
		f.failure = unknown(contract.Unavailable, orders[n].ledger(), cause)
	} else {
		f.booked = !slices.ContainsFunc(words, func(word wire.Booking) bool { return word != wire.Booking_BOOKING_BOOKED })
	}
	return f
}

// Booked reports whether every outside system in a commit has carried out its part, and whether Fate has asked that at all.
func (o *Outcome) Booked() (booked, asked bool) { return o.fate != nil && o.fate.booked, o.fate != nil }

// ordersOf looks in the root's history for the whole of a brief commit. If that is gone, it can still tell that there were no
// orders if there has never been a port.
func (c *Client) ordersOf(ctx context.Context, signer Signer, commit *Outcome) ([]Order, *Error) {
	if orders := commit.Orders(); len(orders) > 0 || !commit.Brief {
		return orders, nil
	}
	whole, err := c.wholeOf(ctx, signer, commit, false)
	if whole == nil && err == nil && !slices.Contains(request.Audience(commit.Outcome), signer.Name) {
		whole, _ = c.wholeOf(ctx, signer, commit, true) // An auditor may see a call that it has not signed.
	}
	root := commit.Statement.Header().Ledger
	switch {
	case whole != nil:
		return (&Outcome{Outcome: whole}).Orders(), nil
	case c.hasNoPorts(ctx, signer, root, commit.Height):
		return nil, nil
	}
	const unread = "the call has committed, but block %d, which names its orders in outside systems, could not be read: %v"
	return nil, unknown(CodeNoDetail, root, fmt.Errorf(unread, commit.Height, cmp.Or[any](err, "this key is not shown the call")))
}

func (c *Client) wholeOf(ctx context.Context, signer Signer, brief *Outcome, everyone bool) (*wire.Outcome, error) {
	header := brief.Statement.Header()
	span := Range{From: Cursor{Height: brief.Height, Cuts: header.Cuts}, Everyone: everyone}
	for entry, err := range c.History(ctx, signer, header.Ledger, span) {
		if err != nil || entry.Header().Height > brief.Height {
			return nil, err
		}
		whole := entry.GetOutcome()
		if whole.GetId() == brief.Id && whole.Signers[0] == brief.Signers[0] && whole.Status == brief.Status && !whole.Brief {
			return whole, nil
		}
	}
	return nil, nil
}

// hasNoPorts reports whether neither a root nor any ledger that it has registered has a port. A port is never removed.
func (c *Client) hasNoPorts(ctx context.Context, signer Signer, root string, height uint64) bool {
	peers, err := c.peersOf(ctx, signer, root, height)
	if err != nil {
		return false
	}
	const none = 1
	portless := func(seen *wire.Inspection) uint32 {
		if seen != nil && len(seen.Ports) == 0 {
			return none
		}
		return 0
	}
	mayHavePorts := func(ledger string) bool { return c.agreedOn(ctx, signer, ledger, portless) != none }
	return !slices.ContainsFunc(append(slices.Collect(maps.Keys(peers)), root), mayHavePorts)
}
