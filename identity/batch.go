package identity

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"fmt"
	"slices"

	"harbourline.example/calltree/wire"
)

// One signature can cover a batch of digests. They are the leaves of a binary tree, and the signer signs its root. A
// path leads from one digest to the root, so that digest can be checked without the others. A single digest is its own
// root, and has an empty path.
//
// A pair is hashed in sorted order, so a path needs no index that could be changed on its way. It is hashed under a
// domain of its own, so a root or an inner node never stands for anything but the leaves beneath it.
const (
	batchDepth = 6
	// BatchSize is how many digests one signature may cover. In a larger batch, the longer paths cost more than is saved.
	BatchSize = 1 << batchDepth
)

// SignBatch signs from 1 to BatchSize digests at once, and returns the path of each.
func SignBatch(signer crypto.Signer, digests []Digest) (*wire.Signature, [][]byte, error) {
	if len(digests) == 0 || len(digests) > BatchSize {
		return nil, nil, fmt.Errorf("the batch has %d digests, and must have 1 to %d", len(digests), BatchSize)
	}
	const longest = batchDepth * sha256.Size
	paths, room := make([][]byte, len(digests)), make([]byte, len(digests)*longest)
	for i := range paths {
		paths[i] = room[i*longest:][:0:longest]
	}
	signature, err := Sign(signer, root(digests, paths))
	return signature, paths, err
}

// root returns the root of the tree over some digests, and extends their paths to it.
func root(digests []Digest, paths [][]byte) Digest {
	if len(digests) == 1 {
		return digests[0]
	}
	half := len(digests) / 2
	left, right := root(digests[:half], paths[:half]), root(digests[half:], paths[half:])
	for i := range paths {
		if i < half {
			paths[i] = append(paths[i], right[:]...)
		} else {
			paths[i] = append(paths[i], left[:]...)
		}
	}
	return pair(left[:], right[:])
}

func pair(a, b []byte) Digest {
	if bytes.Compare(a, b) > 0 {
		a, b = b, a
	}
	return Hash("calltree/v2/batch", a, b)
}

// BatchRoot returns what must have been signed for a digest with this path. It reports false for a malformed path.
func BatchRoot(digest Digest, path []byte) (Digest, bool) {
	if len(path)%sha256.Size != 0 || len(path) > batchDepth*sha256.Size {
		return Digest{}, false
	}
	for sibling := range slices.Chunk(path, sha256.Size) {
		digest = pair(digest[:], sibling)
	}
	return digest, true
}
