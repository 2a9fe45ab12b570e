package hold

import (
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/tree"
)

// Read returns a record as the tree sees it, under a shared or exclusive lock.
func (t *Table) Read(owner *Owner, at tree.Position, key string, mode Mode) (Value, Verdict) {
	e, own := t.findWhole(owner, Target{Key: key})
	if owner.Private && own != nil && own.modes == Reserved && !e.committed.IsBalance() {
		e.committed = t.store.Get(key) // A dry run's append waited for nobody, so the log may have grown since.
	}
	h, verdict := t.lockRecord(use{mode: Shared}, owner, at, e, own, mode)
	if verdict != Granted {
		t.shed(owner, e)
		return nil, verdict
	}
	value := h.value()
	if value.IsShed() {
		value = t.store.Get(key)
	}
	if !owner.Private { // A dry run has no lock, so it keeps what it has read. It pays for that as for any answer.
		t.shed(owner, e)
	}
	return value, Granted
}

// A tree pays for the records that it reads and writes, and not for those that it replaces, deletes or only waits for. So
// an entry keeps a record only if it is as small as what any operation pays for. Loading a larger one counts as work.
const (
	keptBytes   = 256
	loadedBytes = 32
)

// largeRecord stands for a record that an entry has not kept. No real one is empty.
var largeRecord = Record(nil)

// IsShed reports whether the value only stands for a large record, which is in the store.
func (v Value) IsShed() bool { return len(v) == len(largeRecord) }

// shed lets go of an entry's record if it is large. Format 2 stored a dry run's records when it parked its holds.
func (t *Table) shed(owner *Owner, e *entry) {
	if len(e.committed) > keptBytes && (!owner.Private || t.paying()) {
		e.committed = largeRecord
	}
}

// Write changes a record provisionally. A nil value deletes it.
func (t *Table) Write(owner *Owner, at tree.Position, key string, value Value) Verdict {
	e, own := t.find(owner, Target{Key: key})
	h, verdict := t.lockRecord(use{mode: Exclusive}, owner, at, e, own, Exclusive)
	if verdict == Granted {
		h.write(value)
	} else {
		t.count(len(value) / scannedBytes) // It has been made, and will be made again.
	}
	return verdict
}

func (t *Table) lockRecord(u use, owner *Owner, at tree.Position, e *entry, own *Hold, mode Mode) (*Hold, Verdict) {
	if e.base(own).IsBalance() {
		return nil, WrongKind
	}
	return t.acquireFor(u, owner, at, e, own, mode, 0)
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
	if own.resumes(at, after) {
		t.count(len(owner.holds))
	} else if _, verdict := t.acquireFor(use{Shared, after}, owner, at, e, own, Shared, 0); verdict != Granted {
		return nil, verdict
	}
	seen := map[string]Value{}
	for _, h := range owner.holds {
		if h.Key() <= after || !strings.HasPrefix(h.Key(), prefix) {
			continue
		}
		t.count(len(h.edits) / touchesPerWork)
		changed, fits := h.changeAt(at)
		if !fits {
			return nil, Unordered
		}
		if !changed.written && changed.net == 0 {
			continue
		}
		if h.modes == Reserved {
			if verdict := (dryRuns{t}).refresh(h); verdict != Granted {
				return nil, verdict
			}
		}
		seen[h.Key()] = changed.appliedTo(h.entry.committed)
	}
	t.count(scannedWork / 4 * len(seen))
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
