package ledger

import (
	"math"

	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/warm"
)

// A tree pays for its writes and events in the blocks that run it, but they reach the store and the leaves all at once, when
// it commits. Nine bytes of a batch can commit 8 MiB, and many trees can be made to commit together. So a block has room for
// only so many bytes of each root's commits, and the rest wait for the next block with their holds in force.
//
// A participant must have applied all of a batch's commits when it acknowledges that batch. If they do not fit, it applies
// those that do, notes how far it got, and leaves the batch unconsumed, so that the leader delivers it again. A root simply
// puts off its decision.

// A tree is light if it has used no more bytes than this. What its commit costs is part of what any job pays for.
const lightBytes = 4 << 10

// makeRoom gives each root its room in a new block.
func (l *trees) makeRoom() {
	room := limits.CommittedBytes
	if !l.has(rule.RoomForCommits) {
		room = math.MaxInt
	}
	l.rooted.room = room
	for _, root := range l.peers {
		root.Room, root.Deferred = room, false
	}
}

// roomFor reports whether a batch may be consumed now. If its commits do not fit, it applies as many of them as do.
func (l *Ledger) roomFor(root *peer, batch *stream.Inbound) bool {
	if l.heldByFence(root, batch) {
		return false
	}
	size := func(i int) int {
		if p := root.trees.bySerial.Get(batch.Commits[i]); p != nil {
			return int(p.BytesUsed)
		}
		return 0
	}
	next, total := int(root.EarlyCommits), 0
	for i := next; i < len(batch.Commits); i++ {
		ahead := func(lead int) uint64 { return batch.Commits[min(i+lead, len(batch.Commits)-1)] }
		root.trees.bySerial.Warm(ahead(4 * slotLead))
		if p := root.trees.bySerial.Get(ahead(2 * slotLead)); p != nil {
			warm.Record(&p.Presence)
			warm.Record(&p.room.state.BytesUsed)
		}
		total += size(i)
	}
	if total <= root.Room {
		root.Room -= total
		return true
	}
	l.clock.Horizon = max(l.clock.Horizon, batch.Stamp)
	for ; next < len(batch.Commits) && root.Room > 0; next++ {
		root.Room -= size(next)
		if root.trees.bySerial.Get(batch.Commits[next]) != nil {
			l.onDecision(root, batch.Commits[next], batch.Counted[next], batch.Proof(next))
		}
	}
	root.EarlyCommits = uint32(next)
	return next == len(batch.Commits)
}

// takeCommits applies the commits of a batch that is being consumed. It must not apply an early one again, since a faulty
// ledger may have brought that tree back here in the meantime.
func (l *Ledger) takeCommits(root *peer, batch *stream.Inbound) {
	l.takeAll(inputs{
		kind: &l.strides.commits, count: len(batch.Commits),
		treeOf: func(i int) (*forest, uint64) { return root.trees, batch.Commits[i] },
		take: func(on *strand, i int) {
			if i < int(root.EarlyCommits) {
				on.compareWithSettlement(root, batch.Commits[i], batch.Counted[i] > 0, batch.Proof(i))
			} else {
				on.onDecision(root, batch.Commits[i], batch.Counted[i], batch.Proof(i))
			}
		},
	})
	root.EarlyCommits = 0
}

// postpone reports whether a tree rooted here, which is ready to commit, must wait for a block with room.
func (l *trees) postpone(p *presence) bool {
	size := int(p.BytesUsed) + len(p.Attempt.Value) + len(p.Trace)
	if size <= lightBytes {
		return false
	}
	l.inTurn()
	if l.rooted.room > 0 {
		l.rooted.room -= size
		return false
	}
	if !p.Attempt.Postponed {
		p.Attempt.Postponed = true
		l.rooted.postponed++
	}
	return true
}

// concludePostponed goes back to those trees, in the order in which they began.
func (l *Ledger) concludePostponed() {
	if l.rooted.postponed == 0 {
		return
	}
	l.rooted.each(func(p *presence) {
		if p.Attempt.Postponed {
			p.Attempt.Postponed = false
			l.rooted.postponed--
			l.conclude(p)
		}
	})
	l.settle()
}

// chargeCommit counts the work of applying what a tree has held.
func (l *presences) chargeCommit(p *presence) {
	if p.BytesUsed > lightBytes && l.has(rule.WorkIsMetered) {
		l.meter.spent += int(p.BytesUsed) / bytesPerStep
	}
}
