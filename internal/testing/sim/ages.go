package sim

import (
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A call loses its age if it misses its deadline while it holds a lock at its root, or on a later attempt that has reached
// another ledger. After a later attempt, its submitter's other calls at that root lose theirs when they are retried.
//
// The checks see whole blocks, and not the order within one. Where only that order decides, a call may have either age.

// miss is a later attempt's missed deadline that has cost its submitter's retries their ages, or may have if it is not sure.
type miss struct {
	by   *call
	atMs int64
	sure bool
}

// youngestMs is the latest time from which a call's age may count.
func (c *call) youngestMs() int64 { return max(c.priority, c.renewedMs, c.perhapsRenewedMs) }

// eldestMs is the earliest. An attempt that has ended still waits with its own age, on the ledgers that have not heard.
func (w *world) eldestMs(c *call) int64 {
	if c.priority == 0 || w.nowMs-c.renewedAtMs < 2*w.worstDelayMs() {
		return c.priority
	}
	return max(c.priority, c.renewedMs)
}

func (w *world) renew(c *call, atMs int64, sure bool) {
	c.perhapsRenewedMs = atMs
	if sure {
		c.renewedMs, c.renewedAtMs = atMs, w.nowMs
	}
}

// noteMiss is told of each decision. The attempt is nil if its method never ran.
func (w *world) noteMiss(a *attempt, outcome *wire.Outcome) {
	if a == nil || a.signed.DryRun || outcome.Fault.GetCode() != contract.Deadline || !rule.LateHoldersAge.In(a.root.before.Format) {
		return
	}
	later, was := outcome.Attempt > 1, a.presenceIn(a.root.earlier)
	sure := len(was.GetHolds()) > 0 || a.lockedAtRoot() || later && a.leftRoot()
	if !sure && !a.root.mayHaveGranted(was) {
		return
	}
	w.renew(a.call, outcome.DecidedMs, sure)
	if later {
		a.root.misses = append(a.root.misses, miss{a.call, outcome.DecidedMs, sure})
	}
}

// noteRetry is told when a retry started.
func (w *world) noteRetry(c *call, startedMs int64) {
	eldest, youngest := max(c.priority, c.renewedMs), c.youngestMs()
	for _, m := range c.root.misses {
		if m.by != c && m.by.signed.Signers[0] == c.signed.Signers[0] && eldest <= m.atMs && m.atMs <= startedMs {
			w.renew(c, startedMs, m.sure && youngest < m.atMs && m.atMs < startedMs)
		}
	}
}

func (a *attempt) presenceIn(presences []*ledgerpb.Presence) *ledgerpb.Presence {
	for _, p := range presences {
		if p.Tree.Id == a.id && p.Tree.StartedMs == a.startedMs {
			return p
		}
	}
	return nil
}

func (a *attempt) lockedAtRoot() bool {
	locking := []operation{getShared, getForUpdate, put, remove, scan, open, readBalance, add, appendEntry}
	return slices.ContainsFunc(a.history, func(done answered) bool {
		return done.node == a.root && slices.Contains(locking, done.operation)
	})
}

func (a *attempt) leftRoot() bool {
	for _, s := range a.segments {
		if s.does(forward) && s.field != "" && s.children[len(s.children)-1].node != a.root {
			return true
		}
	}
	return slices.ContainsFunc(a.history, func(done answered) bool {
		return done.operation == start && done.by.children[done.child].node != a.root
	})
}

// mayHaveGranted reports whether a tree may have been given a lock in the block that ended it. It must have been waiting for
// a key that another tree, which held it or waited for it, has left in that block.
func (n *node) mayHaveGranted(waiter *ledgerpb.Presence) bool {
	uses := func(p *ledgerpb.Presence, key string) bool {
		return slices.ContainsFunc(p.GetHolds(), func(h *ledgerpb.Hold) bool { return overlap(h.Key, key) }) ||
			slices.ContainsFunc(p.GetWaits(), func(w *ledgerpb.Wait) bool { return overlap(w.Key, key) })
	}
	for _, wait := range waiter.GetWaits() {
		for _, p := range n.earlier {
			keeps := func(now *ledgerpb.Presence) bool {
				return now.Tree.Root == p.Tree.Root && now.Tree.Serial == p.Tree.Serial && now.LeaseOver == p.LeaseOver &&
					now.Failed == p.Failed
			}
			if p != waiter && (p.Parked || uses(p, wait.Key)) && !slices.ContainsFunc(n.presences, keeps) {
				return true
			}
		}
	}
	return false
}

// overlap allows for either key being a prefix that is scanned.
func overlap(a, b string) bool { return strings.HasPrefix(a, b) || strings.HasPrefix(b, a) }
