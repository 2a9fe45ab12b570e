package connector_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/blskey"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var consortium = make([]byte, sha256.Size)

// seats are the keys of the model's ledger, and a trust in them.
var seats = sync.OnceValues(func() (keys []certify.Keys, _ *receipt.Trust) {
	set := &wire.ValidatorSet{Ledger: "cash", Scheme: wire.Scheme_SCHEME_ED25519}
	for seat := range limits.FewestSeats {
		seed := sha256.Sum256([]byte{byte(seat)})
		node, bls := ed25519.NewKeyFromSeed(seed[:]), blskey.New(seed)
		keys = append(keys, certify.Keys{Node: node, BLS: bls})
		set.Validators = append(set.Validators, must(bls.Validator(fmt.Sprint("v", seat), node)))
	}
	checkpoint := &wire.Checkpoint{Version: limits.Version, Consortium: consortium, Ledgers: []*wire.Lineage{{First: set}}}
	return keys, must(receipt.FromCheckpoint(must(protojson.Marshal(checkpoint))))
})

// certified returns a leaf as the only statement of a block.
func certified(height uint64, leaf *wire.Leaf) receipt.Statement {
	keys, trust := seats()
	proof := &wire.Proof{Leaf: must(leaf.MarshalVT())}
	root := merkle.LeafHash(proof.Salt, proof.Leaf)
	header := &wire.Header{Version: limits.Version, Consortium: consortium, Ledger: "cash", Height: height, LeafRoot: root[:]}
	certificate := &wire.Certificate{Header: must(header.MarshalVT()), Signers: 1<<len(keys) - 1}
	var shares [][]byte
	for _, key := range keys {
		shares = append(shares, must(key.Sign(wire.Scheme_SCHEME_ED25519, certificate.Header)))
	}
	certificate.Signature = certify.Join(wire.Scheme_SCHEME_ED25519, shares)
	return must(trust.Open("cash", &wire.Excerpt{Certificate: certificate, Proofs: []*wire.Proof{proof}}))[0]
}
