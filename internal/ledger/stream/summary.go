package stream

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// A participant must be able to show another that their root has certified a commit. It cannot show the batch, which has other
// members' deals. So the block's batches end with a summary of each that has such a commit: a small batch with only the Merkle
// root of its commits. A voucher leads from one commit to the summary, and along the stream's chain to a certified head.
//
// Hashing each batch in two parts would save the summaries. But every carrier and every ledger would then have to agree on which
// hash a batch has, while they switch formats at different moments.

const serialBytes = 8

// summarize adds the summaries of the open batches.
func (s *Stream) summarize() {
	for _, batch := range s.open {
		if slices.ContainsFunc(batch.Proofs, request.IsShared) {
			root := commitTree(batch.Commits, batch.Proofs).Root()
			s.open = append(s.open, &draft{Batch: ledgerpb.Batch{Summary: root[:]}})
		}
	}
}

func summaryDigest(root [sha256.Size]byte) []byte {
	encoded, err := (&ledgerpb.Batch{Version: limits.Version, Patient: true, Summary: root[:]}).MarshalVT()
	if err != nil {
		panic(err)
	}
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// appendCommit makes a leaf. That needs no salt, since the tags in a proof cannot be guessed.
func appendCommit(to []byte, serial uint64, proof []byte) []byte {
	return append(binary.BigEndian.AppendUint64(to, serial), proof...)
}

func commitTree(serials []uint64, proofs [][]byte) *merkle.Tree {
	var leaf []byte
	hashes := make([][sha256.Size]byte, len(serials))
	for i, serial := range serials {
		leaf = appendCommit(leaf[:0], serial, proofs[i])
		hashes[i] = merkle.LeafHash(nil, leaf)
	}
	return merkle.New(hashes)
}

// Extract returns what it takes to make vouchers for some batches of the parcel, which follow a point in the stream. Each has a
// proof for every commit. The result points into the parcel.
func (c Certified) Extract(received uint64, chain []byte, batches []*ledgerpb.BatchCommits) *ledgerpb.CertifiedCommits {
	p := c.parcel
	extract := &ledgerpb.CertifiedCommits{Certificate: p.Certificate, Head: p.Delivery.Head, Chain: chain, Batches: batches}
	for _, digest := range p.digests[received+1-p.First:] {
		extract.Digests = append(extract.Digests, digest[:]...)
	}
	return extract
}

// Vouch returns the voucher of a commit in an extract, without handovers. It is nil if the root has sent no summary.
func Vouch(extract *ledgerpb.CertifiedCommits, serial uint64) *wire.Voucher {
	for _, batch := range extract.Batches {
		i := slices.Index(batch.Commits, serial)
		if i < 0 {
			continue
		}
		tree := commitTree(batch.Commits, batch.Proofs)
		summary, chain, digests := summaryDigest(tree.Root()), extract.Chain, slices.Collect(slices.Chunk(extract.Digests, sha256.Size))
		for n, digest := range digests {
			if bytes.Equal(digest, summary) {
				return &wire.Voucher{
					Head: &wire.Receipt{Certificate: extract.Certificate, Proof: extract.Head}, Chain: chain, Later: digests[n+1:],
					Commit: &wire.Proof{Leaf: appendCommit(nil, serial, batch.Proofs[i]), Index: uint32(i), Path: tree.Path(i)},
				}
			}
			chain = Link(chain, digest)
		}
	}
	return nil
}

// VouchedProof returns the proof of a tree's commit if a voucher leads from that to its head, or nil. The caller must check that
// the root has certified the head.
func VouchedProof(voucher *wire.Voucher, serial uint64) []byte {
	commit, leaf := voucher.Commit, new(wire.Leaf)
	if !bytes.HasPrefix(commit.GetLeaf(), appendCommit(nil, serial, nil)) || len(commit.Path)%sha256.Size != 0 ||
		untrusted.Unmarshal(voucher.Head.GetProof().GetLeaf(), leaf) != nil {
		return nil
	}
	chain := Link(voucher.Chain, summaryDigest(merkle.Climb(merkle.LeafHash(nil, commit.Leaf), uint64(commit.Index), commit.Path)))
	for _, digest := range voucher.Later {
		chain = Link(chain, digest)
	}
	if !bytes.Equal(chain, leaf.GetStreamHead().GetChain()) {
		return nil
	}
	return commit.Leaf[serialBytes:]
}
