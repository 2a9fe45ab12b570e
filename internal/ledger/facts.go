package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// What a contract is told about its call is chosen by the caller, or by another ledger, and contracts join it into keys.
// The names of members, ledgers and contracts are checked at the door and hold no separator. An id may, so it is escaped.
//
// Format 1 had no marks in ids, format 2 showed them to contracts as they were, and format 3 escaped them for every contract.
// A contract that is told another form than before misses its own keys, and may pay an invoice twice. So a version keeps the
// form that it had when it came into format 4. The exception is one that was written for format 1 and ran in format 2: the
// raw form could name its other keys and the escaped form could miss some, so it is told neither.

// noteOldContracts runs once, as the ledger comes into format 4.
func (l *catalogue) noteOldContracts() {
	r := l.retention
	if !l.hasRunFormat2() {
		return
	}
	inFormat2 := !l.has(rule.EscapedIDs)
	for _, known := range l.charter.Known {
		old := l.oldContract(known.Name)
		if old == nil {
			old = &ledgerpb.OldContract{Name: known.Name}
			r.OldContracts = append(r.OldContracts, old)
		}
		if inFormat2 {
			activated := slices.ContainsFunc(r.Activated, func(a *ledgerpb.Activated) bool { return a.Contract == known.Name })
			old.Unescaped, old.ExpectsNoMarks = append(old.Unescaped, known.Version), r.UpgradedMs > 0 && !activated
		}
	}
}

// hasRunFormat2 is for a ledger that has yet to come into format 4.
func (l *catalogue) hasRunFormat2() bool {
	if !l.has(rule.EscapedIDs) {
		return l.retention.MovedMs > 0 // One that comes straight from format 1 has never moved its horizon.
	}
	return l.chain.PostingsFrom != 0
}

func (l *catalogue) oldContract(name string) *ledgerpb.OldContract {
	for _, old := range l.retention.OldContracts {
		if old.Name == name {
			return old
		}
	}
	return l.predecessor.oldContracts[name]
}

// idForms returns a tree's id in the form that a segment is told, and in the other.
func (l *catalogue) idForms(s *segment) (told, other string) {
	raw := s.presence.Tree.Id
	if !rule.EscapedIDs.In(s.presence.Format) || slices.Contains(l.oldContract(s.contract).GetUnescaped(), s.ContractVersion) {
		return raw, contract.KeyPart(raw)
	}
	return contract.KeyPart(raw), raw
}

func (h *host) ID() string {
	s := h.segment
	told, other := h.ledger.idForms(s)
	if told != other && told == h.RawID() && !h.BeforeFormat3() && h.ledger.oldContract(s.contract).ExpectsNoMarks {
		h.reject(contract.Invalid, reason.MarkedID, s.ContractVersion, s.contract)
	}
	return told
}

// RawID is the id as its submitter wrote it.
func (h *host) RawID() string { return h.segment.presence.Tree.Id }

// BeforeFormat3 reports whether the tree came to this ledger in an earlier format. Its contracts then see ids and records
// as they did in that format until the tree ends, so that a segment which is run again does what it did before.
func (h *host) BeforeFormat3() bool { return !rule.EscapedIDs.In(h.segment.presence.Format) }

// BeforeFormat4 is the same for the pages of a scan.
func (h *host) BeforeFormat4() bool { return !rule.ExactValues.In(h.segment.presence.Format) }

// Follows reports whether the tree came to this ledger in a format that has a rule.
func (h *host) Follows(r rule.Rule) bool { return r.In(h.segment.presence.Format) }
