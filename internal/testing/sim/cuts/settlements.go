package cuts

import (
	"slices"

	"harbourline.example/calltree/internal/protocol/fate"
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

// shuns reports whether operators keep a ledger expelled. They do so for as long as any of them has a fence to take down.
func (w *world) shuns(root *node) bool {
	fenced := func(n *node) bool {
		peer := n.View().Peers[root.name]
		return peer != nil && peer.Fences > 0
	}
	return root == w.abandoned && (w.tick < w.stormTicks-60 || slices.ContainsFunc(w.nodes, fenced))
}

// settlement returns a step that a ledger's operators try, or nil. They leave it to the ledger to refuse one that is not safe.
func (w *world) settlement(n *node) *wire.Proposal {
	root := w.abandoned
	if root == nil || !w.shuns(root) || n.peer(root) == nil {
		return nil
	}
	if !n.peer(root).Expelled || slices.Contains(n.Inspect().Cut.GetAwaited(), root.name) {
		n.expelled[root] = w.tick
		return &wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: root.name}}
	}
	holds := n.Holds("", root.name)
	if len(holds) == 0 {
		return nil
	}
	hold, evidence := pick(w, holds...), new(wire.SettlementEvidence)
	own := n.Fate(fate.Question(n.name, root.name, hold.Serial, 0))
	settlement, follows := &wire.Settlement{Root: root.name, Serial: hold.Serial, Commit: own.CommitHeld && w.chance(50)}, false
	for _, other := range w.nodes {
		if other != n && other != root && !other.View().Cut.GetClosed() {
			word := other.Fate(fate.Question(other.name, root.name, hold.Serial, own.LeaseEnd))
			evidence.Statements = append(evidence.Statements, testbed.Encode(word.Statement))
			settlement.Commit = settlement.Commit || fate.ShowsCommit(word) && w.chance(70)
			if fate.ShowsCommit(word) && evidence.Voucher == nil {
				evidence.Voucher = n.voucherFrom(other, hold)
			}
			follows = follows || other.name < n.name && word.Voted
		}
	}
	if follows && own.Voted && !own.Fenced && !settlement.Commit {
		w.tally["fences"]++
		return &wire.Proposal{Change: &wire.Proposal_Fence{Fence: &wire.Fence{Root: root.name, Serial: hold.Serial}}}
	}
	d := w.deal(hold.Id)
	settlement.Evidence, settlement.Guess = evidence, !settlement.Commit || evidence.Voucher == nil && !own.CommitHeld
	evidence.Checked = !slices.ContainsFunc(d.parts, func(p *part) bool { return p.at != root && p.runs(p.at.State()) != "" })
	return &wire.Proposal{Change: &wire.Proposal_Settlement{Settlement: settlement}}
}

// voucherFrom returns another ledger's voucher for a tree that is held here, if this ledger finds it sound.
func (n *node) voucherFrom(other *node, hold *wire.HoldDetail) []byte {
	there, here := fate.Question(other.name, hold.Root, hold.Serial, 0), fate.Question(n.name, hold.Root, hold.Serial, 0)
	there.WantsVoucher = true
	if here.Voucher = other.Fate(there).Voucher; n.Fate(here).VouchedProof == nil {
		return nil
	}
	return here.Voucher
}

// noteSettlement follows the block in which a ledger has judged one.
func (w *world) noteSettlement(n *node, settlement *wire.Settlement, before []*wire.HoldDetail) {
	held := before[slices.IndexFunc(before, func(h *wire.HoldDetail) bool { return h.Serial == settlement.Serial })]
	switch ended := n.Fate(fate.Question(n.name, settlement.Root, settlement.Serial, 0)).Fate; {
	case ended == wire.Fate_FATE_ABORTED:
		w.tally["guesses"]++
		w.deal(held.Id).guessed = true
	case ended == wire.Fate_FATE_COMMITTED && settlement.Commit:
		w.tally["settled commits"]++
	}
}
