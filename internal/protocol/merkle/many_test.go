package merkle_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/wire"
)

func TestASharedPathProvesItsLeavesAndNoOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := 1; size < 70; size++ {
		var hashes [][32]byte
		shown := new(wire.Excerpt)
		for i := range size {
			proof := &wire.Proof{Leaf: []byte{byte(i)}, Salt: []byte{7}, Index: uint32(i)}
			if hashes = append(hashes, merkle.LeafHash(proof.Salt, proof.Leaf)); random.IntN(3) == 0 || i == size/2 {
				shown.Proofs = append(shown.Proofs, proof)
			}
		}
		tree := merkle.New(hashes)
		root := tree.Root()
		shown.Shared = merkle.Share(tree, shown.Proofs)
		path, ok := merkle.VerifyShared(root[:], shown.Proofs, shown.Shared)
		wrongPath := func(p *wire.Proof) bool { return !bytes.Equal(path(p.Index), tree.Path(int(p.Index))) }
		if !ok || slices.ContainsFunc(shown.Proofs, wrongPath) {
			t.Fatalf("a tree of %d does not prove its leaves", size)
		}
		n := random.IntN(len(shown.Proofs))
		for name, change := range map[string]func(*wire.Excerpt){
			"a false leaf":     func(e *wire.Excerpt) { e.Proofs[n].Leaf = []byte("false") },
			"a moved leaf":     func(e *wire.Excerpt) { e.Proofs[n].Index ^= 1 },
			"a high index":     func(e *wire.Excerpt) { e.Proofs[len(e.Proofs)-1].Index |= 1 << e.Shared.Depth },
			"a leaf twice":     func(e *wire.Excerpt) { e.Proofs = slices.Insert(e.Proofs, n, e.Proofs[n]) },
			"no leaves":        func(e *wire.Excerpt) { e.Proofs = nil },
			"a greater depth":  func(e *wire.Excerpt) { e.Shared.Depth++ },
			"a lesser depth":   func(e *wire.Excerpt) { e.Shared.Depth-- },
			"a hash of filler": func(e *wire.Excerpt) { e.Shared.Siblings = append(e.Shared.Siblings, root[:]...) },
		} {
			changed := proto.CloneOf(shown)
			change(changed)
			if _, ok := merkle.VerifyShared(root[:], changed.Proofs, changed.Shared); ok {
				t.Errorf("a tree of %d takes %s", size, name)
			}
		}
	}
}
