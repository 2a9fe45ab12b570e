package ledger

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
)

// Two segments of a tree may touch one key if calls and awaited results order them, and a ledger learns that order from
// the path that a call claims. A faulty ledger could claim any path, and so slip a write in between another method's read
// and its write. That matters only while the other segment is still here, and then the claim can be checked.

// fits reports whether a call's place in its tree agrees with the segments that have not finished here.
func (p *presence) fits(call *ledgerpb.Call) bool {
	for _, s := range p.segments {
		level := 0
		for level < len(s.path) && level < len(call.Path) && s.path[level] == call.Path[level] {
			level++
		}
		switch {
		case level == len(call.Path): // It is this segment, or one that must have come before.
			return false
		case level == len(s.path): // It is beneath this segment, which gave that branch a secret.
			child := call.Path[level]
			if s.Outstanding>>child&1 == 0 || s.Children[child].Lineage != call.Lineage[level] {
				return false
			}
		case call.Awaited[level]>>s.path[level]&1 == 1: // It says that this segment's branch has finished.
			return false
		}
	}
	return true
}

// runsBeneath reports whether a segment at or beneath a path has yet to finish.
func (p *presence) runsBeneath(path []byte) bool {
	return slices.ContainsFunc(p.segments, func(s *segment) bool { return bytes.HasPrefix(s.Call.Path, path) })
}
