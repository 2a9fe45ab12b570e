package sim

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// In a mixed world, most ledgers begin in the older format, and most of those switch at a moment of their own.

// Compatible says that a ledger of the older format states nothing, and is sent nothing, that the older release cannot read.
const Compatible Promise = "compatible"

// firstFormat is that of the program which makes a ledger's genesis.
func (w *world) firstFormat() uint32 {
	if w.mixed && w.chance(80) {
		return cmp.Or(w.older, w.lastFormat()-1)
	}
	return w.lastFormat()
}

func (w *world) lastFormat() uint32 { return cmp.Or(w.newer, limits.Format) }

func (w *world) scheduleSwitches() {
	for _, n := range w.ledgers {
		n.Format = w.lastFormat()
		if n.isOld() && n.healthy() && w.chance(85) {
			w.after(w.Int64N(pick(w, w.loadMs, w.loadMs, w.loadMs+w.longestMs)), n.switchFormat)
		}
	}
}

func (n *node) isOld() bool { return n.View().Format < n.world.lastFormat() }

func (n *node) switchFormat() {
	if n.isOld() && !n.switching {
		n.switching = true
		n.decree(testbed.SwitchTo(n.world.lastFormat()))
		if n.world.hasty {
			n.decree(&wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: "stranger"}})
		}
	}
}

// switchBefore queues the switch ahead of a proposal that needs it.
func (n *node) switchBefore(proposal *wire.Proposal) {
	if released.Check(n.View().Format, testbed.Encode(proposal), proposal) != nil {
		n.switchFormat()
	}
}

// switchForTurns does what a refusal asks of operators, if a call's competing branches have come by a ledger of format 4.
func (w *world) switchForTurns(a *attempt) {
	w.tally["refusals until a switch"]++
	excused := a.exposed
	for _, path := range slices.Sorted(maps.Keys(a.segments)) {
		if n := a.segments[path].node; n.seemedOldMs >= a.begunMs || n == a.root && slices.Contains(n.oldTimesMs, a.startedMs) {
			excused = excused || a.sharesABalance()
			n.switchFormat()
		}
	}
	if !excused {
		w.violate(Answered, "%v was refused because of a ledger of format 4, and has passed through none or shares no balance", a)
	}
}

// switchToRun does what a refusal asks of operators, and reports whether that was for a format that does not run. An old ledger
// that passes the refusal on does not know its cause, and doubts it.
func (w *world) switchToRun(fault *wire.Fault) bool {
	cause := reason.Cause(fault.Cause)
	if !w.mixed || w.older == 0 || rule.FitToRun.In(w.older) || !rule.UnfitPeersRefused.In(w.lastFormat()) ||
		cause != reason.MustSwitch && cause != reason.FalseFailure {
		return false
	}
	w.tally["refusals for an old format"]++
	for _, n := range w.nodes {
		if cause == reason.FalseFailure || n.Name == fault.Details[0] {
			n.switchFormat()
		}
	}
	return true
}

// noteWhoSeemedOld also notes the time of the block, since a tree has the format of its admission, whenever it first runs.
func (n *node) noteWhoSeemedOld() {
	if !rule.BranchesTakeTurns.In(n.before.Format) {
		n.oldTimesMs = append(n.oldTimesMs, n.View().TimeMs)
	}
	for _, other := range n.world.nodes {
		format := n.before.Format
		if other != n {
			format = n.before.Peers[other.Name].Format
		}
		if !rule.BranchesTakeTurns.In(format) {
			other.seemedOldMs = n.world.nowMs
		}
	}
}

func (n *node) checkFormats(result *ledger.Result) {
	w := n.world
	if !w.mixed {
		return
	}
	n.noteWhoSeemedOld()
	if n.before.Format < w.lastFormat() && !n.isOld() {
		w.tally["switches"]++
		if len(result.View.Undecided) > 0 {
			w.tally["switches with trees in flight"]++
		}
		if !result.Checkpoint && result.View.Unsealed == nil {
			w.violate(Durable, "%s has switched in a block that is no checkpoint", n.Name)
		}
	}
	readable := func(format uint32, what string, encoded []byte, message proto.Message) {
		if later := released.Later(format, encoded, message); len(later) > 0 {
			w.violate(Compatible, "%s, in format %d, has put %v into %s", n.Name, result.View.Format, later, what)
		}
	}
	for _, leaf := range result.Leaves {
		format := n.View().Format
		if leaf.GetStreamHead() != nil {
			format = limits.SharedFormat
		}
		readable(format, "a leaf", leaf.Bytes, leaf.Leaf)
	}
	for _, batch := range result.Batches {
		if to := w.nodeNamed(batch.Destination); to.healthy() && (n.isOld() || to.isOld()) {
			readable(min(n.View().Format, to.View().Format), "a batch for "+to.Name, batch.Bytes, (*ledgerpb.Batch)(nil))
			w.tally["batches between formats"]++
		}
	}
	for _, peer := range w.nodes {
		if peer != n && peer.isOld() {
			readable(peer.View().Format, "a header", result.HeaderBytes, result.Header)
			if known := result.View.Peers[peer.Name].Format; known > limits.Written(peer.View().Format) {
				w.violate(Compatible, "%s takes %s to be in format %d", n.Name, peer.Name, known)
			}
		}
	}
}

// checkFormatsKnown demands that ledgers which have switched have found that out of each other, even if they were idle.
func (w *world) checkFormatsKnown() {
	if unlearnt := w.unlearntSwitch(); unlearnt != "" {
		w.violate(Liveness, "%s", unlearnt)
	}
}

func (w *world) unlearntSwitch() string {
	for _, n := range w.nodes {
		for _, peer := range w.nodes {
			if peer != n && !n.isOld() && !peer.isOld() && n.View().Peers[peer.Name].Format != w.lastFormat() {
				return n.Name + " has not learnt that " + peer.Name + " has switched"
			}
		}
	}
	return ""
}
