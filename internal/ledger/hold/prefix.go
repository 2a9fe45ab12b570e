package hold

import (
	"iter"
	"strings"

	"github.com/google/btree"
)

// A scan is concerned only with the keys beneath its prefix that some tree may change, or is waiting for. Those are the
// obstacles. They are kept in order, so that a scan's cost does not depend on what is held elsewhere. A ledger whose
// contracts never scan does not pay for that.

func (e *entry) obstacle() bool {
	return !e.Prefix && (e.exclusive+e.reserved > 0 || e.lines != nil)
}

// index must follow every change to an entry's modes or waiters.
func (t *Table) index(e *entry) {
	if t.obstacles == nil || e.indexed == e.obstacle() {
		return
	}
	e.indexed = !e.indexed
	if e.indexed {
		t.obstacles.ReplaceOrInsert(e)
	} else {
		t.obstacles.Delete(e)
	}
}

// neighbours yields the prefixes above a key, or the obstacles beneath a prefix, in order. Prefixes are only ever shared,
// so they do not concern each other.
func (t *Table) neighbours(e *entry) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		switch {
		case e.Prefix:
			t.beneath(e, yield)
		case t.prefixes.Len() > 0:
			for end := range len(e.Key) {
				if t.prefixLengths[end+1] == 0 {
					continue
				}
				t.count(1 + end/hashedBytes)
				if other := t.prefixes.Get(e.Key[:end+1]); other != nil && !yield(other) {
					return
				}
			}
		}
	}
}

// hashedBytes is how much of a key can be hashed for one step.
const hashedBytes = 256

func (t *Table) underPrefix(e *entry) bool {
	for range t.neighbours(e) {
		return true
	}
	return false
}

func (t *Table) beneath(prefix *entry, yield func(*entry) bool) {
	if t.obstacles == nil {
		t.obstacles = btree.NewG(degree, func(a, b *entry) bool { return a.Key < b.Key })
		for key := range t.keys.Keys() {
			t.index(t.keys.Get(key))
		}
	}
	t.obstacles.AscendGreaterOrEqual(prefix, func(e *entry) bool {
		if !strings.HasPrefix(e.Key, prefix.Key) {
			return false
		}
		t.Work++
		return yield(e)
	})
}
