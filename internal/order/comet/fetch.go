package comet

import (
	"context"
	"slices"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/comet/cometpb"
)

// fetch is the one request for decisions that a replica has open. The zero value is none.
type fetch struct {
	source  *peer
	gained  int // decisions that it has sent
	began   time.Time
	timeout <-chan time.Time
	// run has the decisions that are proved and not yet saved, and bytes is what they count for. They are saved together, since
	// with a sync for each, a slow disk would fall ever further behind, and stop the ledger once it was needed.
	run   []*cometpb.Decision
	bytes int
	epoch uint64 // whose set has proved the run
}

func (r *replica) isAhead(p *peer) bool { return p.height > r.chain.height }

func (r *replica) hasPruned(p *peer) bool { return p.status.GetBase() > r.chain.height }

// isPrunedAway reports that an honest peer has dropped the next block, and that no other serves it.
func (r *replica) isPrunedAway() bool {
	const patience = 4 // stalls, for peers that claim to have the block
	pruned := r.countPeers(func(p *peer) bool { return r.seated(p) && r.hasPruned(p) })
	return pruned > r.chain.set.Faulty() && (r.fetch.source == nil || r.stalls >= patience)
}

// isWorthAsking passes over a peer that has been slow, until the replica has stalled for want of a better one.
func (r *replica) isWorthAsking(p *peer) bool {
	return r.isAhead(p) && !r.hasPruned(p) &&
		(r.stalls > 0 || time.Until(p.restUntil) < slownessPenalty*firstStall && !r.spares(p))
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
func (r *replica) endFetch(height uint64) error {
	source := r.fetch.source
	perBlock := time.Since(r.fetch.began) / time.Duration(max(r.fetch.gained, 1))
	if err := r.decideFetched(); err != nil {
		return err
	}
	source.height, source.restUntil = height, time.Now().Add(slownessPenalty*perBlock)
	r.fetch = fetch{}
	r.startFetch()
	return nil
}

func (r *replica) receiveDecision(from *peer, decision *cometpb.Decision) error {
	if from != r.fetch.source {
		return nil
	}
	taken := decision.Height < r.chain.height || r.gather(decision)
	if !taken && len(r.fetch.run) > 0 { // The run may be full, or end with a handover.
		if err := r.decideFetched(); err != nil {
			return err
		}
		taken = decision.Height < r.chain.height || r.gather(decision)
	}
	switch {
	case !taken:
		return r.endFetch(0)
	case decision.Last:
		return r.endFetch(from.height)
	}
	return nil
}

// gather adds a decision to the run, if there is room, it is the next, and the present set proves it.
func (r *replica) gather(decision *cometpb.Decision) bool {
	c := r.chain
	c.height += uint64(len(r.undecided()))
	if r.fetch.bytes >= fetchBytes || decision.Height != c.height || !c.proves(decision) {
		return false
	}
	r.fetch.run, r.fetch.epoch = append(r.undecided(), decision), c.set.Epoch
	r.fetch.gained, r.fetch.bytes = r.fetch.gained+1, r.fetch.bytes+fetchedBytes(decision)
	return true
}

func fetchedBytes(decision *cometpb.Decision) int { return max(len(decision.Payload), leastBlockBytes) }

// undecided returns the run without the blocks that the replica has meanwhile decided for itself, or that follow a handover.
func (r *replica) undecided() []*cometpb.Decision {
	run := r.fetch.run
	for len(run) > 0 && (run[0].Height < r.chain.height || r.fetch.epoch != r.chain.set.Epoch) {
		run = run[1:]
	}
	return run
}

func (r *replica) decideFetched() error {
	run := r.undecided()
	r.fetch.run, r.fetch.bytes = nil, 0
	if len(run) == 0 {
		return nil
	}
	return r.decide(run...)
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
		bytes += fetchedBytes(decision)
		if bytes < fetchBytes {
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
	if len(heights) <= r.chain.set.Faulty() {
		return 0
	}
	slices.Sort(heights)
	return heights[len(heights)-1-r.chain.set.Faulty()] - 1 - r.chain.height
}
