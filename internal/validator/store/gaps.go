package store

import (
	"strings"

	"github.com/google/btree"
)

// A deleted key stays in a layer, and then in Pebble's tables, until some compaction drops it. A scan has to walk over it.
// The ledger cannot charge for that, because validators compact at different times and would disagree. So the store
// remembers where a scan has walked over many deleted keys, and later scans jump over those gaps. Each deleted key is then
// walked over about once, which its deletion has paid for.

const (
	// leastGap is how many deleted keys make a gap worth remembering.
	leastGap = 8
	// gapsBytes is the memory at which all gaps are forgotten, and gapBytes is what one takes besides its keys.
	gapsBytes = 16 << 20
	gapBytes  = 64
)

// gap says that there is no key from one key up to, but not including, another.
type gap struct{ from, to string }

// gaps never overlap. A nil one remembers nothing.
type gaps struct {
	// byFamily has the gaps of each family that has any, by their ends. A write to any other family costs next to nothing.
	byFamily map[string]*btree.BTreeG[gap]
	bytes    int
}

// next returns the first gap of a key's family that ends after it.
func (g *gaps) next(key string) (next gap, found bool) {
	if g == nil || len(g.byFamily) == 0 {
		return next, false
	}
	if known := g.byFamily[family(key)]; known != nil {
		known.AscendGreaterOrEqual(gap{to: key}, func(each gap) bool {
			next, found = each, each.to > key
			return !found
		})
	}
	return next, found
}

// add takes a gap that begins in a family and has none of the next family in it. It swallows those that it overlaps.
func (g *gaps) add(added gap) {
	name := family(added.from)
	if g == nil || name == "" || added.from >= added.to {
		return
	}
	for old, found := g.next(added.from); found && old.from < added.to; old, found = g.next(added.from) {
		g.remove(old)
		added = gap{min(added.from, old.from), max(added.to, old.to)}
	}
	if g.byFamily == nil || g.bytes > gapsBytes {
		*g = gaps{byFamily: map[string]*btree.BTreeG[gap]{}}
	}
	if g.byFamily[name] == nil {
		g.byFamily[name] = btree.NewG(indexDegree, func(a, b gap) bool { return a.to < b.to })
	}
	g.byFamily[name].ReplaceOrInsert(added)
	g.bytes += gapBytes + len(added.from) + len(added.to)
}

func (g *gaps) remove(old gap) {
	g.byFamily[family(old.from)].Delete(old)
	g.bytes -= gapBytes + len(old.from) + len(old.to)
}

// fill splits the gap in which a key has been written, if there is one.
func (g *gaps) fill(key string) {
	if old, found := g.next(key); found && old.from <= key {
		g.remove(old)
		g.add(gap{old.from, strings.Clone(key)})
		g.add(gap{successor(key), old.to})
	}
}
