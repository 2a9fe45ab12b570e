package recovery

import (
	"context"
	"math"
	"os"
	"slices"
	"sort"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/shipment"
)

// AddsHistory reports whether the rebuilt archive has blocks that are missing from a validator's own folder, which Suffices.
// A cold folder is meant to lack all before its first file, if storage has that.
func (r *Rebuilt) AddsHistory(own *Source, cold bool) bool {
	from, last := own.floors.Own, own.checkpoints[0].Height
	if cold && len(own.history) > 0 {
		from = min(own.history[0].First, max(from, r.unstored))
	}
	rebuilt := r.Archived.Segments()
	return slices.ContainsFunc(rebuilt, func(s archive.Segment) bool {
		first, end := max(s.First, from), min(s.End, last+1)
		read := s.First >= rebuilt[max(len(rebuilt)-rereadSegments, 0)].First
		return !own.hasBlocks(first, end, s, read)
	})
}

// firstUnstored returns the lowest height, from a floor on, that some segment has and some Cold storage lacks.
// A stored segment is read if a further source could replace it, and is otherwise taken by its name.
func (r *Rebuilt) firstUnstored(ctx context.Context, offered []segment, floor uint64) (first uint64) {
	first = math.MaxUint64
	spare := r.offeredElsewhere(offered)
	counts := func(s segment) bool { return s.End <= spare.First || spare.End <= s.First || r.isWhole(ctx, s) }
	for i, shelves := range r.Cold {
		if slices.ContainsFunc(r.Cold[:i], func(other []*Source) bool { return slices.Equal(other, shelves) }) {
			continue
		}
		stored, next := r.segmentsOf(shelves...), floor
		for _, s := range offered { // Both are sorted, so neither is gone through twice.
			for next = max(next, s.First); len(stored) > 0 && stored[0].First <= next; stored = stored[1:] {
				if next < stored[0].End && counts(stored[0]) {
					next = stored[0].End
				}
			}
			if next < s.End && !s.unreadable {
				first = min(first, next)
				break
			}
		}
	}
	return first
}

// offeredElsewhere returns the bounds of the history that is neither in a validator's own folder nor in a Cold storage.
func (r *Rebuilt) offeredElsewhere(offered []segment) shipment.Span {
	bounds, cold := shipment.Span{First: math.MaxUint64}, slices.Concat(r.Cold...)
	for _, s := range offered {
		if s.ownPath == "" && !s.unreadable && s.First < s.End && !slices.Contains(cold, s.source) {
			bounds.First, bounds.End = min(bounds.First, s.First), max(bounds.End, s.End)
		}
	}
	return bounds
}

// isWhole goes by a segment's checksums, and reports any damage.
func (r *Rebuilt) isWhole(ctx context.Context, s segment) bool {
	_, flaw := s.readBelow(ctx, s.End)
	if flaw != nil {
		r.Faults = append(r.Faults, Fault{Source: s.source.Name, Err: s.explain(flaw)})
	}
	return flaw == nil
}

// hasBlocks reports whether a folder has those of a rebuilt segment from first to just below end, in however many files. It goes
// by the names, unless it may read a file that has other bounds.
func (s *Source) hasBlocks(first, end uint64, rebuilt archive.Segment, read bool) bool {
	for first < end {
		above := sort.Search(len(s.history), func(i int) bool { return s.history[i].First > first })
		if above == 0 || s.history[above-1].unreadable {
			return false
		}
		held := s.history[above-1]
		next := held.End
		if read && (held.First != rebuilt.First || held.End != rebuilt.End) {
			contents, _ := os.ReadFile(held.ownPath) // What cannot be read is missing.
			_, next = archive.Prefix(contents, held.First, end)
		}
		if next <= first {
			return false
		}
		first = next
	}
	return true
}
