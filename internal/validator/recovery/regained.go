package recovery

import (
	"math"
	"os"
	"slices"
	"sort"

	"harbourline.example/calltree/internal/validator/archive"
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
		return first < end && (!own.hasBlock(first, s, read) || !own.hasBlock(end-1, s, read))
	})
}

// firstUnstored returns the lowest height, from a floor on, that some segment has and some Cold storage lacks.
func (r *Rebuilt) firstUnstored(offered []segment, floor uint64) (first uint64) {
	first = math.MaxUint64
	for _, shelves := range r.Cold {
		stored, next := r.segmentsOf(shelves...), floor
		for _, s := range offered { // Both are sorted, so neither is gone through twice.
			for next = max(next, s.First); len(stored) > 0 && stored[0].First <= next; stored = stored[1:] {
				next = max(next, stored[0].End)
			}
			if next < s.End && !s.unreadable {
				first = min(first, next)
				break
			}
		}
	}
	return first
}

// hasBlock reports whether a folder has a block of a rebuilt segment. It goes by the names,
// unless it may read a file that has other bounds.
func (s *Source) hasBlock(height uint64, rebuilt archive.Segment, read bool) bool {
	above := sort.Search(len(s.history), func(i int) bool { return s.history[i].First > height })
	if above == 0 {
		return false
	}
	held := s.history[above-1]
	if !read || held.First == rebuilt.First && held.End == rebuilt.End {
		return height < held.End && !held.unreadable
	}
	contents, _ := os.ReadFile(held.ownPath) // What cannot be read is missing.
	_, end := archive.Prefix(contents, held.First, height+1)
	return end > height
}
