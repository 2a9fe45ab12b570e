// Package tree names call trees and places within them.
package tree

import "cmp"

// ID names one attempt of a call on every ledger.
type ID struct {
	Root   string
	Serial uint64
}

// Age orders the trees that want one key.
type Age struct {
	Priority int64
	ID
}

// Compare is negative if a is the older tree.
func (a Age) Compare(b Age) int {
	if a.Priority != b.Priority {
		return cmp.Compare(a.Priority, b.Priority)
	}
	return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Root, b.Root))
}

// Step is a stretch of one segment between two of its calls.
type Step struct {
	// Path has one byte for each level below the root: which of its parent's calls leads there.
	Path string
	// Started is how many calls the segment had started.
	Started int
}

// Position is a step, with every result that was awaited on the way to it.
type Position struct {
	Step
	// Above has, for each level of the path, the calls that the parent had awaited when it started that one.
	Above []uint64
	// Awaited has one bit for each of the segment's own calls that it has awaited.
	Awaited uint64
}

// Follows reports whether calls and awaited results put this position after a step that has already run. If they do
// not, the two could have run in either order.
func (p Position) Follows(earlier Step) bool {
	level := 0
	for level < len(p.Path) && level < len(earlier.Path) && p.Path[level] == earlier.Path[level] {
		level++
	}
	switch {
	case level == len(earlier.Path):
		return level == len(p.Path) || earlier.Started <= int(p.Path[level])
	case level == len(p.Path):
		return p.Awaited>>earlier.Path[level]&1 == 1
	default:
		return p.Above[level]>>earlier.Path[level]&1 == 1
	}
}
