package wire

import "crypto/sha256"

// Format returns the format that the ledger is in after this block, or 0 if that is 4 or earlier. It is the byte after the
// hashes of the state's digest, because programs from before format 5 refuse a header that has a field which they do not know.
func (h *Header) Format() uint32 {
	digest := h.GetStateDigest()
	if len(digest)%sha256.Size != 1 {
		return 0
	}
	return uint32(digest[len(digest)-1])
}
