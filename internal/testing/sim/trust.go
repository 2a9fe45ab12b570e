package sim

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// These checks are for promise 7. A faulty ledger may make the calls that contracts allow it, with any members as
// signers. It may answer its own calls falsely, abort the trees that it takes part in, and decide its own trees
// differently for each participant. Whatever else it does must have no effect. The other promises are checked among
// the healthy ledgers as in any other world.

// checkCaller demands that a contract is told the truth about who calls it, and that the signers are this ledger's members.
func (n *node) checkCaller(a *attempt, s *script, host contract.Host) {
	w := n.world
	caller, _, _ := strings.Cut(host.Caller(), "/")
	stranger := func(name string) bool {
		if name == dismissed {
			return n.dismissedMs != 0 && a.begunMs > n.dismissedMs
		}
		return name != testbed.Auditor && !slices.Contains(members, name)
	}
	switch {
	case s.parent != nil && caller != s.parent.node.Name, s.parent == nil && s.graft != nil && caller != w.rogue.Name:
		w.violate(Trust, "%s was told that %q calls segment %q", n.Name, host.Caller(), s.path)
	case s.graft == nil && (host.ID() != s.call.id || !slices.Equal(host.Signers(), s.call.signed.Signers)):
		w.violate(Trust, "%s ran segment %q as call %s of %v", n.Name, s.path, host.ID(), host.Signers())
	case slices.ContainsFunc(host.Signers(), stranger):
		w.violate(Trust, "%s ran segment %q for %q, who are not all members", n.Name, s.path, host.Signers())
	case s.parent == nil && s.graft != nil && n.expelledAt != nil && s.graft.sequence > n.expelledAt.Received:
		w.violate(Trust, "%s ran segment %q for a ledger that it had expelled", n.Name, s.path)
	}
}

// checkApplicable demands a decision for a segment that a ledger has applied, and that the segment is whole.
func (n *node) checkApplicable(a *attempt, s *segment) {
	switch w := n.world; {
	case s.emitted || s.graft == nil && (!a.committed || a.applied):
		w.violate(Atomic, "%s applied segment %q of %v twice, late, or without a commit", n.Name, s.path, a)
	case s.field == "":
		w.violate(Trust, "%s applied half of segment %q of %v", n.Name, s.path, a)
	case s.graft == nil:
	case s.graft.tree.DryRun:
		w.violate(Trust, "%s applied segment %q of a dry run", n.Name, s.path)
	case !a.committed && !a.shown[n] || a.applied:
		w.violate(Trust, "%s applied segment %q of %v late, or without a commit", n.Name, s.path, a)
	}
}

// checkTrust demands that a call between two healthy ledgers is committed on both or on neither, unless the root is
// faulty. Even then, that holds for a call within one ledger.
func (w *world) checkTrust() {
	for _, a := range slices.Concat(w.committed, w.foreign) {
		for _, path := range slices.Sorted(maps.Keys(a.segments)) {
			s := a.segments[path]
			if s.graft == nil && s.does(emit) && !s.emitted {
				w.violate(Trust, "%v committed without segment %q on %s", a, path, s.node.Name)
			}
			for _, child := range s.children {
				callee := a.segments[child.path]
				if s.graft != nil && child.node.healthy() && (!a.foreign || child.node == s.node) &&
					s.emitted != (callee != nil && callee.emitted) {
					w.violate(Trust, "%v: of %q on %s and its call to %s, only one committed", a, path, s.node.Name, child.node.Name)
				}
			}
		}
	}
}

// noteIntrusion finds the methods that wait on this ledger with a key that a later call of the rogue's now writes.
// A call that came first may write, and the other then counts as wholly before it.
func (r *execution) noteIntrusion(written step) {
	for _, s := range r.attempt.segments {
		if s.node != r.node || s.field != "" || s.graft == r.script.graft || s.number > r.segment.number {
			continue
		}
		exposed := true
		for _, done := range s.steps[:len(s.answers)] {
			exposed = exposed && !done.covers(written.key) || done.operation == start && s.children[done.child].reachesRogue()
		}
		if !exposed {
			s.intruder = r.segment
		}
	}
}

// checkUndisturbed is for a segment that runs again, which shows that it was still waiting when another wrote its key.
func (r *execution) checkUndisturbed() {
	if s := r.segment; s.intruder != nil {
		r.node.world.violate(Trust, "%v: %q wrote what %q was using, though that had not called the rogue",
			r.attempt, s.intruder.path, s.path)
	}
}

// checkDoubts demands that what a ledger holds for the rogue's trees stays until it is shown a decision.
func (n *node) checkDoubts(holds []*wire.HoldDetail) {
	w, before := n.world, n.doubts
	n.doubts = nil
	for _, h := range holds {
		if h.Root == w.rogue.Name && h.Key != "" && !h.Queued && h.Mode != hold.SharedLock.String() {
			n.doubts = append(n.doubts, w.treeNamed(h.Root, h.Serial))
		}
	}
	for _, a := range before {
		if _, shown := a.shown[n]; !shown && !slices.Contains(n.doubts, a) {
			w.violate(Trust, "%s has let go of %v, which nobody has decided", n.Name, a)
		}
	}
}

// checkLean demands that a ledger keeps no padded field. It is idle, so it should keep little else either.
func (n *node) checkLean() {
	if saved := len(n.Save()); saved >= paddedBytes {
		n.world.violate(Trust, "%s has %d bytes in every checkpoint", n.Name, saved)
	}
}

// checkUnpadded demands that a ledger does not pass on, certify or keep a field that the rogue has padded.
func (n *node) checkUnpadded(result *ledger.Result) {
	if slices.ContainsFunc(result.Batches, func(b ledger.Batch) bool { return len(b.Bytes) >= paddedBytes }) ||
		slices.ContainsFunc(result.Leaves, func(l ledger.Leaf) bool { return len(l.Bytes) >= paddedBytes }) {
		n.world.violate(Trust, "%s has sealed a batch or a statement of over %d bytes", n.Name, paddedBytes)
	}
	if w := n.world; w.faulty && proto.Size(result.View.Peers[w.rogue.Name].Latest) >= paddedBytes {
		w.violate(Trust, "%s keeps a certificate of over %d bytes", n.Name, paddedBytes)
	}
}
