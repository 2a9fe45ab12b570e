package sim

import (
	"maps"
	"slices"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func (w *world) scheduleFaults() {
	for _, fault := range w.faults {
		for range 1 + w.IntN(3) {
			w.after(w.Int64N(w.loadMs), fault)
		}
	}
	if w.wildClocks {
		w.after(w.calmMs-w.nowMs, w.alignClocks)
	}
	if w.limits != nil { // A tree may need more than a tiny cap allows, so it is lifted in the end.
		w.after(w.calmMs-w.nowMs, func() {
			for _, n := range w.nodes {
				n.decree(&wire.Proposal{Change: &wire.Proposal_Limits{Limits: &wire.Limits{
					IdRetentionMs: w.limits.IdRetentionMs, BlockSteps: w.blockSteps,
				}}})
			}
		})
	}
}

func (w *world) faultMs() int64 {
	return w.between(1, pick[int64](w, 300, min(3000, w.longestMs), w.longestMs, w.longestMs))
}

func (w *world) pair() (a, b *node) {
	order := w.Perm(len(w.nodes))
	return w.nodes[order[0]], w.nodes[order[1]]
}

func (w *world) cut() {
	a, b := w.pair()
	durationMs := w.faultMs()
	a.links[b].cutFor(durationMs)
	if w.chance(50) {
		b.links[a].cutFor(durationMs)
	}
}

func (w *world) isolate() {
	const in, out, both = 0, 1, 2
	n, durationMs, direction := pick(w, w.nodes...), w.faultMs(), pick(w, in, out, both)
	for _, other := range w.nodes {
		if other != n && direction != in {
			n.links[other].cutFor(durationMs)
		}
		if other != n && direction != out {
			other.links[n].cutFor(durationMs)
		}
	}
}

// stall is a ledger without a quorum.
func (w *world) stall() {
	n := pick(w, w.nodes...)
	n.stalledUntilMs = max(n.stalledUntilMs, w.nowMs+w.faultMs())
}

// restart comes at any time up to the calm, so that it also meets the ledgers as they recover from other faults.
func (w *world) restart() {
	w.after(w.Int64N(pick(w, w.loadMs, longestFaultMs)), func() {
		n := pick(w, w.nodes...)
		if w.chance(30) {
			n.checkpoints[len(n.log)] = n.Checkpoint()
		}
		w.tally["restarts"]++
		n.restart(pick(w, slices.Sorted(maps.Keys(n.checkpoints))...))
	})
}

// rotate replaces one of a ledger's validators, or up to all of them in a row.
func (w *world) rotate() {
	n := pick(w, w.nodes...)
	for _, seat := range w.Perm(n.seats)[:pick(w, 1, 1, 3, n.seats)] {
		rotation := &wire.Rotation{Seat: uint32(seat), Newcomer: w.newcomer()}
		n.decree(&wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: rotation}})
	}
}

// dismiss has one ledger remove a member, or give the name to another key, while the others go on as before.
func (w *world) dismiss() {
	member := &wire.Member{Name: dismissed}
	if w.chance(50) {
		member.PublicKey = testbed.KeyOf("successor")
	}
	if n := w.nodes[0]; !n.dismissing {
		n.dismissing = true
		n.decree(&wire.Proposal{Change: &wire.Proposal_Member{Member: member}})
	}
}

func (w *world) upgrade() {
	n := pick(w, w.nodes...)
	if !n.upgraded {
		n.upgraded = true
		n.decree(&wire.Proposal{Change: &wire.Proposal_Activation{Activation: &wire.Activation{
			Contract: &wire.ContractVersion{Name: contractName, Version: 2}, Height: n.View().Height + w.Uint64N(10),
		}}})
	}
}

func (n *node) decree(proposal *wire.Proposal) {
	n.switchBefore(proposal)
	n.decrees = append(n.decrees, proposal)
	if n.world.fleet != nil {
		n.submitDecree()
	} else {
		n.wakeAfter(0)
	}
}
