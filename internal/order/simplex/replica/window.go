package replica

import (
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/rule"
)

// These limits say how far each step of a block may run ahead of the next.
const (
	// leadWindow is how far a leader proposes past the last block that it has executed.
	leadWindow = 4
	// voteWindow is how far a validator votes past the last block that it has executed, so that ordering cannot outrun
	// execution. An empty block after a skip is exempt: it is how a full window of notarized blocks becomes final.
	voteWindow = 12
	// mostAhead is how many slots past its own a validator votes in (early.go).
	mostAhead = order.BlocksPerTrip
	// openBlocks widens both windows between distant validators. A block is final within two round trips.
	openBlocks = 2 * mostAhead
	// Anticipations is how many blocks past the last final one the host may be shown.
	Anticipations = 8
)

// noteFormat opens slots a whole voteWindow after the format allows it. Stricter rules for abstaining and anticipating go with
// open slots, and bind at once. Any quorum has executed the switch by then, so nobody is left who relies on the old ones.
func (r *Replica) noteFormat() {
	if r.opensAt == 0 && r.config.Format != nil && rule.OpenSlots.In(r.config.Format()) {
		r.opensAt = r.handed + voteWindow
	}
}

// othersMayBeAhead reports whether any validator of the ledger may be using open slots.
func (r *Replica) othersMayBeAhead() bool { return r.opensAt != 0 }

// slotsAhead returns how many slots past its own this replica votes in.
func (r *Replica) slotsAhead() uint64 {
	if r.othersMayBeAhead() && r.delivered >= r.opensAt && r.far() {
		return mostAhead
	}
	return 0
}

// within reports whether a height is in the leadWindow or the voteWindow.
func (r *Replica) within(window, height uint64) bool {
	return height <= r.delivered+window || height <= r.delivered+window+openBlocks && r.slotsAhead() > 0
}

// unseenSlots returns how much longer a starter abstains because of open slots. It may have voted ahead of a certificate whose
// own signers had voted ahead.
func (r *Replica) unseenSlots() uint64 {
	if r.othersMayBeAhead() {
		return 2 * mostAhead
	}
	return 0
}
