package ledger

import (
	"cmp"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A log's entries are numbered in the order of their root's decisions, however each decision arrives.
//
// The root's stream has them in that order. But a commit that the root has lost, or that operators settle, comes by itself. So
// its proof has its place among the root's commits, and it stands in line until no tree that shares a log with it can have an
// earlier one: each of those has ended, or is in line behind it. Meanwhile it keeps its holds, and nothing can abort it.
//
// Applying it at once and numbering only its entries later would free its locks sooner. But readers would see half of a deal.

func isEntry(e *ledgerpb.Emitted) bool { return e.Log != "" }

// votedLogs returns the heads of the logs to which a commit of the tree can append.
func (p *presence) votedLogs() (heads []string) {
	for _, e := range p.events {
		if isEntry(e) && e.Votes < p.Votes && p.mayHaveCommitted() {
			heads = append(heads, e.Log)
		}
	}
	return heads
}

// putInLine takes a commit that has not come by its root's stream. It returns false if that has no turn to wait for.
func (l *trees) putInLine(p *presence, proof []byte) bool {
	if _, placed := request.PlaceOfProof(proof); !placed || !l.has(rule.CommitsHavePlaces) || len(p.votedLogs()) == 0 {
		return false
	}
	f := p.forest
	if !p.InLine {
		p.holdCommit(proof)
		p.InLine, f.inLine, f.lineStands = true, f.inLine+1, false
	}
	if p.Fenced { // Its fate is known, so it need not hold up the root's stream, which may bring the others.
		p.Fenced, f.fences = false, f.fences-1
	}
	return true
}

// advanceLine applies the commits of a root whose turns have come.
func (l *settlements) advanceLine(root *peer) {
	f := root.trees
	if f.inLine == 0 || f.lineStands {
		return
	}
	var line []*presence
	waiting := map[string]bool{}
	holdUp := func(p *presence) {
		for _, head := range p.votedLogs() {
			waiting[head] = true
		}
	}
	f.each(func(p *presence) {
		if p.InLine {
			line = append(line, p)
		} else {
			holdUp(p)
		}
	})
	slices.SortStableFunc(line, func(a, b *presence) int { return cmp.Compare(a.place(), b.place()) })
	for _, p := range line {
		if slices.ContainsFunc(p.votedLogs(), func(head string) bool { return waiting[head] }) {
			holdUp(p)
			continue
		}
		counted := cmp.Or(l.provedVotes(p, p.HeldProof), p.Votes)
		if _, settled := root.fates.findSettled(p.Tree.Serial); !settled {
			l.recordCommit(root, p.Tree, counted, p.HeldProof)
		}
		l.leave(p, counted)
	}
	f.lineStands = true
}

func (p *presence) place() uint64 {
	place, _ := request.PlaceOfProof(p.HeldProof)
	return place
}

// decideInLine takes the root's own decision of such a tree. A commit comes after all that were decided before it.
func (l *trees) decideInLine(p *presence, counted uint32, proof []byte) {
	l.inTurn()
	root := p.forest.root
	if _, settled := root.fates.findSettled(p.Tree.Serial); settled {
		l.compareWithSettlement(root, p.Tree.Serial, counted > 0, proof)
	} else if counted > 0 {
		l.recordCommit(root, p.Tree, counted, proof)
	}
	if counted > 0 {
		l.leave(p, counted)
	}
}
