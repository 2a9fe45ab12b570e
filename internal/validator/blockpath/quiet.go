package blockpath

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// Each message wakes a thread at both ends, so a distant validator sends its share only to those who will join it. They are the
// leader, and any follower that has asked to be prompted, because a client waits for it or because the leader has not served it.
// Only routes depend on this. A validator that lacks a certificate still asks everyone.

const (
	// presentEvery is how often a share goes to every seat all the same, so that they do not take its sender for silent.
	presentEvery = silentAfter / 2
	// outpacedAfter is how many certificates in a row must have been made before this validator had signed.
	outpacedAfter = 8
)

// routes is what a distant validator knows of who needs its shares.
type routes struct {
	// prompt is until when each follower is sent shares and certificates at once.
	prompt map[mesh.Key]time.Time
	// presentAt is when a share last went to everyone.
	presentAt time.Time
	// unserved says that the last certificate did not come from the leader.
	unserved bool
	// outpaced counts the latest certificates in a row that the leader had made before this validator had executed their blocks.
	outpaced int
}

// shareAfar sends a distant validator's share.
func (c *certifier) shareAfar(share *nodepb.Share, reading *wire.Reading) {
	audience, asks := c.audience(), !c.leads() && (c.hurried() || c.routes.unserved)
	if asks || c.leader < 0 || !rule.QuietShares.In(c.view.Format) || c.now.Sub(c.routes.presentAt) >= presentEvery {
		c.routes.presentAt = c.now
	} else {
		audience = slices.DeleteFunc(audience, func(to mesh.Key) bool { return !c.joins(to) })
	}
	c.notify(audience, &nodepb.Notice{Shares: []*nodepb.Share{share}, Reading: reading, Prompt: asks})
}

// joins reports whether another validator is waiting for shares.
func (c *certifier) joins(other mesh.Key) bool {
	return c.isLeader(other) || !c.now.After(c.routes.prompt[other])
}

// notify sends a notice at once to those who wait for it. For the rest it waits for another message.
func (c *certifier) notify(audience []mesh.Key, notice *nodepb.Notice) {
	if len(audience) == 0 {
		return
	}
	encoded := c.encode(notice)
	for _, to := range audience {
		message := mesh.Message{To: to, Channel: mesh.Shares, Bytes: encoded}
		if !c.joins(to) {
			message.Within = 2 * c.pace.gap()
		}
		c.out.Sends = append(c.out.Sends, message)
	}
}

// followRoutes takes a round that has been certified.
func (c *certifier) followRoutes(r *round) {
	c.routes.unserved = !r.fromLeader && !c.leads()
	c.routes.outpaced++
	if !r.fromLeader || r.quorumAt.Sub(r.ranAt()) >= c.tripToLeader()/2 {
		c.routes.outpaced = 0
	}
}

// isOutpaced reports whether certified batches leave the leader before this validator's share could leave for their destination.
func (c *certifier) isOutpaced() bool { return c.routes.outpaced >= outpacedAfter }
