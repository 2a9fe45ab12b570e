package ledger

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/numbered"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// An entry of a numbered log waits among its tree's events, and is given the next number when the tree is applied. So an abort
// leaves no gap, and whatever saves, settles or rolls back events does the same for entries. Nothing can fail by then, since only
// the ledger writes a log's keys.
//
// An entry never changes, so reading one needs no lock. Anything else about a log, such as its length or that an entry is
// missing, is read under a shared lock on its head, which waits for every pending append.

// Append implements contract.Appender.
func (h *host) Append(name string, entry []byte) {
	if _, replayed := h.begin('l', name); replayed {
		return
	}
	if !h.Follows(rule.NumberedLogs) {
		h.reject(contract.Failed, reason.NoLogs)
	}
	h.refuseKeyOfLog(name)
	h.checkValue(entry)
	p, head := h.segment.presence, numbered.Head(h.fullKey(name))
	if len(head)+numbered.EntryBytes > limits.KeyBytes {
		h.reject(contract.Invalid, reason.BadKey, limits.KeyBytes)
	}
	verdict := h.table().Append(h.owner(), h.at, head)
	if verdict == hold.WrongKind {
		h.reject(contract.Failed, reason.NotALog, name)
	}
	h.obey(verdict, name)
	p.events = append(p.events, &ledgerpb.Emitted{Log: head, Data: slices.Clone(entry), Votes: p.Votes})
	h.ledger.meter.spent += operationSteps // It is both a write and an event.
	h.end('l', name, nil, len(entry)+2*len(head))
}

// refuseKeyOfLog returns only if a contract may change a key.
func (h *host) refuseKeyOfLog(key string) {
	if _, found := numbered.HeadOf(key); found && h.Follows(rule.NumberedLogs) {
		h.reject(contract.Invalid, reason.KeyOfLog, key)
	}
}

// lockLog reports whether a key or a prefix is in a log. If so, it returns only once nothing there can change.
func (h *host) lockLog(key string, isPrefix bool) bool {
	head, found := numbered.HeadOf(key)
	if !found || !h.Follows(rule.NumberedLogs) {
		return false
	}
	if isPrefix || key == head || h.ledger.store.Get(h.fullKey(key)) == nil {
		_, verdict := h.table().Read(h.owner(), h.at, h.fullKey(head), hold.Shared)
		h.obey(verdict, key)
	}
	return true
}

// number commits an entry, and returns the event that says so.
func number(l *state, entry *ledgerpb.Emitted) *ledgerpb.Emitted {
	skipped := skipForCuts(l, entry.Log)
	told := struct {
		Log    string `json:"log"`
		Number int64  `json:"number"`
		After  *int64 `json:"after,omitempty"`
	}{Log: strings.TrimSuffix(entry.Log, numbered.Head("")), Number: l.holds.Extend(entry.Log, skipped, entry.Data)}
	if skipped > 0 {
		told.After = new(told.Number - skipped - 1)
	}
	data, _ := json.Marshal(told) // Strings and integers cannot fail.
	return &ledgerpb.Emitted{Name: numbered.Event, Data: data}
}

// logCutsPrefix is followed by a log's head. The value is what cutsEver was at its last entry.
const logCutsPrefix = "#logcuts/"

// skipForCuts returns how many numbers a log must skip before its next entry, since lost blocks may have given them. The count of
// cuts chooses a range. The latest one's digest chooses a place in its first half, since rival cuts have the same count.
func skipForCuts(l *state, head string) int64 {
	cuts := uint64(l.cutsEver())
	if cuts == 0 {
		return 0
	}
	before, _ := binary.Uvarint(l.store.Get(logCutsPrefix + head))
	if before == cuts {
		return 0
	}
	l.store.Set(logCutsPrefix+head, binary.AppendUvarint(nil, cuts))
	length, _ := numbered.Length(hold.Value(l.store.Get(head)).JSON())
	place := int64(wire.BranchOf(l.cutDigest) % (numbered.CutStep / 2))
	return int64(min(cuts-before, limits.Cuts))*numbered.CutStep - length%numbered.CutStep + place
}
