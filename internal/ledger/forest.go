package ledger

import (
	"harbourline.example/calltree/internal/ledger/flat"
	"harbourline.example/calltree/internal/ledger/hold"
)

// forest is the undecided trees of one root that are present here.
type forest struct {
	// root is nil for the trees that are rooted here.
	root     *peer
	bySerial flat.Map[uint64, *presence]
	// The ends of a list in the order of arrival.
	first, last *presence
	quota       hold.Quota
	alarm       alarm
	// At the root, room is the bytes that the block may still commit, and postponed counts the trees that found none.
	room, postponed int
	// due counts the trees that are to run again in the next millisecond.
	due int
	// fences counts the trees that are fenced. Their root stays expelled for as long as there are any.
	fences int
	// inLine counts the commits that wait for their turns at a log. None of them can go while lineStands is set.
	inLine     int
	lineStands bool
	// sent has the commits that the block has sent, in the order of their outcomes.
	sent []sentCommit
}

func newForest(root *peer) *forest { return &forest{root: root} }

func (f *forest) add(p *presence) {
	if p.Attempt.GetPostponed() {
		f.postponed++
	}
	if p.Attempt.GetDue() {
		f.due++
	}
	if p.Fenced {
		f.fences++
	}
	if p.InLine {
		f.inLine++
	}
	f.bySerial.Set(p.Tree.Serial, p)
	p.previous = f.last
	if f.last == nil {
		f.first = p
	} else {
		f.last.next = p
	}
	f.last = p
}

func (f *forest) remove(p *presence) {
	if p.Attempt.GetPostponed() {
		f.postponed--
	}
	if p.Attempt.GetDue() {
		f.due--
	}
	if p.Fenced {
		f.fences--
	}
	if p.InLine {
		f.inLine--
	}
	f.lineStands = false
	f.bySerial.Delete(p.Tree.Serial)
	before, after := &f.first, &f.last
	if p.previous != nil {
		before = &p.previous.next
	}
	if p.next != nil {
		after = &p.next.previous
	}
	*before, *after, p.left = p.next, p.previous, true
}

// each visits the presences in the order in which they began. A visit may end any of them, and one that has ended still
// leads on to the rest.
func (f *forest) each(visit func(*presence)) {
	for p := f.first; p != nil; p = p.next {
		if !p.left {
			visit(p)
		}
	}
}

// forestOf returns nil if the root is not registered.
func (l *shared) forestOf(root string) *forest {
	if root == l.name {
		return l.rooted
	}
	if other := l.streams[root]; other != nil {
		return other.trees
	}
	return nil
}

// presenceOf returns nil if the tree is not present.
func (l *state) presenceOf(root string, serial uint64) *presence {
	if f := l.forestOf(root); f != nil {
		return l.treeIn(f, serial)
	}
	return nil
}

// eachForest begins with the trees that are rooted here, and goes on by the names of the roots.
func (l *shared) eachForest(visit func(*forest)) {
	visit(l.rooted)
	for _, root := range l.peers {
		visit(root.trees)
	}
}

func (l *shared) eachPresence(visit func(*presence)) {
	l.eachForest(func(f *forest) { f.each(visit) })
}
