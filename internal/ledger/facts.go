package ledger

import "harbourline.example/calltree/contract"

// What a contract is told about its call is chosen by the caller, or by another ledger, and contracts join it into keys.
// The names of members, ledgers and contracts are checked at the door and hold no separator. An id may, so it is escaped.

func (h *host) ID() string {
	if h.BeforeFormat3() {
		return h.segment.presence.Tree.Id
	}
	return contract.KeyPart(h.segment.presence.Tree.Id)
}

// BeforeFormat3 reports whether the tree came to this ledger in an earlier format. Its contracts then see ids and records
// as they did in that format until the tree ends, so that a segment which is run again does what it did before.
func (h *host) BeforeFormat3() bool { return h.segment.presence.Format < 3 }
