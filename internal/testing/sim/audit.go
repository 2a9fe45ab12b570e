package sim

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// slackMs covers a ledger's tick and the block that follows it.
const slackMs = 1000

// audit checks what must happen in time, and comes round again for as long as anything is in flight.
func (w *world) audit() {
	w.auditing = false
	w.excuseStalls()
	for _, n := range w.nodes {
		if w.wildClocks && n.readingMs > n.clockMs() {
			n.stoodMs = w.nowMs
		}
	}
	for _, a := range w.running {
		w.checkDeadline(a)
		w.checkSuspicion(a)
	}
	busy := slices.ContainsFunc(w.calls, func(c *call) bool { return !c.final })
	for _, n := range w.nodes {
		holds := n.Holds("", "")
		if w.blockSteps == 0 && !n.skipped { // A small budget also rations the review of waits.
			n.checkQueues(holds)
		}
		if w.faulty {
			n.checkDoubts(holds)
			n.settle(holds)
		}
		holds = slices.DeleteFunc(holds, func(h *wire.HoldDetail) bool { return h.Queued || h.Key == "" })
		n.checkCaps(holds)
		for _, h := range holds {
			c := w.holder(h)
			n.checkLease(h, c)
			if c.root.healthy() {
				n.checkReleased(h, c)
				n.checkRootWatched(h, c)
			}
		}
		busy = busy || len(holds) > 0 || n.View().WakeAtMs != 0 || w.faulty && (!w.rogue.silent || n.expelledAt == nil)
	}
	if w.fleet != nil {
		busy = busy || w.nowMs < w.calmMs || !w.fleet.Settled() || w.unlearntSwitch() != "" ||
			slices.ContainsFunc(w.committed, func(a *attempt) bool { return !a.applied })
	}
	if busy && w.nowMs > w.calmMs+w.recoveryMs {
		w.checkEnd()
		w.violate(Liveness, "a ledger still wants blocks, though every call has ended")
	}
	if busy {
		w.scheduleAudit()
	}
}

func (w *world) scheduleAudit() {
	w.auditing = true
	w.after(auditMs, w.audit)
}

// holder returns the call that a hold belongs to. In a tree that the rogue can name, the hold's own id may be false.
func (w *world) holder(h *wire.HoldDetail) *call {
	if a := w.trees[tree.ID{Root: h.Root, Serial: h.Serial}]; a != nil {
		return a.call
	}
	return w.byID[h.Id]
}

func (w *world) checkDeadline(a *attempt) {
	if lateMs := min(a.root.clockMs()-a.deadlineMs, w.nowMs-a.root.stalledUntilMs); lateMs > slackMs {
		w.violate(Deadline, "%v is undecided %d ms after its deadline", a, lateMs)
	}
}

// checkSuspicion demands that a root gives up on a ledger that it has called and cannot reach, whatever the deadline.
func (w *world) checkSuspicion(a *attempt) {
	root := a.segments[a.top.path]
	for _, done := range root.steps[:len(root.answers)] {
		if done.operation != start {
			continue
		}
		callee := root.children[done.child]
		if !callee.node.healthy() || a.segments[callee.path] != nil && (w.faulty || !callee.does(emit)) {
			continue // It may have answered, and hold nothing.
		}
		if a.root.mustSuspect(callee.node, w.nowMs-root.progressMs) {
			w.violate(Suspicion, "%v still waits for %s, which has long been cut off", a, callee.node.Name)
		}
	}
}

func (n *node) checkRootWatched(h *wire.HoldDetail, c *call) {
	if n.mustSuspect(c.root, h.AgeMs) && !n.View().Peers[h.Root].Suspected {
		n.world.violate(Suspicion, "%s holds %s for %s, which has long been cut off, and does not suspect it", n.Name, h.Key, h.Root)
	}
}

// mustSuspect reports whether a peer has been cut off, in either direction, for longer than any ledger may wait. If
// only the way there is cut, what it acknowledges from before may still arrive, and the wait begins again.
func (n *node) mustSuspect(peer *node, awaitedMs int64) bool {
	sinceMs := max(n.stalledUntilMs, n.stoodMs, n.links[peer].acknowledgedMs)
	return slices.ContainsFunc([]*link{n.links[peer], peer.links[n]}, func(l *link) bool {
		return l.cuts > 0 && min(awaitedMs, n.world.nowMs-max(l.changedMs, sinceMs)) > limits.SuspectCapMs+slackMs
	})
}

// checkQueues demands that nothing waits behind the exclusive lock of a tree whose root is suspected.
func (n *node) checkQueues(holds []*wire.HoldDetail) {
	peers := n.View().Peers
	for _, h := range holds {
		if h.Queued || h.Mode != hold.ExclusiveLock.String() || h.Root == n.Name || !peers[h.Root].Suspected {
			continue
		}
		for _, waiter := range holds {
			if waiter.Queued && waiter.Key == h.Key && waiter.AgeMs > limits.TickMs {
				n.world.violate(Suspicion, "on %s, %s waits behind %s, whose root is suspected", n.Name, waiter.Id, h.Id)
			}
		}
	}
}

func (n *node) checkCaps(holds []*wire.HoldDetail) {
	caps := n.View().Limits
	for _, root := range n.world.ledgers {
		var locks, others uint32
		for _, h := range holds {
			switch {
			case h.Root != root.Name || root == n || h.Mode == hold.SharedLock.String() || h.Mode == request.OutsideHold:
			case h.Mode == hold.ExclusiveLock.String():
				locks++
			default:
				others++
			}
		}
		if locks > caps.LocksPerRoot || others > caps.HoldsPerRoot {
			n.world.violate(Cap, "%s has %d locks and %d other holds on %s", root.Name, locks, others, n.Name)
		}
	}
}

// checkLease demands that a shared lock lapses once this ledger's clock is past the lease, and the ledger has been running
// for as long as the tree's deadline.
func (n *node) checkLease(h *wire.HoldDetail, c *call) {
	var longestMs, endMs int64
	if c.exposed {
		longestMs = limits.DeadlineMs + limits.ClockLeadMs
	}
	for _, a := range c.attempts {
		longestMs, endMs = max(longestMs, a.deadlineMs-a.startedMs), max(endMs, a.leaseEndMs())
	}
	heldMs := min(h.AgeMs, n.world.nowMs-max(n.stalledUntilMs, n.stoodMs))
	if h.Mode == hold.SharedLock.String() && min(heldMs-longestMs, n.clockMs()-endMs) > slackMs {
		n.world.violate(Lease, "%s has held %s for %s for %d ms", n.Name, h.Key, h.Id, heldMs)
	}
}

// checkReleased allows a decided tree's hold the time for a notice to reach the root, and for the answer to come back.
func (n *node) checkReleased(h *wire.HoldDetail, c *call) {
	w := n.world
	there, back := n.links[c.root], c.root.links[n]
	if slices.ContainsFunc(c.attempts, func(a *attempt) bool { return !a.decided }) || there.cuts+back.cuts > 0 {
		return
	}
	reachableMs := w.nowMs - max(c.decidedMs, there.changedMs, back.changedMs, n.stalledUntilMs, c.root.stalledUntilMs)
	if min(reachableMs, h.AgeMs) > 2*w.worstDelayMs() {
		w.violate(Deadline, "%s still holds %s for %s, whose root has been reachable for %d ms", n.Name, h.Key, h.Id, reachableMs)
	}
}

// checkEnd demands that everything has ended, and ended right.
func (w *world) checkEnd() {
	if w.violation != nil {
		return
	}
	for _, c := range w.calls {
		if !c.final {
			w.violate(Answered, "%s has no final outcome after %d attempts; the last were %v",
				c.id, len(c.sent), c.outcomes[max(len(c.outcomes)-2, 0):])
		}
	}
	for _, a := range w.committed {
		if !a.applied && !a.exposed {
			w.violate(Atomic, "%v committed, but is never said to be applied", a)
		}
	}
	rotations := 0
	for _, n := range w.nodes {
		if holds := n.Holds("", ""); len(holds) > 0 {
			w.violate(Deadline, "%s still holds %v", n.Name, holds)
		}
		if len(n.unanswered) > 0 {
			w.violate(Answered, "%s has not answered %d queries and decrees", n.Name, len(n.unanswered))
		}
		n.checkLean()
		n.checkOutside()
		rotations += len(n.epochs) - 1
	}
	if rotations != w.tally["newcomers"]+w.tally["seats removed"] {
		w.violate(Handover, "%d handovers for %d newcomers and %d seats that were removed",
			rotations, w.tally["newcomers"], w.tally["seats removed"])
	}
	w.checkTrust()
	w.checkConserved()
	w.checkSerializable()
}
