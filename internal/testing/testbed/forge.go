package testbed

import (
	"crypto/sha256"

	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/wire"
)

// Forged returns a delivery of any batches as the next of a source's stream, certified by that source's validators.
func (l *Ledger) Forged(source string, batches [][]byte) *wire.Delivery {
	peer := l.View().Peers[source]
	head := &wire.StreamHead{Destination: l.Name, Sequence: peer.Received + uint64(len(batches)), Chain: peer.Chain}
	for _, batch := range batches {
		digest := sha256.Sum256(batch)
		head.Chain = stream.Link(head.Chain, digest[:])
	}
	proof := &wire.Proof{Leaf: Encode(&wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: head}})}
	root := merkle.LeafHash(nil, proof.Leaf)
	header := &wire.Header{Version: limits.Version, Consortium: Consortium, Ledger: source, LeafRoot: root[:]}
	certificate := Certify(peer.Validators, Quorum, Encode(header))
	return &wire.Delivery{Certificate: certificate, Head: proof, First: peer.Received + 1, Batches: batches}
}
