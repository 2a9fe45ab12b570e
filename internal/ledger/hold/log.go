package hold

import (
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/numbered"
	"harbourline.example/calltree/internal/protocol/rule"
)

// An append to a numbered log is a reservation on its head. So one root's appends go together, and a reader of the head waits
// for them. Those of different roots take turns: see turn.go.

// Append reserves a place in a log.
func (t *Table) Append(owner *Owner, at tree.Position, head string) Verdict {
	e, own := t.find(owner, Target{Key: head})
	if !t.isLog(owner, e) {
		return WrongKind
	}
	_, verdict := t.acquire(owner, at, e, own, Reserved, 0)
	return verdict
}

// isLog is false if a first state, or a format that had no logs, has left something in the way of the next entries.
func (t *Table) isLog(owner *Owner, head *entry) bool {
	if head.reserved > 0 {
		return true
	}
	stored := head.committed
	if owner.Private && rule.DryLogsFresh.In(t.Format) { // A dry run keeps the head that it has read, and holds up no append.
		stored = t.store.Get(head.Key)
	}
	length, ok := numbered.Length(stored.JSON())
	ok = ok && length <= numbered.Longest
	if ok {
		t.count(scannedWork)
		t.store.Scan(head.Key+"/", numbered.Entry(head.Key, length), func(string, []byte) bool { ok = false; return false })
	}
	return ok
}

// Extend skips some numbers, commits an entry whose place was reserved, and returns its number. No waiter may have gone on since
// the release.
func (t *Table) Extend(head string, skipped int64, entry []byte) int64 {
	shorter := Value(t.store.Get(head))
	length, _ := numbered.Length(shorter.JSON())
	length += skipped
	key, value, longer := numbered.Entry(head, length+1), Record(entry), Record(numbered.HeadValue(length+1))
	if t.Wrote != nil {
		t.Wrote(key, nil, value, false)
		t.Wrote(head, shorter, longer, true)
	}
	t.store.Set(key, value)
	t.store.Set(head, longer)
	if e := t.keys.Get(head); e != nil {
		e.committed = longer
	}
	return length + 1
}
