package recovery

import (
	"bytes"
	"context"
	"sort"
	"time"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Readers of a history that a cut gives up must go back to where it parted from the kept one. Each answer here may be too low,
// which costs them time, and is never too high.

// Parting returns the height after the last at which a source is proved to have this history.
func (c *Comparison) Parting(ctx context.Context, s *Source) uint64 {
	var shared uint64
	sort.Search(int(min(c.last, s.Shown.Height)), func(i int) bool {
		height := uint64(i) + 1
		ours, theirs := c.traceAt(ctx, height).digest, c.traceIn(ctx, s, height).digest
		if ours != nil && bytes.Equal(ours, theirs) {
			shared = max(shared, height)
			return false
		}
		return ours != nil && theirs != nil // What either lacks has most likely been pruned, and so is old.
	})
	return shared + 1
}

// PartingFrom is for validators that were put back to before a block, whose time is known to the second. Whatever they have made
// since is later, but for the first few blocks. It returns zero if that block is kept.
func (r *Rebuilt) PartingFrom(lost uint64, made time.Time) uint64 {
	last := r.Reached().Height
	headerAt := func(height uint64) *wire.Header {
		encoded, _ := r.Archived.Header(height) // One that is missing has no time, which counts as early.
		header, _ := anchor.Decode(encoded)
		return header.Header
	}
	lastBefore := func(timeMs int64) *wire.Header {
		count := sort.Search(int(last), func(i int) bool { return headerAt(uint64(i)+1).GetTimeMs() >= timeMs })
		return headerAt(uint64(count))
	}
	if lost <= last && headerAt(lost).GetTimeMs()/1000 == made.Unix() {
		return 0
	}
	restored := lastBefore(made.Add(time.Second).UnixMilli())
	if r.Machine.View().Setbacks > 0 || restored.GetHeight() >= lost { // Its times show nothing.
		return 1
	}
	return lastBefore(restored.GetTimeMs()-limits.StaleClockMs).GetHeight() + 1
}
