// Package merkle commits to a block's leaves, so that each can be shown without showing the others.
//
// Leaves and inner nodes are hashed under different tags, and a node without a sibling is paired with 32 zero bytes.
// Every path therefore has the same length, and proves a leaf's index as well as its content.
package merkle

import (
	"bytes"
	"crypto/sha256"
	"math"

	"harbourline.example/calltree/wire"
)

const (
	leafTag  = 0
	innerTag = 1
	maxDepth = 32
)

// LeafHash hashes a leaf with a salt of at most 255 bytes, which keeps its neighbours from guessing it.
func LeafHash(salt, leaf []byte) [32]byte {
	hash := sha256.New()
	hash.Write([]byte{leafTag, byte(len(salt))})
	hash.Write(salt)
	hash.Write(leaf)
	var sum [32]byte
	hash.Sum(sum[:0])
	return sum
}

func innerHash(left, right []byte) [32]byte {
	node := [1 + 2*sha256.Size]byte{innerTag}
	copy(node[1:], left)
	copy(node[1+sha256.Size:], right)
	return sha256.Sum256(node[:])
}

// Tree is an immutable Merkle tree.
type Tree struct {
	levels [][][32]byte // leaves first
}

// New builds a tree over leaf hashes, and keeps the slice.
func New(leaves [][32]byte) *Tree {
	levels := [][][32]byte{leaves}
	for level := leaves; len(level) > 1; {
		parents := make([][32]byte, (len(level)+1)/2)
		for i := range parents {
			parents[i] = innerHash(level[2*i][:], sibling(level, 2*i))
		}
		levels = append(levels, parents)
		level = parents
	}
	return &Tree{levels: levels}
}

var absent [32]byte

func sibling(level [][32]byte, index int) []byte {
	if index^1 < len(level) {
		return level[index^1][:]
	}
	return absent[:]
}

// Root returns the root hash, which is zero for no leaves.
func (t *Tree) Root() [32]byte {
	if top := t.levels[len(t.levels)-1]; len(top) == 1 {
		return top[0]
	}
	return absent
}

// Path returns a leaf's sibling hashes end to end, lowest first.
func (t *Tree) Path(index int) []byte {
	below := t.levels[:len(t.levels)-1]
	path := make([]byte, 0, len(below)*sha256.Size)
	for _, level := range below {
		path = append(path, sibling(level, index)...)
		index /= 2
	}
	return path
}

// Verify reports whether a proof places its leaf, at its index, under the root.
func Verify(root []byte, proof *wire.Proof) bool {
	path, index := proof.GetPath(), proof.GetIndex()
	if proof == nil || len(proof.Salt) > math.MaxUint8 || len(path)%sha256.Size != 0 || len(path) > maxDepth*sha256.Size {
		return false
	}
	node := Climb(LeafHash(proof.Salt, proof.Leaf), uint64(index), path)
	return uint64(index)>>(len(path)/sha256.Size) == 0 && bytes.Equal(node[:], root)
}

// Climb returns the node that a path of whole hashes leads to, from the node at an index of its level.
func Climb(node [32]byte, index uint64, path []byte) [32]byte {
	for ; len(path) > 0; path, index = path[sha256.Size:], index/2 {
		if index%2 == 0 {
			node = innerHash(node[:], path[:sha256.Size])
		} else {
			node = innerHash(path[:sha256.Size], node[:])
		}
	}
	return node
}
