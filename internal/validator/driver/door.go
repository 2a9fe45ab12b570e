package driver

import (
	"context"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/internal/validator/mesh"
)

// Door is where every message from another validator comes in, and waits until its sender can pay for it.
type Door struct {
	ledger   string
	runtime  thread.Runtime
	accounts *budget.Accounts
	// view is nil for a validator that has no state yet, and so knows of no observers.
	view func() *ledger.View
}

// NewDoor returns a door of a validator of a ledger, at which nobody owes anything.
func NewDoor(name string, runtime thread.Runtime) Door {
	return Door{ledger: name, runtime: runtime, accounts: budget.New(runtime.Now)}
}

// observes reports whether a key is that of an observer, for which no rotation waits.
func (d Door) observes(key mesh.Key) bool { return d.view != nil && d.view().OnlyObserves(key[:]) }

func (d Door) hasExpelled(name string) bool {
	if d.view == nil || name == d.ledger {
		return false
	}
	peer := d.view().Peers[name]
	return peer != nil && peer.Expelled
}

// Admit reports whether to handle a message. It is called on the thread that reads the sender's link, and holds that up.
func (d Door) Admit(ctx context.Context, from mesh.Peer, channel mesh.Channel, bytes int) bool {
	if bytes > channel.Limit() || from.Ledger == d.ledger && d.view != nil && d.view().ShutsOut(from.Key[:]) {
		return false
	}
	share, cost := budget.Seat, budget.Received(bytes)
	if from.Ledger != d.ledger {
		share, cost = budget.Foreign, max(cost, budget.LeastForeign)
	} else if d.observes(from.Key) {
		share, cost = budget.Observer(max(len(d.view().Observers), 1)), max(cost, budget.LeastForeign)
	}
	if channel == mesh.Snapshot || channel == mesh.Archive {
		cost = max(cost, budget.Lookup) // Each question on these is answered with one part.
	}
	for {
		var wait time.Duration
		if d.hasExpelled(from.Ledger) {
			wait = min(d.accounts.Admit(from.Key, budget.Expelled, cost), time.Second) // It may be let back meanwhile.
		} else {
			wait = d.accounts.Admit(from.Key, share, cost)
		}
		if wait == 0 || !d.runtime.Sleep(ctx, wait, nil) {
			return wait == 0
		}
	}
}

// Charge adds what a message has turned out to cost, if neither the engine nor the block path has handled it.
func (d Door) Charge(from mesh.Peer, cost budget.Cost) { d.accounts.Charge(from.Key, cost) }
