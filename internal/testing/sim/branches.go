package sim

import (
	"maps"
	"strings"
)

// place is one step of one script.
type place struct {
	script *script
	index  int
}

func (p place) step() step { return p.script.steps[p.index] }

type places map[place]bool

// precedence maps each step of a tree to those that calls and awaited results put before it. It is worked out from the
// scripts alone, and shares nothing with the ledger's way of telling.
type precedence map[place]places

// walk adds a script that starts after the known steps, and returns what is known once its result has arrived.
func (order precedence) walk(s *script, known places) places {
	if !s.node.healthy() {
		return known
	}
	ends := make([]places, len(s.children))
	for i, each := range s.steps {
		order[place{s, i}], known = known, maps.Clone(known)
		known[place{s, i}] = true
		switch each.operation {
		case wait:
			maps.Copy(known, ends[each.child])
		case forward:
			merge(known, ends)
			fallthrough
		case start:
			ends[each.child] = order.walk(s.children[each.child], known)
		}
	}
	return merge(maps.Clone(known), ends)
}

func merge(into places, more []places) places {
	for _, each := range more {
		maps.Copy(into, each)
	}
	return into
}

// races reports whether two steps of a tree clash on one key, and could run in either order.
func (c *call) races(clash func(a, b step) bool) bool {
	order := precedence{}
	order.walk(c.top, places{})
	for a, beforeA := range order {
		for b, beforeB := range order {
			if a != b && a.script.node == b.script.node && !beforeA[b] && !beforeB[a] &&
				a.step().key != "" && b.step().covers(a.step().key) && clash(a.step(), b.step()) {
				return true
			}
		}
	}
	return false
}

func (s step) covers(key string) bool {
	return s.operation != peek && (s.key == key || s.operation == scan && strings.HasPrefix(key, s.key))
}

// losesUpdate is the clash that no committed tree may have.
func losesUpdate(a, _ step) bool { return a.operation == put || a.operation == remove }

// mayConflict is the clash without which no tree may be rejected for its branches.
func mayConflict(a, b step) bool {
	return losesUpdate(a, b) || a.operation == getForUpdate || a.operation == open ||
		(a.operation == add || a.operation == appendEntry) && b.operation != a.operation
}
