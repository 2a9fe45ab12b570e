package simplex

import (
	"sync"
	"sync/atomic"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/wire"
)

// inbox gathers inputs from any goroutine, for the replica to take all at once. A message for which its sender's
// budget has no room is dropped, and nudges make up for it.
type inbox struct {
	accounts          *budget.Accounts
	filled            thread.Signal
	woken, complained atomic.Bool

	mu     sync.Mutex
	inputs []func(*replica.Replica)
}

func newInbox(accounts *budget.Accounts) *inbox {
	return &inbox{filled: thread.NewSignal(), accounts: accounts}
}

func (i *inbox) receive(from order.NodeKey, message *replica.Message, bytes int) {
	i.putFrom(from, bytes, func(r *replica.Replica) { r.Receive(from, message) })
}

func (i *inbox) connected(peer order.NodeKey) {
	i.putFrom(peer, 0, func(r *replica.Replica) { r.Connected(peer) })
}

func (i *inbox) putFrom(peer order.NodeKey, bytes int, input func(*replica.Replica)) {
	if i.accounts.Hold(peer, bytes) {
		i.put(func(r *replica.Replica) {
			input(r)
			i.accounts.Release(peer, bytes)
		})
	}
}

func (i *inbox) delivered(next *wire.ValidatorSet) {
	i.put(func(r *replica.Replica) { r.Delivered(next) })
}

// put has no limit. What executing a block leads to needs none, because the replica has only so many blocks outstanding.
func (i *inbox) put(input func(*replica.Replica)) {
	i.mu.Lock()
	i.inputs = append(i.inputs, input)
	i.mu.Unlock()
	i.filled.Raise()
}

func (i *inbox) raise(flag *atomic.Bool) {
	if !flag.Swap(true) {
		i.filled.Raise()
	}
}

func (i *inbox) drain(r *replica.Replica) {
	i.mu.Lock()
	inputs := i.inputs
	i.inputs = nil
	i.mu.Unlock()
	if i.complained.Swap(false) { // It is about the present leader, whom the inputs may replace.
		r.Complain()
	}
	for _, input := range inputs {
		input(r)
	}
	if i.woken.Swap(false) {
		r.Wake()
	}
}
