package replica

import (
	"cmp"
	"slices"

	"harbourline.example/calltree/internal/order/simplex/blocklog"
)

// A vote for a block is sent before the block is synced. So a power cut can leave a notarization whose block nobody has,
// and a ledger that built on that block could never execute it. A replica therefore adopts a notarization only when it
// holds the block, and each of its ancestors that is not yet final. Until then the notarization is pending: the replica
// asks for the blocks, and is still free to skip the slot. A skip that starts from a pending notarization waits with it.
//
// A finalization is adopted at once, and its blocks are fetched afterwards, so for a moment the log has a gap. A leaver may
// stop for good in that moment, and no backup of its data could then be restored. So its finalizations are pending too.

// admit takes a certificate that has been checked, and is news.
func (r *Replica) admit(c certificate) {
	if c.kind == finalize && !r.hasLeft() {
		r.adopt(c)
	} else {
		r.expect(c.slot)
		r.pending = append(r.pending, c)
		slices.SortStableFunc(r.pending, func(a, b certificate) int { return cmp.Compare(a.slot, b.slot) })
		r.storeCertifiedOffers()
	}
	r.adoptPending()
}

// adoptPending adopts the certificates that no longer have to wait, and drops those that have been overtaken.
func (r *Replica) adoptPending() {
	for i := 0; i < len(r.pending); {
		c := r.pending[i]
		overtaken := c.kind != finalize && c.slot <= r.notarized.slot || c.kind == skip && c.slot < r.slot()
		if !overtaken && (c.kind == skip && c.since > r.notarized.slot || c.kind != skip && !r.holds(c)) {
			i++
			continue
		}
		r.pending = slices.Delete(r.pending, i, i+1)
		if !overtaken {
			r.adopt(c)
			i = 0
		}
	}
}

func (r *Replica) hasLeft() bool { return r.hadSeat && r.seat == guest }

func (r *Replica) isPending(s statement) bool {
	return slices.ContainsFunc(r.pending, func(c certificate) bool { return c.statement == s })
}

// provedSlot is the slot that the replica would be in if it held every block.
func (r *Replica) provedSlot() uint64 {
	if len(r.pending) == 0 {
		return r.slot()
	}
	return max(r.slot(), r.pending[len(r.pending)-1].slot+1)
}

// provedNotarized is the latest slot that the replica knows to be notarized, whether or not it holds the block.
func (r *Replica) provedNotarized() uint64 {
	slot := r.notarized.slot
	for _, c := range r.pending {
		if c.kind == notarize {
			slot = max(slot, c.slot)
		}
	}
	return slot
}

func (r *Replica) holds(notarized certificate) bool {
	_, lacks := r.missing(notarized)
	return !lacks
}

// missing returns the highest block, from a notarized one downwards, that is neither held nor final.
func (r *Replica) missing(notarized certificate) (_ blocklog.Hash, lacks bool) {
	hash := notarized.hash
	for height := notarized.height; height > max(r.tip, r.finalized.height); height-- {
		parent, held := r.log.Parent(hash)
		if !held {
			return hash, true
		}
		hash = parent
	}
	return blocklog.Hash{}, false
}

// wantedBlocks returns the next block that each pending notarization needs, the latest first.
func (r *Replica) wantedBlocks() (hashes []blocklog.Hash) {
	for _, c := range slices.Backward(r.pending) {
		if hash, lacks := r.missing(c); lacks {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}
