package merkle

import (
	"crypto/sha256"
	"maps"
)

// Prover is a whole Tree, or a Part of one.
type Prover interface {
	Depth() int
	Path(index int) []byte
	node(level int, index uint32) []byte
}

// Depth returns how many hashes a path has.
func (t *Tree) Depth() int { return len(t.levels) - 1 }

func (t *Tree) node(level int, index uint32) []byte { return sibling(t.levels[level], int(index^1)) }

// Siblings returns the fewest hashes that lead from some leaves to the root: end to end, lowest level first, and from left
// to right. The indexes ascend. A run of other leaves, however long, adds at most two hashes for each level.
func Siblings(tree Prover, indexes []uint32) (siblings []byte) {
	climb(tree.Depth(), indexes, func(level int, index uint32, alone bool) {
		if alone {
			siblings = append(siblings, tree.node(level, index^1)...)
		}
	})
	return siblings
}

// climb visits one node of each pair that lies above some leaves. A node is alone if its sibling is above none of them.
func climb(depth int, indexes []uint32, visit func(level int, index uint32, alone bool)) {
	for level := range depth {
		parents := make([]uint32, 0, len(indexes))
		for i := 0; i < len(indexes); i++ {
			paired := i+1 < len(indexes) && indexes[i+1] == indexes[i]^1
			visit(level, indexes[i], !paired)
			parents = append(parents, indexes[i]/2)
			if paired {
				i++
			}
		}
		indexes = parents
	}
}

// Part is as much of a tree as proves some of its leaves.
type Part struct {
	depth int
	nodes map[place][32]byte
}

type place struct{ level, index uint32 }

// Assemble builds a part from the hashes of some leaves and what Siblings gave for them, or returns nil if they do not fit.
func Assemble(depth int, indexes []uint32, hashes [][32]byte, siblings []byte) *Part {
	if depth < 0 || depth > maxDepth || len(indexes) == 0 || len(indexes) != len(hashes) {
		return nil
	}
	p := &Part{depth: depth, nodes: make(map[place][32]byte, 2*len(hashes))}
	for i, index := range indexes {
		if i > 0 && index <= indexes[i-1] || uint64(index)>>depth > 0 {
			return nil
		}
		p.nodes[place{0, index}] = hashes[i]
	}
	short := false
	climb(depth, indexes, func(level int, index uint32, alone bool) {
		short = short || alone && len(siblings) < sha256.Size
		if short {
			return
		}
		if alone {
			p.nodes[place{uint32(level), index ^ 1}], siblings = [32]byte(siblings), siblings[sha256.Size:]
		}
		p.nodes[place{uint32(level) + 1, index / 2}] = innerHash(p.node(level, index&^1), p.node(level, index|1))
	})
	if short || len(siblings) > 0 {
		return nil
	}
	return p
}

// Add takes in another part of the same tree.
func (p *Part) Add(other *Part) { maps.Copy(p.nodes, other.nodes) }

// Depth returns how many hashes a path has.
func (p *Part) Depth() int { return p.depth }

// Root returns the root hash.
func (p *Part) Root() [32]byte { return p.nodes[place{level: uint32(p.depth)}] }

// Path is Tree.Path, for one of the part's leaves.
func (p *Part) Path(index int) []byte { return Siblings(p, []uint32{uint32(index)}) }

func (p *Part) node(level int, index uint32) []byte {
	hash := p.nodes[place{uint32(level), index}]
	return hash[:]
}
