package hold

// rehearse judges a dry run's request. A tree that holds the key may have committed at its root already, so a dry run
// may not pass over it. It does not queue either, since that would be in others' way.
func (t *Table) rehearse(private *entry, own *Hold, mode Mode, amount int64) Verdict {
	others := &entry{}
	if shared := t.entries(private.Target)[private.Key]; shared != nil {
		others = shared
	}
	changing := mode.conflicts() &^ Shared
	if others.othersModes(nil)&changing != 0 {
		return Undecided
	}
	for e := range t.neighbours(private) {
		if e.othersModes(nil)&changing != 0 {
			return Undecided
		}
	}
	if mode != Reserved {
		return Granted
	}
	// Other trees may have committed since the dry run first came to the balance.
	whole := entry{committed: t.store.Get(private.Key), low: private.low + others.low, high: private.high + others.high}
	if verdict := whole.covers(own, amount); verdict != Uncertain {
		return verdict
	}
	return Undecided
}
