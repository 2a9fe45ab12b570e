package judge

import (
	"slices"
	"sort"
)

// order is a graph of what must come before what. Besides commits it has a nameless node for each moment at which one
// was saved, which keeps the real-time edges linear in number.
type order map[*commit][]*commit

func realTimeOrder(commits []*commit) order {
	o := order{}
	saved := slices.SortedFunc(slices.Values(commits), func(a, b *commit) int { return a.saved.Compare(b.saved) })
	moments := []*commit{nil}
	for i, c := range saved {
		moments = append(moments, &commit{})
		o.require(c, moments[i+1])
		o.require(moments[i], moments[i+1])
	}
	for _, c := range commits {
		o.require(moments[sort.Search(len(saved), func(i int) bool { return !saved[i].saved.Before(c.sent) })], c)
	}
	return o
}

func (o order) require(before, after *commit) {
	if before != nil && after != nil && before != after {
		o[before] = append(o[before], after)
	}
}

// cycle returns the names of the commits on some cycle, or nil.
func (o order) cycle() (names []string) {
	var path []*commit
	onPath, done := map[*commit]bool{}, map[*commit]bool{}
	var closes func(*commit) bool
	closes = func(c *commit) bool {
		if onPath[c] {
			path = path[slices.Index(path, c):]
			return true
		}
		if done[c] {
			return false
		}
		path, onPath[c], done[c] = append(path, c), true, true
		if slices.ContainsFunc(o[c], closes) {
			return true
		}
		path, onPath[c] = path[:len(path)-1], false
		return false
	}
	for c := range o {
		if closes(c) {
			break
		}
	}
	for _, c := range path {
		if c.Call != nil {
			names = append(names, c.Name())
		}
	}
	return names
}
