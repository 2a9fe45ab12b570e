package driver

import (
	"context"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/internal/validator/mesh"
)

// Door is where every message from another validator comes in, and waits until its sender can pay for it.
type Door struct {
	ledger   string
	runtime  thread.Runtime
	accounts *budget.Accounts
}

// NewDoor returns a door of a validator of a ledger, at which nobody owes anything.
func NewDoor(ledger string, runtime thread.Runtime) Door {
	return Door{ledger, runtime, budget.New(runtime.Now)}
}

// Admit reports whether to handle a message. It is called on the thread that reads the sender's link, and holds that up.
func (d Door) Admit(ctx context.Context, from mesh.Peer, channel mesh.Channel, bytes int) bool {
	if bytes > channel.Limit() {
		return false
	}
	share, cost := budget.Seat, budget.Received(bytes)
	if from.Ledger != d.ledger {
		share, cost = budget.Foreign, max(cost, budget.LeastForeign)
	}
	if channel == mesh.Snapshot || channel == mesh.Archive {
		cost = max(cost, budget.Lookup) // Each question on these is answered with one part.
	}
	for {
		wait := d.accounts.Admit(from.Key, share, cost)
		if wait == 0 || !d.runtime.Sleep(ctx, wait, nil) {
			return wait == 0
		}
	}
}

// Charge adds what a message has turned out to cost, if neither the engine nor the block path has handled it.
func (d Door) Charge(from mesh.Peer, cost budget.Cost) { d.accounts.Charge(from.Key, cost) }
