package comet

import (
	"maps"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
)

// A ledger's observers are not among a replica's peers, so what they claim of their heights starts no fetch and no timer.

// watchers has the time at which each observer last asked where this validator is.
type watchers map[order.NodeKey]time.Time

func (r *replica) observes(key order.NodeKey) bool {
	return r.Observes != nil && r.chain.seat(key[:]) < 0 && r.Observes(key)
}

func (r *replica) answerObserver(e envelope) {
	r.inbox.release(e)
	if question := e.GetStatus().GetQuestion(); question != 0 && !r.Budget.Owes(e.from) {
		answer := r.status(0, question)
		r.watchers[e.from] = time.Now()
		r.Budget.Charge(e.from, budget.Sent(len(answer)))
		r.Network.Send(e.from, answer)
	}
}

// tellObservers announces a new block to those that have lately asked.
func (r *replica) tellObservers() {
	maps.DeleteFunc(r.watchers, func(_ order.NodeKey, asked time.Time) bool { return time.Since(asked) > followerLease })
	for key := range r.watchers {
		r.Network.Send(key, r.status(0, 0))
	}
}

// spares reports whether this is an observer, and a peer is the leader, whose uplink the ledger waits for.
func (r *replica) spares(p *peer) bool {
	return r.chain.seat(p.key[:]) == r.chain.leader && r.observes(order.NodeKey(r.self))
}
