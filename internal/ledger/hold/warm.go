package hold

import "harbourline.example/calltree/internal/warm"

// These fetch into the processor's cache what releasing a tree's first holds will read. Each needs what the one before
// has fetched.

func (o *Owner) usualHolds() []*Hold { return o.holds[:min(len(o.holds), len(o.firstHolds))] }

// WarmHolds fetches the holds.
func (o *Owner) WarmHolds() {
	for _, h := range o.usualHolds() {
		warm.Record(h)
	}
}

// WarmEntries fetches their entries, and what they will write.
func (o *Owner) WarmEntries() {
	for _, h := range o.usualHolds() {
		warm.Record(h.entry)
		warm.Bytes(h.provisional)
	}
}

// WarmTexts fetches the entries' keys and values.
func (o *Owner) WarmTexts() {
	for _, h := range o.usualHolds() {
		warm.String(h.entry.Key)
		warm.Bytes(h.entry.committed)
		if holders := h.entry.holders; len(holders) > 1 {
			warm.Record(&holders[h.slot])
			warm.Record(&holders[len(holders)-1])
		}
	}
}

// WarmKeys fetches the places of those keys in the table and in the store.
func (t *Table) WarmKeys(o *Owner) {
	for _, h := range o.usualHolds() {
		t.keys.Warm(h.entry.Key)
		if t.WarmWrite != nil && (h.written || h.net != 0) {
			t.WarmWrite(h.entry.Key)
		}
	}
}
