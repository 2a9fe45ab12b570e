package ledger

import (
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Undecided trees are in memory and in every checkpoint, and a restart brings them all back. So they have one bound, however many
// roots there are, and every validator counts it alike.
//
// Each root has a share, which nobody else can use. Whatever it has beyond that comes from a pool of bytes_per_root, for as long
// as the pool lasts. A root that is faulty or cut off may keep the whole pool, and the others still have their shares. Within a
// root, the members that have little get a little more when it has run out, so that a heavy member cannot have them refused
// either.
//
// Equal parts with no pool are simpler, but would give the busiest root of a large consortium too little for an ordinary day.

func (l *state) rootsShare() int {
	return l.holds.Caps[hold.Bytes] / limits.SharesPart / (1 + len(l.peers))
}

// shareOrPoolHas reports whether any member of a root may keep so many more bytes, as far as the other roots are concerned.
func (l *state) shareOrPoolHas(f *forest, more int) bool {
	share := l.rootsShare()
	drawn := f.quota.Bytes() + more - share
	if drawn <= 0 || !l.has(rule.RoomIsShared) {
		return true
	}
	l.eachForest(func(other *forest) {
		if other != f {
			drawn += max(other.quota.Bytes()-share, 0)
		}
	})
	return drawn <= l.holds.Caps[hold.Bytes]
}

// mayKeep reports whether a tree's member may keep so many more bytes.
func (l *state) mayKeep(p *presence, more int) bool {
	if !p.account.Fits(hold.Bytes, more, l.holds.Caps) {
		return false
	}
	if l.shareOrPoolHas(p.forest, more) {
		return true
	}
	forLight := l.rootsShare() / limits.LightPart
	return p.account.StaysLight(more, forLight/limits.LightPart, forLight)
}

// KeptBytes returns what all undecided trees are charged for. They take no more of a checkpoint than about that.
func (l *Ledger) KeptBytes() (bytes int) {
	l.eachForest(func(f *forest) { bytes += f.quota.Bytes() })
	return bytes
}

// needRoom comes before an operation. One that turns out too large keeps its hold until the decision, so without this every
// segment that was already waiting could pass the bound by one record.
func (h *host) needRoom() {
	if l, p := h.ledger, h.segment.presence; l.has(rule.RoomIsShared) && !l.hasRoomToKeep(p, operationBytes) {
		h.fail(l.overloaded(reason.HoldsCapped, p.Tree.Root))
	}
}

// keyToEdit is fullKey for an exclusive lock, and charges the tree for the copy of its own earlier write that this may make.
func (h *host) keyToEdit(key string) string {
	full := h.fullKey(key)
	if copied := h.owner().BytesOfEdit(full, h.at.Step); copied > 0 && h.ledger.has(rule.RoomIsShared) {
		h.segment.presence.charge(copied)
	}
	return full
}

// mayQueue reports whether a member's request may wait for a later block. Members have shares and a pool, as roots do.
func (l *queries) mayQueue(ln *lane, r *pendingRequest) bool {
	return !l.has(rule.RoomIsShared) || l.meter.requestBytes+r.weight() <= limits.QueuedRequestBytes ||
		ln.requestBytes+r.weight() <= limits.QueuedRequestBytes/limits.SharesPart/max(len(l.members), 1)
}
