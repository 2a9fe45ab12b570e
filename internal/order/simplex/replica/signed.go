package replica

import (
	"bytes"

	"harbourline.example/calltree/internal/order/simplex/blocklog"
)

// signedBefore returns the digest of the header that the application signed for a block before the log was opened, or nil.
//
// A header does not name its slot. So if the payloads of abandoned blocks are ordered again, the shares that were made for them
// count towards the certificates of the final ones, and must be remembered like any others.
func (r *Replica) signedBefore(height uint64, block blocklog.Hash) []byte {
	anticipated, digest := r.log.Anticipated(height)
	if r.log.Has(anticipated) && r.samePayloads(anticipated, block) {
		return digest
	}
	return r.log.Signed(height, block)
}

// samePayloads reports whether two blocks of one height, and their ancestors, differ only in their slots.
func (r *Replica) samePayloads(a, b blocklog.Hash) bool {
	for a != b {
		first, second := r.log.Block(a), r.log.Block(b)
		if first == nil || second == nil || !bytes.Equal(r.payloadOf(a, first), r.payloadOf(b, second)) {
			return false
		}
		a, _ = r.log.Parent(a)
		b, _ = r.log.Parent(b)
	}
	return true
}
