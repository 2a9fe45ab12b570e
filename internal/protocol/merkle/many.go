package merkle

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"sync"

	"harbourline.example/calltree/wire"
)

// Share returns the one path that proves some leaves of a tree together. Their indexes ascend.
func Share(tree Prover, proofs []*wire.Proof) *wire.SharedPath {
	return &wire.SharedPath{Depth: uint32(tree.Depth()), Siblings: Siblings(tree, indexesOf(proofs))}
}

func indexesOf(proofs []*wire.Proof) []uint32 {
	indexes := make([]uint32, len(proofs))
	for i, proof := range proofs {
		indexes[i] = proof.GetIndex()
	}
	return indexes
}

// VerifyShared reports whether a shared path places every leaf, at its index, under the root. If so, it also returns a
// function that gives a leaf's own path.
func VerifyShared(root []byte, proofs []*wire.Proof, shared *wire.SharedPath) (path func(index uint32) []byte, ok bool) {
	depth, indexes, hashes := int(shared.Depth), indexesOf(proofs), make([][32]byte, len(proofs))
	for i, proof := range proofs {
		if proof == nil || len(proof.Salt) > math.MaxUint8 || i > 0 && indexes[i] <= indexes[i-1] {
			return nil, false
		}
		hashes[i] = LeafHash(proof.Salt, proof.Leaf)
	}
	if len(proofs) == 0 || depth > maxDepth || uint64(indexes[len(indexes)-1])>>depth > 0 {
		return nil, false
	}
	nodes, siblings := slices.Clone(hashes), shared.Siblings
	// The nodes of each level replace those of the level below. Reading never falls behind writing.
	level, read, written := 0, 0, 0
	ok = true
	climb(depth, indexes, func(at int, index uint32, alone bool) {
		if at != level {
			level, read, written = at, 0, 0
		}
		ok = ok && (!alone || len(siblings) >= sha256.Size)
		if !ok {
			return
		}
		if alone {
			nodes[written], siblings = Climb(nodes[read], uint64(index), siblings[:sha256.Size]), siblings[sha256.Size:]
			read++
		} else {
			nodes[written] = innerHash(nodes[read][:], nodes[read+1][:])
			read += 2
		}
		written++
	})
	if !ok || len(siblings) > 0 || !bytes.Equal(nodes[0][:], root) {
		return nil, false
	}
	part := sync.OnceValue(func() *Part { return Assemble(depth, indexes, hashes, shared.Siblings) })
	return func(index uint32) []byte { return part().Path(int(index)) }, true
}
