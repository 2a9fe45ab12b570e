package wire

import (
	"crypto/sha256"
	"encoding/binary"
)

// A cut may keep one of two histories, which had parted below it. Its nonce, the second hash of its state's digest, then begins
// with eight zeros and the height at which they did. A field would be plainer, but earlier programs would refuse the header.

// NoteParting puts that height into a cut's nonce.
func NoteParting(nonce *[sha256.Size]byte, height uint64) {
	binary.BigEndian.PutUint64(nonce[:], 0)
	binary.BigEndian.PutUint64(nonce[8:], height)
}

// PartedAt returns the first height at which a history that this cut gives up may differ from the kept one.
func (h *Header) PartedAt() uint64 {
	digest := h.GetStateDigest()
	if len(digest) < 2*sha256.Size || binary.BigEndian.Uint64(digest[sha256.Size:]) != 0 {
		return h.GetHeight()
	}
	if height := binary.BigEndian.Uint64(digest[sha256.Size+8:]); height > 0 {
		return min(height, h.Height)
	}
	return h.Height
}
