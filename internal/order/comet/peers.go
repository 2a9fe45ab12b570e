package comet

import (
	"maps"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/comet/cometpb"
)

// peer is what another validator, or a follower, says about itself. None of it is proved.
type peer struct {
	key       order.NodeKey
	heard     time.Time
	height    uint64          // the first that it has not delivered
	status    *cometpb.Status // its latest
	statusAt  uint64          // its height in that status
	answered  uint64          // its height when it first answered this replica's question, or 0
	allowance int             // how many more of its votes are taken before the next block or stall
	restUntil time.Time       // until when other peers are better to fetch from
}

// heardFrom returns nil if there is no room for another peer.
func (r *replica) heardFrom(e envelope) *peer {
	p := r.peers[e.from]
	if p == nil {
		maps.DeleteFunc(r.peers, func(_ order.NodeKey, p *peer) bool {
			return !r.seated(p) && time.Since(p.heard) > followerLease
		})
		if len(r.peers) == maxPeers {
			return nil
		}
		p = &peer{key: e.from, allowance: r.chain.votesPerStall()}
		r.peers[e.from] = p
	}
	p.heard = time.Now()
	if status := e.GetStatus(); status != nil {
		p.height, p.status, p.statusAt = e.Height, status, e.Height
	}
	p.height = max(p.height, e.Height)
	return p
}

func (r *replica) seated(p *peer) bool { return r.chain.seat(p.key[:]) >= 0 }

func (r *replica) countPeers(matches func(*peer) bool) (n int) {
	for _, p := range r.peers {
		if matches(p) {
			n++
		}
	}
	return n
}

func (r *replica) refillAllowances() {
	for _, p := range r.peers {
		p.allowance = r.chain.votesPerStall()
	}
}

func (r *replica) status(question, echo uint64) []byte {
	status := &cometpb.Status{
		Base:     r.log.base.Load(),
		Starting: r.starting(),
		Waiting:  r.instance != nil,
		Question: question,
	}
	if !r.rebuilding() {
		status.Echo = echo
	}
	if r.leaderKnown {
		status.Leader = new(uint32(r.chain.leader))
	}
	return seal(r.chain.height, &cometpb.Message{Body: &cometpb.Message_Status{Status: status}})
}

func (r *replica) ask(peer order.NodeKey) { r.Network.Send(peer, r.status(r.startup.question, 0)) }

func (r *replica) askAll() { r.broadcast(r.chain, r.status(r.startup.question, 0)) }

// tellFollowers announces a new block to those who have no seat, and so see no votes.
func (r *replica) tellFollowers() {
	for _, p := range r.peers {
		if !r.seated(p) && time.Since(p.heard) < followerLease {
			r.Network.Send(p.key, r.status(0, 0))
		}
	}
}

func (r *replica) receiveStatus(from *peer, status *cometpb.Status) error {
	if status.Echo == r.startup.question && from.answered == 0 {
		from.answered = from.height
	}
	level := from.height == r.chain.height && r.seated(from)
	if status.Question != 0 {
		r.Network.Send(from.key, r.status(0, status.Question))
		if level && r.instance != nil {
			r.sendVotes(from)
		}
	}
	r.startFetch()
	if err := r.learnLeader(); err != nil {
		return err
	}
	if err := r.progressStartup(); err != nil {
		return err
	}
	if level && status.Waiting && status.Question != 0 {
		return r.openInstance(nil)
	}
	return nil
}

func (r *replica) sendVotes(to *peer) {
	if votes := r.instance.votes(); len(votes) > 0 {
		r.Network.Send(to.key, seal(r.chain.height, &cometpb.Message{Body: &cometpb.Message_Votes{Votes: votes}}))
	}
}

// learnLeader takes the word of more peers than can lie, when the log lacks the block that names the leader.
func (r *replica) learnLeader() error {
	for seat := 0; seat < r.chain.set.Seats() && !r.leaderKnown; seat++ {
		r.leaderKnown = r.chain.set.Faulty() < r.countPeers(func(p *peer) bool {
			return r.seated(p) && p.statusAt == r.chain.height && p.status.Leader != nil && int(*p.status.Leader) == seat
		})
		if r.leaderKnown {
			r.chain.leader = seat
			r.proposer.Store(int32(seat))
			if r.instance != nil {
				return r.reopenInstance()
			}
		}
	}
	return nil
}

// watchForStall runs a timer for as long as the replica expects anything. An idle validator has none.
func (r *replica) watchForStall() {
	if r.stall != nil {
		return
	}
	if r.instance != nil || len(r.early) > 0 || !r.takesPart() || r.countPeers(r.isAhead) > 0 {
		r.stall = time.After(min(firstStall<<min(r.stalls, 8), lastStall))
	}
}

func (r *replica) stalled() error {
	r.stalls, r.stall = r.stalls+1, nil
	r.refillAllowances()
	r.askAll()
	r.startFetch()
	if r.isPrunedAway() {
		return order.ErrBehind
	}
	if r.instance != nil && r.instance.missedPrevotes() {
		return r.reopenInstance()
	}
	return nil
}
