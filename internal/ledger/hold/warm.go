package hold

import "harbourline.example/calltree/internal/ledger/reuse"

// Warm reads the first holds of several trees into the processor's cache, one level of pointers at a time. It returns a sum that
// means nothing, and that the caller must keep.
func Warm(owners []*Owner) (sum byte) {
	holds := make([]*Hold, 0, 64)
	for _, o := range owners {
		holds = append(holds, o.holds[:min(len(o.holds), len(o.firstHolds), cap(holds)-len(holds))]...)
	}
	for _, h := range holds {
		sum += reuse.Warm(h)
	}
	for _, h := range holds {
		sum += reuse.Warm(h.entry) + reuse.WarmText(h.provisional)
	}
	for _, h := range holds {
		sum += reuse.WarmText(h.entry.Key) + reuse.WarmText(h.entry.committed)
	}
	return sum
}
