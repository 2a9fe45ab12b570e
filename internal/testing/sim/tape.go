package sim

import (
	"crypto/sha256"

	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// tape is a stream that the simulator writes and signs by itself, in place of the one that a ledger has sealed.
type tape struct {
	batches [][]byte
	// After n batches the chain hash is chains[n], and the tape has taken in copied[n] of the ledger's own batches.
	chains [][]byte
	copied []uint64
}

func newTape() *tape { return &tape{chains: [][]byte{make([]byte, sha256.Size)}, copied: []uint64{0}} }

func (t *tape) add(batch []byte, copied uint64) {
	digest := sha256.Sum256(batch)
	t.chains = append(t.chains, stream.Link(t.chains[len(t.batches)], digest[:]))
	t.batches, t.copied = append(t.batches, batch), append(t.copied, copied)
}

func (t *tape) lastCopied() uint64 { return t.copied[len(t.batches)] }

// play returns a run of the link's tape, certified by the validators that the receiver trusts.
func (l *link) play(first, last uint64) *wire.Delivery {
	head := &wire.StreamHead{Destination: l.to.Name, Sequence: last, Chain: l.tape.chains[last]}
	return l.sign(l.trusted(), testbed.QuorumOf(l.trusted()), head, l.tape.batches[first-1:last])
}

// trusted is the sender's validators as the receiver knows them.
func (l *link) trusted() *wire.ValidatorSet { return l.to.View().Peers[l.from.Name].Validators }

// sign returns the batches that lead up to a head, certified by some seats of a set.
func (l *link) sign(set *wire.ValidatorSet, signers uint32, head *wire.StreamHead, batches [][]byte) *wire.Delivery {
	proof := &wire.Proof{Salt: head.Chain, Leaf: testbed.Encode(&wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: head}})}
	header, root := l.header(set), merkle.New([][32]byte{merkle.LeafHash(proof.Salt, proof.Leaf)}).Root()
	header.LeafRoot = root[:]
	return &wire.Delivery{
		Certificate: testbed.Certify(set, signers, testbed.Encode(header)),
		Head:        proof, First: head.Sequence + 1 - uint64(len(batches)), Batches: batches,
	}
}

func (l *link) header(set *wire.ValidatorSet) *wire.Header {
	return &wire.Header{
		Version: limits.Version, Consortium: testbed.Consortium, Ledger: set.Ledger, Epoch: set.Epoch,
		Height: l.from.View().Height + 1, TimeMs: l.from.clockMs(),
	}
}
