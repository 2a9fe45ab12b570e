package store

import (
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

// scan merges layers, newest first, with what is on disk beneath them.
func scan(disk pebble.Reader, layers []*layer, prefix, after string, yield func(string, []byte) bool) error {
	from := prefix
	if after != "" {
		from = max(from, successor(after))
	}
	stored, err := disk.NewIter(&pebble.IterOptions{UpperBound: prefixEnd(diskKey(nil, prefix))})
	if err != nil {
		return err
	}
	stored.SeekGE(diskKey(nil, from))
	for stored.Error() == nil {
		key, value, written := firstWrite(layers, from, prefix)
		if stored.Valid() && (!written || string(stored.Key()[1:]) <= key) {
			if onDisk := string(stored.Key()[1:]); !written || onDisk < key {
				key, value = onDisk, cloneValue(stored.Value())
			}
			if stored.Error() != nil {
				break
			}
			stored.Next()
		} else if !written {
			break
		}
		if value != nil && !yield(key, value) {
			break
		}
		if len(layers) > 0 {
			from = successor(key)
		}
	}
	return stored.Close()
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
