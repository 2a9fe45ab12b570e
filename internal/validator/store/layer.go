package store

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"
)

const indexDegree = 32

// layer is a set of writes. A nil value is a deletion.
type layer struct {
	values map[string][]byte
	// keys lists the keys of values in the order of their first write.
	keys  []string
	bytes int

	// Most layers are never scanned, so index catches up with keys only when one is.
	indexing sync.Mutex
	index    *btree.BTreeG[string]
}

func newLayer() *layer {
	return &layer{values: map[string][]byte{}, index: btree.NewOrderedG[string](indexDegree)}
}

func (l *layer) set(key string, value []byte) {
	before := len(l.values)
	l.values[key] = value
	if len(l.values) > before {
		l.keys = append(l.keys, key)
		l.bytes += len(key) + len(value) + entryOverhead
	}
}

func (l *layer) clone() *layer {
	clone := newLayer()
	clone.values, clone.keys = maps.Clone(l.values), slices.Clone(l.keys)
	return clone
}

func (l *layer) sortedKeys() []string {
	keys := slices.Clone(l.keys)
	slices.Sort(keys)
	return keys
}

// seek returns the first key at or after from.
func (l *layer) seek(from string) (key string, found bool) {
	l.indexing.Lock()
	defer l.indexing.Unlock()
	for _, fresh := range l.keys[l.index.Len():] {
		l.index.ReplaceOrInsert(fresh)
	}
	l.index.AscendGreaterOrEqual(from, func(first string) bool {
		key, found = first, true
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
		if first, ok := layer.seek(from); ok && strings.HasPrefix(first, prefix) && (!found || first < key) {
			key, value, found = first, layer.values[first], true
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
