package hold

import (
	"math"
	"slices"

	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A dry run must see every commit that its client could have heard of, and a tree that holds a key may have committed at its
// root already. That cannot be true of a tree that came to this ledger after the dry run did. So a dry run waits for the
// holders that came before it, and passes over the later ones, however busy the key is.
//
// It waits in no queue, since that would be in others' way. The ledger has it ask again instead.

// dryRuns is the part of the table that serves them.
type dryRuns struct{ *Table }

// rehearse judges a dry run's request.
func (t dryRuns) rehearse(owner *Owner, private *entry, own *Hold, mode Mode, amount int64) Verdict {
	verdict := t.foresee(owner, private, mode, own, amount)
	if verdict == Uncertain && t.ActiveMs-owner.JoinedMs > limits.FundsWaitMs {
		return Undecided
	}
	return verdict
}

// refresh brings up to date a balance that a dry run has changed and is about to read. A reservation waits for no other, so
// trees that came earlier may have committed since. It fails if the dry run's changes no longer fit, as they then would have.
func (t dryRuns) refresh(h *Hold) Verdict {
	if !h.owner.Private || !rule.DryBalancesFresh.In(t.Format) {
		return Granted
	}
	h.entry.committed = t.store.Get(h.Key())
	t.count(scannedWork)
	if verdict := (&entry{committed: h.entry.committed}).covers(nil, h.low); verdict != Granted {
		return verdict
	}
	return (&entry{committed: h.entry.committed}).covers(nil, h.high)
}

func (t dryRuns) foresee(owner *Owner, private *entry, mode Mode, own *Hold, amount int64) Verdict {
	if mode == Reserved && own != nil && own.modes&Shared != 0 && rule.DryBalancesFresh.In(t.Format) {
		return private.covers(own, amount) // It has read the balance, and goes on from what it saw.
	}
	others := &entry{}
	if shared := t.entries(private.Target).Get(private.Key); shared != nil {
		others = shared
	}
	changing := mode.conflicts() &^ Shared
	if t.heldBefore(owner, others, changing) {
		return Uncertain
	}
	for e := range t.neighbours(private) {
		if t.heldBefore(owner, e, changing) {
			return Uncertain
		}
	}
	if mode != Reserved {
		return Granted
	}
	// Other trees may have committed since the dry run first came to the balance.
	whole := entry{committed: t.store.Get(private.Key), low: private.low + others.low, high: private.high + others.high}
	return whole.covers(own, amount)
}

// heldBefore reports whether a tree that came no later than the dry run holds an entry in one of these modes.
func (t dryRuns) heldBefore(dry *Owner, e *entry, modes Mode) bool {
	if e.othersModes(nil)&modes == 0 {
		return false
	}
	t.Work += len(e.holders)
	return slices.ContainsFunc(e.holders, func(h *Hold) bool { return h.modes&modes != 0 && h.owner.JoinedMs <= dry.JoinedMs })
}

// IsCommittedBalance reports whether a key is a balance that a dry run has not opened itself.
func (t *Table) IsCommittedBalance(dry *Owner, key string) bool {
	e, _ := t.find(dry, Target{Key: key})
	return e.committed.IsBalance()
}

// Assume is Add for a dry run that must learn nothing of a balance's amount. It reserves no room, so no later check finds any
// lacking.
func (t *Table) Assume(dry *Owner, at tree.Position, key string, amount int64) Verdict {
	e, own := t.find(dry, Target{Key: key})
	if !t.ordered(dry, at, e.Target, own, use{mode: Reserved}) {
		return Unordered
	}
	h := t.grant(dry, at, e, own, Reserved, use{mode: Reserved})
	h.begin()
	h.net = clampedSum(h.net, amount)
	return Granted
}

func clampedSum(a, b int64) int64 {
	if b < 0 {
		return max(a, math.MinInt64-b) + b
	}
	return min(a, math.MaxInt64-b) + b
}
