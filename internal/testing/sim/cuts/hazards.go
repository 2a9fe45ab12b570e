package cuts

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Hazards are what a world has besides cuts. With any of them, its storm lasts longer and its cuts go further back.
type Hazards struct {
	// OldFormats begins every ledger in format 6, in which it may be cut too. Each switches when it likes, or when it must.
	OldFormats bool
	// Expiry has records go within seconds.
	Expiry bool
	// Rivals has ledgers enter a second cut of the same epoch, and supersede the first once a peer has accepted that.
	Rivals bool
	// Settlements has all the other ledgers expel a root, and end its trees by proposals.
	Settlements bool
	// Governance has operators enact proposals of every other kind, in blocks that may then be lost.
	Governance bool
	// Faulty adds a ledger that makes up commits, with the help of one liar on each of the others.
	Faulty bool
	// Thief keeps every signed call, and sends it again after each later cut of its root.
	Thief bool
	// Timers has most deals begun by a timer, and may have the clocks leap.
	Timers bool
	// Ports gives each ledger an outside system.
	Ports bool
	// Lapses has some deals rejected by their roots from the first cut on, whatever their lost runs have done. A timer's
	// fallback then runs.
	Lapses bool
	// Founding has the storm end in a new founding, in place of any cuts. Each ledger's export lacks some of its last blocks.
	Founding bool
	// Delegates has a delegate sign every deal, and a thief keep the keys of those that are revoked.
	Delegates bool
	// Logs has each part of a deal append to a numbered log.
	Logs bool
}

const (
	oldFormat   = 6
	retentionMs = 500
)

func (w *world) addHazards(faults map[int]func()) {
	if w.Hazards == (Hazards{}) {
		return
	}
	faults[w.stormTicks/2+w.IntN(w.stormTicks/2)] = func() { w.cut(pick(w, w.nodes...), w.IntN(200)) }
	if w.Rivals {
		n, at := pick(w, w.nodes...), 10+w.IntN(w.stormTicks-70)
		faults[at] = func() { w.cut(n, w.IntN(8)) }
		faults[at+1+w.IntN(50)] = func() { w.cutAgain(n) }
	}
	if w.Settlements {
		w.abandon(faults)
	}
}

// cutAgain loses a ledger's latest cut with all that followed it, and has its operators draft another from the same state.
func (w *world) cutAgain(n *node) {
	if last := len(n.handovers) - 1; last >= 0 {
		w.tally["rival cuts"]++
		first := n.file.Handovers[last]
		n.handovers = slices.Clip(n.handovers[:last])
		w.cut(n, len(n.history)-n.kept)
		n.rivals = append(n.rivals, first)
	}
}

// hasRival reports whether a peer has accepted another cut than the ledger has entered.
func (n *node) hasRival(at *node) bool {
	peer := at.peer(n)
	return peer != nil && peer.Cuts == n.View().Cuts && !bytes.Equal(peer.Cut, n.View().CutDigest)
}

// peer is nil for a ledger that is not registered.
func (n *node) peer(other *node) *wire.PeerState {
	for _, peer := range n.Inspect().Peers {
		if peer.Ledger == other.name {
			return peer
		}
	}
	return nil
}

// remedy returns what a ledger's operators propose about the hazards, or nil.
func (w *world) remedy(n *node) *wire.Proposal {
	if !w.chance(30) {
		return nil
	}
	state := n.Inspect().Cut
	if slices.Contains(state.GetAwaited(), rogue) && n.View().Peers[rogue].Expelled { // Some peer still deals with it.
		return expulsion(rogue)
	}
	for _, period := range state.GetUnlisted() {
		if period.Unreconciled && (!period.Unheard || w.node(period.Peer) == nil) {
			w.tally["reconciled periods"]++
			return &wire.Proposal{Change: &wire.Proposal_Reconciled{Reconciled: period.Peer}}
		}
		if period.Unheard && !period.TimersKnown && w.node(period.Peer) == nil && !state.Closed && n.Format != oldFormat {
			w.tally["unheard peers that ran no timer"]++
			return &wire.Proposal{Change: &wire.Proposal_TimerVerdict{TimerVerdict: &wire.TimerVerdict{UnheardPeer: period.Peer}}}
		}
	}
	if lost := n.lostPort(); lost != nil {
		w.tally["ports that were opened again"]++
		return lost
	}
	for _, status := range n.View().Ports {
		if name := status.Port.Name; name != contractName && status.UnheardMs > 0 && !state.GetClosed() { // It has no connector.
			w.tally["ports that were set aside"]++
			return &wire.Proposal{Change: &wire.Proposal_PortRepair{PortRepair: &wire.PortRepair{Port: name, AllNamed: true}}}
		}
	}
	for _, peer := range n.Inspect().Peers {
		if !w.stormy() && !state.GetClosed() && peer.Claims > 0 && !peer.Untold && !peer.Expelled && w.chance(3) {
			w.tally["claims that operators have taken"]++
			return &wire.Proposal{Change: &wire.Proposal_Reconciled{Reconciled: peer.Ledger}}
		}
	}
	if n.Format == oldFormat && !w.stale && (w.IntN(150) == 0 || w.tick > w.stormTicks+60) {
		return w.upgrade(n)
	}
	return w.settlement(n)
}

func (w *world) upgrade(n *node) *wire.Proposal {
	w.tally["switches after a cut"] += min(w.tally["cuts"], 1)
	n.Format = limits.Format
	return testbed.UpgradeProposal()
}

// acceptance returns the next step towards accepting a peer's cut, which may be a switch to that cut's format.
func (w *world) acceptance(n, of *node) *wire.Proposal {
	if n.Format == oldFormat && cut.Of(of.file).Format() > oldFormat {
		return w.upgrade(n)
	}
	return testbed.Acceptance(of.file)
}
