// Package anchor keeps retired validators from adding a block to their epoch.
//
// A certificate shows only that five keys signed a header, and keys may be kept after they have retired. So a handover
// commits to every header of its epoch, and whoever knows the handover believes a header only with its anchor: its
// Merkle path to that commitment.
//
// The headers are the leaves of perfect trees, one for each bit that is set in their number, and a ledger keeps only the
// roots, which are called peaks. A new header joins the smallest trees into one, as a carry runs through a sum, and lists
// the peaks that it joins, which is one on average. So the header that completes a node holds what both of that node's
// children are computed from, and an anchor is made from at most one header for each level, none of them older than its
// own. Nothing but headers needs to be stored, old ones can be deleted, and history can be copied newest first.
package anchor

import (
	"math"
	"slices"

	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/wire"
)

// Peaks are the roots of an epoch's trees so far. Element n is the root of 2^n headers, or is empty.
type Peaks [][]byte

// joined returns how many trees the next header joins.
func (p Peaks) joined() (trees int) {
	for trees < len(p) && len(p[trees]) > 0 {
		trees++
	}
	return trees
}

// Joins returns what the next header must list.
func (p Peaks) Joins() []byte { return slices.Concat(p[:p.joined()]...) }

// Add returns the peaks after one more encoded header.
func (p Peaks) Add(header []byte) Peaks {
	level, peak := p.joined(), join(header, p.Joins())
	return slices.Concat(make(Peaks, level), Peaks{peak[:]}, p[min(level+1, len(p)):])
}

// Commitment returns what a handover says of its epoch, which has had so many blocks before it.
func (p Peaks) Commitment(blocks uint64) *wire.EpochHeaders {
	earlier := &wire.EpochHeaders{Peaks: slices.Concat(p...)}
	for level, peak := range p {
		if len(peak) > 0 {
			earlier.Count |= 1 << level
		}
	}
	earlier.Partial = earlier.Count < blocks
	return earlier
}

func leafHash(header []byte) [32]byte { return merkle.LeafHash(nil, header) }

// join returns the root of the tree that has a header as its last leaf, and these siblings on the way up.
func join(header, siblings []byte) [32]byte {
	return merkle.Climb(leafHash(header), math.MaxUint64, siblings)
}
