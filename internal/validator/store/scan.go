package store

import (
	"bytes"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"
)

const indexDegree = 32

// index has, in order, the keys of one family among the first that a layer was given.
type index struct {
	keys *btree.BTreeG[string]
	seen int
}

// family returns a key up to its first slash, or nothing if it has none. That is a contract, or one kind of the ledger's
// own keys.
func family[Key string | []byte](key Key) Key {
	for i := range len(key) {
		if key[i] == '/' {
			return key[:i+1]
		}
	}
	return key[:0]
}

// seek returns the first key with a prefix that is at or after from. Most keys are never scanned, so a family is put in
// order only when it is.
func (l *layer) seek(prefix, from string) (key string, found bool) {
	l.indexing.Lock()
	defer l.indexing.Unlock()
	name := family(prefix)
	x := l.indexes[name]
	if x == nil {
		x = &index{keys: btree.NewOrderedG[string](indexDegree)}
		l.indexes[name] = x
	}
	for ; x.seen < len(l.firsts); x.seen++ {
		if fresh, _ := l.entry(l.firsts[x.seen]); len(fresh) >= len(name) && string(fresh[:len(name)]) == name {
			x.keys.ReplaceOrInsert(string(fresh))
		}
	}
	x.keys.AscendGreaterOrEqual(from, func(first string) bool {
		key, found = first, strings.HasPrefix(first, prefix)
		return false
	})
	return key, found
}

// scan merges layers, newest first, with what is on disk beneath them. It jumps over the gaps that are known, and adds those
// that it finds. It returns how many deleted keys it walked over.
func scan(
	disk pebble.Reader, layers []*layer, known *gaps, prefix, after string, yield func(string, []byte) bool,
) (skipped int, err error) {
	upper := prefixEnd(diskKey(nil, prefix))
	stored, err := disk.NewIter(&pebble.IterOptions{UpperBound: upper})
	if err != nil {
		return 0, err
	}
	if family(prefix) == "" {
		known = nil
	}
	c := cursor{stored: stored, layers: layers, known: known, prefix: prefix, from: prefix}
	if after != "" {
		c.from = max(c.from, successor(after))
	}
	for {
		from, before := c.from, c.skipped()
		key, value := c.next()
		if stored.Error() != nil {
			break
		}
		if value == nil {
			key = string(upper[1:])
		}
		if c.skipped()-before >= leastGap {
			known.add(gap{strings.Clone(from), key})
		}
		if value == nil || !yield(key, value) {
			break
		}
	}
	return c.skipped(), stored.Close()
}

// cursor is a scan's place. It never lets Pebble look past the next write in a layer or the next known gap, since what it
// walked over there would not be part of any gap that the scan finds.
type cursor struct {
	stored       *pebble.Iterator
	layers       []*layer
	known        *gaps
	prefix, from string
	// adjacent is set if the iterator is at the key just before from.
	adjacent bool
	// passed counts the deletions in layers and the gaps that it has passed, and found the keys that it has found on disk.
	passed, found int
	buffers       [2][]byte
}

func (c *cursor) skipped() int {
	if c.known == nil {
		return 0
	}
	return c.passed + max(c.stored.Stats().ForwardStepCount[pebble.InternalIterCall]-c.found, 0)
}

// next returns the first key at or after from and moves past it. The value is nil if there is none.
func (c *cursor) next() (key string, value []byte) {
	for strings.HasPrefix(c.from, c.prefix) && c.stored.Error() == nil {
		ahead, gapAhead := c.known.next(c.from)
		if gapAhead && ahead.from <= c.from {
			c.from, c.adjacent = ahead.to, false
			c.passed++
			continue
		}
		key, value, written := firstWrite(c.layers, c.from, c.prefix)
		gapAhead = gapAhead && (!written || ahead.from <= key)
		if gapAhead {
			key = ahead.from
		}
		switch {
		case c.storedBefore(key, written || gapAhead):
			key, value = string(c.stored.Key()[1:]), cloneValue(c.stored.Value())
			c.from, c.adjacent = successor(key), true
			c.found++
			return key, value
		case gapAhead:
			c.from = key
		case !written:
			return "", nil
		default:
			c.from = successor(key)
			if value != nil {
				return key, value
			}
			c.passed++
		}
	}
	return "", nil
}

// storedBefore moves to the first key on disk that is at or after from, and reports whether it comes before the limit, if
// there is one.
func (c *cursor) storedBefore(key string, limited bool) bool {
	var limit []byte
	if limited {
		if key == c.from {
			c.adjacent = false
			return false
		}
		c.buffers[0] = diskKey(c.buffers[0], key)
		limit = c.buffers[0]
	}
	var state pebble.IterValidityState
	if c.adjacent {
		state = c.stored.NextWithLimit(limit)
	} else {
		c.buffers[1] = diskKey(c.buffers[1], c.from)
		state = c.stored.SeekGEWithLimit(c.buffers[1], limit)
	}
	c.adjacent = false
	return state == pebble.IterValid && (!limited || bytes.Compare(c.stored.Key(), limit) < 0)
}

// firstWrite returns the newest write to the lowest key that has the prefix and is at or after from.
func firstWrite(layers []*layer, from, prefix string) (key string, value []byte, found bool) {
	for _, layer := range layers {
		if first, ok := layer.seek(prefix, from); ok && (!found || first < key) {
			key, found = first, true
			value, _ = layer.get(hashOf(key), key)
		}
	}
	return key, value, found
}

func successor(key string) string {
	return key + "\x00"
}

// prefixEnd turns a disk key into the first one that does not have it as a prefix.
func prefixEnd(key []byte) []byte {
	for key[len(key)-1] == 0xff {
		key = key[:len(key)-1]
	}
	key[len(key)-1]++
	return key
}
