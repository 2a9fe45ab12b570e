//go:build outside

package evm_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/blskey"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

var consortium = sha256.Sum256([]byte("consortium"))

// ledger has all the keys of a validator set, and certifies whatever a test wants.
type ledger struct {
	set       *wire.ValidatorSet
	keys      []certify.Keys
	handovers []*wire.Certificate
	// cut is the digest of the latest cut, if there has been one.
	cut []byte
}

func newLedger(seats int, epoch uint64, cut []byte) *ledger {
	l := &ledger{set: &wire.ValidatorSet{Ledger: "cash", Epoch: epoch, Scheme: wire.Scheme_SCHEME_BLS}, cut: cut}
	for seat := range seats {
		name := fmt.Sprintf("v%d-%d", epoch, seat)
		seed := sha256.Sum256([]byte(name))
		node, bls := ed25519.NewKeyFromSeed(seed[:]), blskey.New(seed)
		l.keys = append(l.keys, certify.Keys{Node: node, BLS: bls})
		l.set.Validators = append(l.set.Validators, must(bls.Validator(name, node)))
	}
	return l
}

func (l *ledger) header() *wire.Header {
	return &wire.Header{
		Version: limits.Version, Consortium: consortium[:], Ledger: l.set.Ledger, Epoch: l.set.Epoch,
		Height: 1000, TimeMs: 1 << 41, Listed: new(uint32(1)), Cuts: uint32(min(len(l.cut), 1)),
		StateDigest: slices.Concat(make([]byte, 2*sha256.Size), l.cut, []byte{limits.Format}),
	}
}

// certify has the last seats sign.
func (l *ledger) certify(header *wire.Header, signers int) *wire.Certificate {
	certificate := &wire.Certificate{Header: must(header.MarshalVT())}
	var shares [][]byte
	for seat := l.set.Seats() - signers; seat < l.set.Seats(); seat++ {
		shares = append(shares, must(l.keys[seat].Sign(wire.Scheme_SCHEME_BLS, certificate.Header)))
		certificate.Signers |= 1 << seat
	}
	certificate.Signature = certify.Join(wire.Scheme_SCHEME_BLS, shares)
	return certificate
}

// prove returns the header of a block that has a leaf among others.
func (l *ledger) prove(leaf *wire.Leaf) (*wire.Header, *wire.Proof) {
	proof := &wire.Proof{Leaf: must(leaf.MarshalVT()), Salt: []byte("salt"), Index: 5}
	leaves := make([][32]byte, 7)
	leaves[proof.Index] = merkle.LeafHash(proof.Salt, proof.Leaf)
	tree, header := merkle.New(leaves), l.header()
	root := tree.Root()
	header.LeafRoot, proof.Path = root[:], tree.Path(int(proof.Index))
	return header, proof
}

func leafOf(page port.Page) *wire.Leaf {
	return &wire.Leaf{Statement: &wire.Leaf_Answer{Answer: &wire.Answer{Orders: page.Encode()}}}
}

func (l *ledger) receipt(leaf *wire.Leaf) *wire.Receipt {
	header, proof := l.prove(leaf)
	return &wire.Receipt{Certificate: l.certify(header, l.set.Quorum()), Proof: proof, Handovers: l.handovers}
}

func (l *ledger) handover(next *wire.ValidatorSet, signers int) *wire.Certificate {
	header := l.header()
	header.Next = next
	return l.certify(header, signers)
}

// rotate returns the next epoch, whose validators are all new.
func (l *ledger) rotate(seats int) *ledger {
	next := newLedger(seats, l.set.Epoch+1, l.cut)
	next.handovers = append(next.handovers, l.handovers...)
	next.handovers = append(next.handovers, l.handover(next.set, l.set.Quorum()))
	return next
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
