package merkle_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"harbourline.example/calltree/internal/protocol/merkle"
)

func TestPartProvesItsLeavesAsTheWholeTreeDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := 1; size < 200; size++ {
		var all, hashes [][32]byte
		var indexes []uint32
		for i, odds := 0, 1+random.IntN(8); i < size; i++ {
			all = append(all, merkle.LeafHash(nil, []byte{byte(i)}))
			if random.IntN(odds) == 0 || i == size/2 {
				indexes, hashes = append(indexes, uint32(i)), append(hashes, all[i])
			}
		}
		tree := merkle.New(all)
		siblings := merkle.Siblings(tree, indexes)
		part := merkle.Assemble(tree.Depth(), indexes, hashes, siblings)
		if part == nil || part.Root() != tree.Root() {
			t.Fatalf("%d leaves: the root differs", size)
		}
		for _, index := range indexes {
			if !bytes.Equal(part.Path(int(index)), tree.Path(int(index))) {
				t.Fatalf("%d leaves: the path of %d differs", size, index)
			}
		}
		if merkle.Assemble(tree.Depth(), indexes, hashes, append(siblings, 0)) != nil ||
			len(siblings) > 0 && merkle.Assemble(tree.Depth(), indexes, hashes, siblings[1:]) != nil ||
			merkle.Assemble(tree.Depth(), append(indexes, indexes[0]), append(hashes, hashes[0]), siblings) != nil {
			t.Fatalf("%d leaves: a malformed part was accepted", size)
		}
	}
}
