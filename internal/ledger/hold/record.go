package hold

import (
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/tree"
)

// Read returns a record as the tree sees it, under a shared or exclusive lock.
func (t *Table) Read(owner *Owner, at tree.Position, key string, mode Mode) (Value, Verdict) {
	h, verdict := t.lockRecord(owner, at, key, mode)
	if verdict != Granted {
		return nil, verdict
	}
	return h.value(), Granted
}

// Write changes a record provisionally. A nil value deletes it.
func (t *Table) Write(owner *Owner, at tree.Position, key string, value Value) Verdict {
	h, verdict := t.lockRecord(owner, at, key, Exclusive)
	if verdict == Granted {
		h.write(value)
	}
	return verdict
}

func (t *Table) lockRecord(owner *Owner, at tree.Position, key string, mode Mode) (*Hold, Verdict) {
	e, own := t.find(owner, Target{Key: key})
	if e.base(own).IsBalance() {
		return nil, WrongKind
	}
	return t.acquire(owner, at, e, own, mode, 0)
}

// Reading an entry of the store counts as this many holds walked over, and as one more for each so many bytes.
const (
	scannedWork  = 32
	scannedBytes = 8
)

// Found is one key of a scan.
type Found struct {
	Key   string
	Value Value
}

// Scan locks a prefix, and returns up to limit of its keys after the key after, as the tree sees them. It gives up
// once it has read more than room bytes.
func (t *Table) Scan(owner *Owner, at tree.Position, prefix, after string, limit, room int) ([]Found, Verdict) {
	e, own := t.find(owner, Target{Key: prefix, Prefix: true})
	if _, verdict := t.acquire(owner, at, e, own, Shared, 0); verdict != Granted {
		return nil, verdict
	}
	seen := map[string]Value{}
	for _, h := range owner.holds {
		if (h.written || h.net != 0) && h.Key() > after && strings.HasPrefix(h.Key(), prefix) {
			seen[h.Key()] = h.value()
		}
	}
	wanted := limit
	t.store.Scan(prefix, after, func(key string, value []byte) bool {
		if _, changed := seen[key]; !changed {
			seen[key] = slices.Clone(value)
			wanted--
			room -= len(value) - 1
		}
		t.Work += scannedWork + len(value)/scannedBytes
		return wanted > 0 && room >= 0
	})
	if room < 0 {
		return nil, TooLarge
	}
	var found []Found
	for _, key := range slices.Sorted(maps.Keys(seen)) {
		if seen[key] != nil && len(found) < limit {
			found = append(found, Found{key, seen[key]})
		}
	}
	return found, Granted
}
