package merkle_test

import (
	"bytes"
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/wire"
)

func build(count int) (root []byte, proofs []*wire.Proof) {
	hashes := make([][32]byte, count)
	for i := range hashes {
		proofs = append(proofs, &wire.Proof{Leaf: fmt.Append(nil, "leaf ", i), Salt: []byte{1, 2, byte(i)}, Index: uint32(i)})
		hashes[i] = merkle.LeafHash(proofs[i].Salt, proofs[i].Leaf)
	}
	tree := merkle.New(hashes)
	for i, proof := range proofs {
		proof.Path = tree.Path(i)
	}
	sum := tree.Root()
	return sum[:], proofs
}

func TestEachLeafIsProvedAtItsOwnIndexOnly(t *testing.T) {
	for count := 1; count <= 33; count++ {
		root, proofs := build(count)
		for i, proof := range proofs {
			for index := range 2 * 64 {
				if proof.Index = uint32(index); merkle.Verify(root, proof) != (index == i) {
					t.Fatalf("leaf %d of %d got the wrong verdict at index %d", i, count, index)
				}
			}
		}
	}
}

func TestAlteredProofsFail(t *testing.T) {
	for name, alter := range map[string]func(*wire.Proof){
		"leaf":                      func(p *wire.Proof) { p.Leaf[0] ^= 1 },
		"salt":                      func(p *wire.Proof) { p.Salt[0] ^= 1 },
		"a byte moved to the salt":  func(p *wire.Proof) { p.Salt, p.Leaf = append(p.Salt, p.Leaf[0]), p.Leaf[1:] },
		"sibling":                   func(p *wire.Proof) { p.Path[40] ^= 1 },
		"a torn path":               func(p *wire.Proof) { p.Path = p.Path[1:] },
		"a path one level too high": func(p *wire.Proof) { p.Path = append(p.Path, make([]byte, 32)...) },
	} {
		root, proofs := build(6)
		if alter(proofs[2]); merkle.Verify(root, proofs[2]) {
			t.Errorf("accepted with %s", name)
		}
	}
}

func TestAnEmptyTreeProvesNothing(t *testing.T) {
	root, _ := build(0)
	if merkle.Verify(root, &wire.Proof{}) || merkle.Verify(root, nil) {
		t.Error("an empty proof was accepted")
	}
}

func FuzzVerify(f *testing.F) {
	root, proofs := build(5)
	for _, p := range proofs {
		f.Add(p.Leaf, p.Salt, p.Index, p.Path)
	}
	f.Fuzz(func(t *testing.T, leaf, salt []byte, index uint32, path []byte) {
		proved := merkle.Verify(root, &wire.Proof{Leaf: leaf, Salt: salt, Index: index, Path: path})
		if proved && (index >= uint32(len(proofs)) || !bytes.Equal(leaf, proofs[index].Leaf)) {
			t.Error("proved a leaf that is not in the tree")
		}
	})
}
