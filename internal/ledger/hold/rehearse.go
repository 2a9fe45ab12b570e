package hold

import (
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
)

// A dry run must see every commit that its client could have heard of, and a tree that holds a key may have committed at its
// root already. That cannot be true of a tree that came to this ledger after the dry run did. So a dry run waits for the
// holders that came before it, and passes over the later ones, however busy the key is.
//
// It waits in no queue, since that would be in others' way. The ledger has it ask again instead.

// rehearse judges a dry run's request.
func (t *Table) rehearse(owner *Owner, private *entry, own *Hold, mode Mode, amount int64) Verdict {
	verdict := t.foresee(owner, private, mode, own, amount)
	if verdict == Uncertain && t.ActiveMs-owner.JoinedMs > limits.FundsWaitMs {
		return Undecided
	}
	return verdict
}

func (t *Table) foresee(owner *Owner, private *entry, mode Mode, own *Hold, amount int64) Verdict {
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
func (t *Table) heldBefore(dry *Owner, e *entry, modes Mode) bool {
	if e.othersModes(nil)&modes == 0 {
		return false
	}
	t.Work += len(e.holders)
	return slices.ContainsFunc(e.holders, func(h *Hold) bool { return h.modes&modes != 0 && h.owner.JoinedMs <= dry.JoinedMs })
}
