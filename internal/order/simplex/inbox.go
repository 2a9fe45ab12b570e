package simplex

import (
	"sync"
	"sync/atomic"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/wire"
)

// A peer's queued messages may come to peerBytes, each counting for at least leastMessageBytes. The rest are dropped,
// and nudges make up for them.
const (
	peerBytes         = 3 * limits.PayloadBytes
	leastMessageBytes = 16 << 10
)

// inbox gathers inputs from any goroutine, for the replica to take all at once.
type inbox struct {
	filled            thread.Signal
	woken, complained atomic.Bool

	mu     sync.Mutex
	inputs []func(*replica.Replica)
	queued map[order.NodeKey]int
}

func newInbox() *inbox {
	return &inbox{filled: thread.NewSignal(), queued: map[order.NodeKey]int{}}
}

func (i *inbox) receive(from order.NodeKey, message *replica.Message, bytes int) {
	i.putFrom(from, bytes, func(r *replica.Replica) { r.Receive(from, message) })
}

func (i *inbox) connected(peer order.NodeKey) {
	i.putFrom(peer, 0, func(r *replica.Replica) { r.Connected(peer) })
}

func (i *inbox) putFrom(peer order.NodeKey, bytes int, input func(*replica.Replica)) {
	i.mu.Lock()
	if total := i.queued[peer] + max(bytes, leastMessageBytes); total <= peerBytes {
		i.queued[peer] = total
		i.inputs = append(i.inputs, input)
	}
	i.mu.Unlock()
	i.filled.Raise()
}

func (i *inbox) delivered(next *wire.ValidatorSet) {
	i.put(func(r *replica.Replica) { r.Delivered(next) })
}

// put is for what executing a block leads to. That needs no limit, because the replica has only so many blocks outstanding.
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
	clear(i.queued)
	i.mu.Unlock()
	for _, input := range inputs {
		input(r)
	}
	if i.woken.Swap(false) {
		r.Wake()
	}
	if i.complained.Swap(false) {
		r.Complain()
	}
}
