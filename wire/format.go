package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"harbourline.example/calltree/internal/protocol/rule"
)

// Format returns the format that the ledger is in after this block, or 0 if that is 4 or earlier. It is the byte after the
// hashes of the state's digest, because programs from before format 5 refuse a header that has a field which they do not know.
func (h *Header) Format() uint32 {
	digest := h.GetStateDigest()
	if len(digest)%sha256.Size != 1 {
		return 0
	}
	return uint32(digest[len(digest)-1])
}

// AfterCut returns the digest of the ledger's latest cut before this block, which is the last hash of the state's digest. Rival
// cuts share their number, epoch and validators, so only this tells their blocks apart. It is nil before format 6, and before any
// cut.
func (h *Header) AfterCut() []byte {
	digest := h.GetStateDigest()
	if h.GetCuts() == 0 || !rule.CutsNamed.In(h.Format()) || len(digest) < 2*sha256.Size {
		return nil
	}
	return digest[len(digest)-1-sha256.Size : len(digest)-1]
}

// BranchOf returns the Branch of a Delegate that is added while the cut with a digest is its ledger's latest. It is 0 before any.
func BranchOf(cutDigest []byte) uint64 {
	if len(cutDigest) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(cutDigest)
}
