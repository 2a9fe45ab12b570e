package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A settlement ends one tree on this ledger, if its root has been expelled or has had a cut since it voted. A commit needs
// evidence that the root committed, and its proof, which says how many votes were counted. An abort of a tree that has voted is
// a guess, since the root may have committed and told nobody.
//
// While one ledger guesses, the root's commit could reach another. So the ledgers that hold for a tree guess one at a time, in
// the order of their names, and all but the first are fenced beforehand: they leave the root's commit unconsumed, and end the
// tree as the ledgers before them did. Package fate has that order, and evidence.go checks the other ledgers' statements.
//
// Having a fenced ledger consume the commit and put it aside would be simpler, and would free the batches behind it. But the
// root would take that acknowledgement for the end of the tree, and have the first ledger forget that it had committed.

// fenceRetryMs is how often a batch that a fence holds up is delivered again.
const fenceRetryMs = 1000

// drainMs is how long the batches that a fence has held up are given to be consumed, once it is gone. A root that is gone too may
// never send the rest, and a faulty one must not put off a guess for ever by sending them slowly.
const drainMs = 60_000

// orphan returns a tree that operators may end, or why governance may not touch it.
func (l *settlements) orphan(root string, serial uint64) (*presence, *wire.Fault) {
	other, p := l.streams[root], l.presenceOf(root, serial)
	switch {
	case p != nil && l.maySettle(p) && p.InLine:
		return nil, l.fault(contract.Invalid, reason.CommitInLine, root, fmt.Sprintf("%016x", serial))
	case p != nil && l.maySettle(p):
		return p, nil
	case other != nil && p == nil && (other.Expelled || l.settlesAfterCut(other)):
		return nil, l.fault(contract.Invalid, reason.NoTree, root, fmt.Sprintf("%016x", serial))
	}
	return nil, l.fault(contract.Invalid, reason.NotExpelled, root)
}

func (l *settlements) fence(fence *wire.Fence) *wire.Fault {
	p, fault := l.orphan(fence.Root, fence.Serial)
	if fault == nil {
		l.raiseFence(p)
	}
	return fault
}

func (l *settlements) raiseFence(p *presence) {
	if !p.Fenced {
		p.Fenced, p.FencedAt = true, l.noteSettling()
		p.forest.fences++
	}
}

// heldByFence reports whether a batch must wait, because it would commit a fenced tree.
func (l *settlements) heldByFence(root *peer, batch *stream.Inbound) bool {
	for i := 0; i < len(batch.Commits) && root.trees.fences > 0; i++ {
		if p := root.trees.bySerial.Get(batch.Commits[i]); p != nil && p.Fenced && batch.Counted[i] > 0 {
			root.WaitsUntilMs, root.HeldBy = l.latestStamp()+fenceRetryMs, p.Tree.Serial
			root.noteHeldCommits(batch) // Decoding it may have left no room for a preview.
			return true
		}
	}
	return false
}

// noteHeldCommits keeps the commits of a batch that a fence holds up, so that nobody guesses at what the root has already said.
func (p *peer) noteHeldCommits(batch *stream.Inbound) {
	for i, serial := range batch.Commits {
		if tree := p.trees.bySerial.Get(serial); tree != nil && !tree.CommitHeld && batch.Counted[i] > 0 {
			tree.CommitHeld, tree.HeldProof = true, slices.Clone(batch.Proof(i))
		}
	}
}

// settleHeldCommits comes as a root's cut is accepted, which no fence outlasts. The batches that brought those commits are thrown
// away, and the cut may have lost them. Another holder may have followed them already, and the rest must not hear a denial.
func (l *settlements) settleHeldCommits(root *peer) {
	root.trees.each(func(p *presence) {
		if p.CommitHeld && l.has(rule.HeldCommitsKept) && !l.unconfirmed() && !p.Fenced {
			l.endSettled(p, true, p.HeldProof)
		}
	})
}

// readBehindFence notes the commits of a parcel that could not be consumed, and how many more batches its certificate covers. It
// returns the room that it has spent on decoding.
func (l *settlements) readBehindFence(root *peer, parcel stream.Certified) (decoded int) {
	if root.isHeldUp() {
		root.HeldThrough = max(root.HeldThrough, parcel.Head())
	}
	return root.Preview(parcel, func(batch *stream.Inbound) {
		l.noteCommits(root, batch)
		root.noteHeldCommits(batch)
	})
}

func (p *peer) isHeldBy(tree *presence) bool {
	return tree != nil && tree.Fenced && tree.CommitHeld && tree.Tree.Serial == p.HeldBy
}

func (p *peer) isHeldUp() bool { return p.isHeldBy(p.trees.bySerial.Get(p.HeldBy)) }

// mayHideCommit reports whether a tree's commit may lie further behind a fence than the blocks so far could show. That never goes
// for the tree that holds up the rest, so settling that one is always a way out.
func (l *settlements) mayHideCommit(p *presence) bool {
	root := p.forest.root
	return !p.CommitHeld && root.HeldThrough > max(root.Received, root.Previewed) &&
		(root.isHeldUp() || l.clock.ActiveMs < root.FreedMs+drainMs)
}

// settleTree stands in for the decision of a root.
func (l *cuts) settleTree(settlement *wire.Settlement) *wire.Fault {
	p, fault := l.orphan(settlement.Root, settlement.Serial)
	if fault != nil {
		return fault
	}
	if l.closed() && l.has(rule.ClosedSettlesNone) {
		return l.fault(contract.Invalid, reason.NotOpenYet)
	}
	if l.has(rule.SettlementsChecked) {
		return l.settleOnEvidence(p, settlement)
	}
	proof, fault := l.judgeUnchecked(p, settlement)
	if fault != nil {
		return fault
	}
	l.endSettled(p, settlement.Commit, proof)
	return nil
}

func (l *settlements) endSettled(p *presence, commit bool, proof []byte) {
	var counted uint32
	if commit {
		counted = cmp.Or(l.provedVotes(p, proof), p.Votes) // A tree from before format 4 has no proof.
	}
	if root := p.forest.root; root.isHeldBy(p) {
		root.FreedMs = l.clock.ActiveMs
	}
	l.rememberSettlement(p, commit, proof, l.noteSettling())
	if !commit || !l.putInLine(p, proof) {
		l.leave(p, counted)
	}
}

func (p *presence) mayHaveCommitted() bool { return p.Votes > 0 && !p.Tree.DryRun }

// provable reports whether a commit of the tree would have a proof that this ledger can check.
func (p *presence) provable() bool { return p.Tree.Provable && len(p.Secrets) == int(p.Votes) }

// provedVotes returns how many of this ledger's votes a proof shows that the root has committed.
func (l *settlements) provedVotes(p *presence, proof []byte) uint32 {
	if !p.provable() {
		return 0
	}
	return uint32(request.ProvedVote(proof, l.name, p.Secrets) + 1)
}
