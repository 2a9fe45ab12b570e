package cuts

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// abandon has the others stop hearing a root in the middle of some deals, each at its own time, and give it up for a while.
func (w *world) abandon(faults map[int]func()) {
	root, at := pick(w, w.nodes...), 20+w.IntN(60)
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == root })
	for before := range 6 {
		faults[at-before-1] = func() { w.addSale(root, pick(w, others...), pick(w, others...)) }
	}
	for i, n := range others {
		faults[at+i] = func() { n.deaf[root], w.abandoned = at+pick(w, 120, 160, w.stormTicks), root }
	}
}

// patienceTicks is how long after the storm operators give the trees from before a cut to end by themselves.
const patienceTicks = 400

// shuns reports whether operators keep a ledger expelled. They do so for as long as any of them has a fence to take down, unless
// the root's latest cut allows that with no expulsion.
func (w *world) shuns(root *node) bool {
	fenced := func(n *node) bool {
		peer := n.View().Peers[root.name]
		return peer != nil && peer.Fences > 0 && (root == w.abandoned || peer.Expelled || n.peer(root).Cuts < root.View().Cuts)
	}
	return root == w.abandoned && w.tick < w.stormTicks-60 || slices.ContainsFunc(w.nodes, fenced)
}

// givesUpOn reports whether a ledger's operators settle the trees from before a root's cut. With Settlements, some are hasty.
func (w *world) givesUpOn(n, root *node) bool {
	return n.peer(root).Doubted > 0 && (w.tick > w.stormTicks+patienceTicks || w.Settlements && w.chance(20))
}

// settlement returns a step that a ledger's operators try, or nil. They leave it to the ledger to refuse one that is not safe.
func (w *world) settlement(n *node) *wire.Proposal {
	root := pick(w, w.nodes...)
	if w.abandoned != nil && w.shuns(w.abandoned) && w.chance(70) {
		root = w.abandoned
	}
	switch {
	case n.peer(root) == nil || w.stale:
		return nil
	case w.shuns(root) && (!n.peer(root).Expelled || slices.Contains(n.Inspect().Cut.GetAwaited(), root.name)):
		n.expelled[root] = w.tick
		return expulsion(root.name)
	case !w.shuns(root) && !w.givesUpOn(n, root):
		return nil
	case n.Format == oldFormat:
		return w.upgrade(n)
	case w.Faulty && !n.View().Peers[rogue].Expelled: // It gives no statement.
		return expulsion(rogue)
	}
	holds := n.Holds("", root.name)
	if len(holds) == 0 {
		return nil
	}
	hold, evidence := pick(w, holds...), new(wire.SettlementEvidence)
	own := n.Fate(fate.Question(n.name, root.name, hold.Serial, 0))
	settlement, follows := &wire.Settlement{Root: root.name, Serial: hold.Serial, Commit: own.CommitHeld && w.chance(50)}, false
	lostVote := false
	for _, other := range w.nodes {
		if other != n && other != root && !other.View().Cut.GetClosed() {
			word := other.Fate(fate.Question(other.name, root.name, hold.Serial, own.LeaseEnd))
			evidence.Statements = append(evidence.Statements, testbed.Encode(word.Statement))
			settlement.Commit = settlement.Commit || fate.ShowsCommit(word) && !n.cannotFollow(hold, word) && w.chance(70)
			if fate.ShowsCommit(word) && evidence.Voucher == nil {
				evidence.Voucher = n.voucherFrom(other, hold)
			}
			lostVote = lostVote || n.cannotFollow(hold, word)
			follows = follows || other.name < n.name && word.Voted
		}
	}
	if follows && own.Voted && !own.Fenced && !settlement.Commit && !lostVote {
		w.tally["fences"]++
		return &wire.Proposal{Change: &wire.Proposal_Fence{Fence: &wire.Fence{Root: root.name, Serial: hold.Serial}}}
	}
	d := w.deal(w.dealOf(hold.Id))
	settlement.Evidence, settlement.Guess = evidence, !settlement.Commit || evidence.Voucher == nil && !own.CommitHeld
	evidence.Checked = !slices.ContainsFunc(d.parts, func(p *part) bool { return p.at != root && p.runs(p.at.State()) != "" })
	if lostVote {
		evidence.Checked = true
	} else if !evidence.Checked && own.Claim != nil && !d.slandered { // The books show it, though no statement may.
		settlement.Commit = true
	}
	return &wire.Proposal{Change: &wire.Proposal_Settlement{Settlement: settlement}}
}

// cannotFollow reports whether another ledger has committed a tree with a vote of this one's that a cut has lost.
func (n *node) cannotFollow(hold *wire.HoldDetail, word *wire.FateResponse) bool {
	here := fate.Question(n.name, hold.Root, hold.Serial, 0)
	here.CommitProof = word.CommitProof
	return word.Fate == wire.Fate_FATE_COMMITTED && slices.Contains(request.LedgersOfProof(word.CommitProof), n.name) &&
		!n.Fate(here).Proved
}

// voucherFrom returns another ledger's voucher for a tree that is held here, if this ledger finds it sound.
func (n *node) voucherFrom(other *node, hold *wire.HoldDetail) []byte {
	there, here := fate.Question(other.name, hold.Root, hold.Serial, 0), fate.Question(n.name, hold.Root, hold.Serial, 0)
	there.WantsVoucher = true
	here.Voucher = other.Fate(there).Voucher
	if n.Fate(here).VouchedProof == nil {
		return nil
	}
	return here.Voucher
}

// noteSettlement follows the block in which a ledger has judged one.
func (w *world) noteSettlement(n *node, settlement *wire.Settlement, before []*wire.HoldDetail) {
	held := before[slices.IndexFunc(before, func(h *wire.HoldDetail) bool { return h.Serial == settlement.Serial })]
	ended, root := n.Fate(fate.Question(n.name, settlement.Root, settlement.Serial, 0)).Fate, w.node(settlement.Root)
	if settled := ended == wire.Fate_FATE_ABORTED || ended == wire.Fate_FATE_COMMITTED; settled && !n.peer(root).Expelled {
		w.tally["settlements with no expulsion"]++
		if w.Hazards == (Hazards{}) && w.tally["cuts"] == 1 {
			w.breach = fmt.Errorf("deal %s needed a settlement on %s, though only its root has had a cut", held.Id, n.name)
		}
	}
	switch {
	case ended == wire.Fate_FATE_ABORTED:
		w.tally["guesses"]++
		d := w.deal(w.dealOf(held.Id))
		d.guessed = true
		if slices.ContainsFunc(d.parts, func(p *part) bool {
			peer := n.View().Peers[p.at.name]
			return p.at != root && peer != nil && peer.Expelled && p.runs(p.at.State()) != ""
		}) {
			d.unheeding = append(d.unheeding, n)
		}
	case ended == wire.Fate_FATE_COMMITTED && settlement.Commit:
		w.tally["settled commits"]++
	}
}

func expulsion(name string) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: name}}
}
