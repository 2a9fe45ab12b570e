package comet

import (
	"context"
	"slices"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/comet/cometpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// fetch is the one request for decisions that a replica has open. The zero value is none.
type fetch struct {
	source  *peer
	gained  int // decisions that it has sent
	began   time.Time
	timeout <-chan time.Time
}

func (r *replica) isAhead(p *peer) bool { return p.height > r.chain.height }

func (r *replica) hasPruned(p *peer) bool { return p.status.GetBase() > r.chain.height }

// isPrunedAway reports that an honest peer has dropped the next block, and that no other serves it.
func (r *replica) isPrunedAway() bool {
	const patience = 4 // stalls, for peers that claim to have the block
	pruned := r.countPeers(func(p *peer) bool { return r.seated(p) && r.hasPruned(p) })
	return pruned > limits.Faulty && (r.fetch.source == nil || r.stalls >= patience)
}

// isWorthAsking passes over a peer that has been slow, until the replica has stalled for want of a better one.
func (r *replica) isWorthAsking(p *peer) bool {
	return r.isAhead(p) && !r.hasPruned(p) && (r.stalls > 0 || time.Until(p.restUntil) < slownessPenalty*firstStall)
}

func (r *replica) startFetch() {
	if r.fetch.source != nil {
		return
	}
	var source *peer
	for _, p := range r.peers {
		if r.isWorthAsking(p) && (source == nil || p.restUntil.Before(source.restUntil)) {
			source = p
		}
	}
	if source != nil {
		r.fetch = fetch{source: source, began: time.Now(), timeout: time.After(fetchTimeout + 2*r.slack())}
		r.Network.Send(source.key, seal(r.chain.height, &cometpb.Message{Body: &cometpb.Message_Fetch{Fetch: &cometpb.Fetch{}}}))
	}
}

// endFetch rests the source in proportion to the time it took for each block, so that slow and lying peers waste little.
// Its height is forgotten, unless it has just sent its last decision.
func (r *replica) endFetch(height uint64) {
	source := r.fetch.source
	perBlock := time.Since(r.fetch.began) / time.Duration(max(r.fetch.gained, 1))
	source.height, source.restUntil = height, time.Now().Add(slownessPenalty*perBlock)
	r.fetch = fetch{}
	r.startFetch()
}

func (r *replica) receiveDecision(from *peer, decision *cometpb.Decision) error {
	if from != r.fetch.source {
		return nil
	}
	if decision.Height == r.chain.height && r.chain.proves(decision) {
		r.fetch.gained++
		if err := r.decide(decision); err != nil {
			return err
		}
	}
	switch {
	case decision.Height >= r.chain.height:
		r.endFetch(0)
	case decision.Last:
		r.endFetch(from.height)
	}
	return nil
}

// serveFetches has its own goroutine, so that serving and delivering do not wait for each other. Peers take turns.
//
// It also tells laggards what there is to fetch. A delivery may be waiting for their signatures on earlier blocks, and
// until it ends the replica answers nobody.
func (e *engine) serveFetches(ctx context.Context, log *blockLog) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.laggards.filled:
			status := &cometpb.Status{Base: log.base.Load()}
			for peer := range e.laggards.take() {
				e.Network.Send(peer, seal(e.next.Load(), &cometpb.Message{Body: &cometpb.Message_Status{Status: status}}))
			}
		case <-e.fetches.filled:
			for peer, height := range e.fetches.take() {
				if !e.Budget.Owes(peer) {
					e.Budget.Charge(peer, budget.Sent(e.serveFetch(log, peer, height)))
				}
			}
		}
	}
}

func (e *engine) serveFetch(log *blockLog, to order.NodeKey, height uint64) (bytes int) {
	for decision := log.decision(height); decision != nil; {
		var following *cometpb.Decision
		if bytes += max(len(decision.Payload), leastBlockBytes); bytes < fetchBytes {
			following = log.decision(decision.Height + 1)
		}
		decision.Last = following == nil
		e.Network.Send(to, seal(e.next.Load(), &cometpb.Message{Body: &cometpb.Message_Decision{Decision: decision}}))
		decision = following
	}
	return bytes
}

// behind returns how many blocks after the next one are decided, by the word of at least one honest seat.
func (r *replica) behind() uint64 {
	var heights []uint64
	for _, p := range r.peers {
		if r.seated(p) && r.isAhead(p) {
			heights = append(heights, p.height)
		}
	}
	if len(heights) <= limits.Faulty {
		return 0
	}
	slices.Sort(heights)
	return heights[len(heights)-1-limits.Faulty] - 1 - r.chain.height
}
