package sim

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// checkBlock holds what one block certified against the promises.
func (n *node) checkBlock(payload *wire.Payload, result *ledger.Result) {
	n.checkUnforgeable(result)
	n.checkGuards(result.View)
	var events []*wire.Event
	var applied []string
	answers, commitsBefore := 0, len(n.world.committed)
	for _, leaf := range result.Leaves {
		switch statement := leaf.Statement.(type) {
		case *wire.Leaf_Outcome:
			if n.world.onOutcome(n, statement.Outcome); statement.Outcome.Applied {
				applied = append(applied, statement.Outcome.Id)
			}
		case *wire.Leaf_Applied:
			applied = append(applied, statement.Applied.Id)
		case *wire.Leaf_Event:
			events = append(events, statement.Event)
		case *wire.Leaf_Answer:
			answers++
			n.onAnswer(statement.Answer)
		}
	}
	n.dateAttempts(n.world.committed[commitsBefore:], result.View.Logical)
	if asked := len(payload.Queries) + len(payload.Decrees); answers != asked {
		n.world.violate(Answered, "%s answered %d of %d queries and decrees", n.Name, answers, asked)
	}
	n.dropFoundReads()
	for _, event := range events {
		n.onEvent(event)
		n.dropFoundReads()
	}
	for _, missed := range n.reads {
		n.world.violate(Isolated, "%s gave %s as %s, which is not its committed value", n.Name, missed.key, missed.value)
	}
	if len(events) > 0 && !maps.Equal(n.state(), n.applied) {
		n.world.violate(Atomic, "%s holds %v, but the trees that it has applied make %v", n.Name, n.state(), n.applied)
	}
	for _, id := range applied {
		n.world.checkApplied(n.world.byID[id])
	}
}

// dateAttempts notes the age and lease of each tree that began in this block, and a logical time for each that committed in it.
// Logical time rises during a block, so that is the latest one that the leases and the order of the commits allow.
func (n *node) dateAttempts(committed []*attempt, logical int64) {
	for _, c := range n.world.calls {
		if c.root == n && c.priority == 0 && len(c.attempts)+len(c.outcomes) > 0 {
			c.priority = logical
		}
	}
	for _, a := range n.begun {
		if a.leaseEnd == 0 {
			a.leaseEnd = logical + a.deadlineMs - a.startedMs + limits.LeaseGraceMs
		}
	}
	for _, a := range slices.Backward(committed) {
		logical = min(logical, a.leaseEnd-1)
		a.committedAt = logical
	}
}

func (n *node) checkUnforgeable(result *ledger.Result) {
	w := n.world
	if result.Header.TimeMs != n.timeMs {
		w.violate(Unforgeable, "the time of %s is %d ms from its honest clocks", n.Name, result.Header.TimeMs-n.timeMs)
	}
	for _, peer := range w.nodes {
		if known := result.View.Peers[peer.Name]; known != nil {
			if known.Received > peer.links[n].delivered || known.Validators.Epoch >= uint64(len(peer.epochs)) {
				w.violate(Unforgeable, "%s took a batch or a handover that %s never delivered", n.Name, peer.Name)
			}
		}
	}
}

// checkGuards demands that a missing root gains no segments, and that ledgers do not ratchet up each other's logical time.
func (n *node) checkGuards(after *ledger.View) {
	w := n.world
	for _, a := range n.begun {
		if a.root != n && n.before.Peers[a.root.Name].Suspected && after.Peers[a.root.Name].Suspected {
			w.violate(Suspicion, "%s began a segment of %v, whose root it suspects", n.Name, a)
		}
	}
	if after.Logical > w.nowMs+w.aheadMs {
		w.violate(Lease, "the logical time of %s is %d ms ahead of what the clocks explain", n.Name, after.Logical-w.nowMs-w.aheadMs)
	}
}

func (n *node) onAnswer(answer *wire.Answer) {
	if answer.Fault != nil && !n.world.wildClocks { // A leap may expire a query.
		n.world.violate(Answered, "%s turned down a sound request: %v", n.Name, answer.Fault)
	}
	for i, value := range answer.Values {
		n.reads = append(n.reads, read{strings.TrimPrefix(n.world.readKeys()[i], contractName+"/"), string(value.Json)})
	}
}

// dropFoundReads accepts the block's committed reads that fit the state at this point of the block.
func (n *node) dropFoundReads() {
	n.reads = slices.DeleteFunc(n.reads, func(r read) bool { return n.applied[r.key] == r.value })
}

// onEvent learns that this ledger has applied a tree. Every segment that writes emits one event.
func (n *node) onEvent(event *wire.Event) {
	started, path, _ := strings.Cut(strings.Trim(string(event.Data), `"`), " ")
	startedMs, _ := strconv.ParseInt(started, 10, 64)
	a := n.world.byID[event.Id].attemptAt(startedMs)
	if !a.committed || a.segments[path].emitted {
		n.world.violate(Atomic, "%s applied %v twice, or without a commit", n.Name, a)
	}
	first := true
	for _, s := range a.segments {
		first = first && (s.node != n || !s.emitted)
	}
	a.segments[path].emitted = true
	for _, done := range a.history {
		if first && done.node == n {
			n.applied.apply(done)
		}
	}
}

func (w *world) checkApplied(c *call) {
	c.applied = true
	a := c.attempts[len(c.attempts)-1]
	for _, path := range slices.Sorted(maps.Keys(a.segments)) {
		if s := a.segments[path]; !a.committed || s.does(emit) && !s.emitted {
			w.violate(Atomic, "%v is said to be applied everywhere, but is not on %s", a, s.node.Name)
		}
	}
}
