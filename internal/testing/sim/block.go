package sim

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// checkBlock holds what one block certified against the promises.
func (n *node) checkBlock(payload *wire.Payload, result *ledger.Result) {
	if n.world.fleet == nil { // A fleet has rules of its own for these.
		n.checkUnforgeable(result)
		n.expectAnswers(payload)
	}
	n.checkGuards(result.View)
	n.checkUnpadded(result)
	n.checkLoans()
	n.world.staff.check(n, result)
	w := n.world
	var applied []string
	var events []*wire.Event
	commitsBefore, anyEvents := len(w.committed), false
	for _, leaf := range result.Leaves {
		if answer := leaf.GetAnswer(); answer != nil {
			n.onAnswer(answer)
		} else if isNumber(leaf) {
			n.checkNumber(leaf.GetEvent())
		} else if isBooking(leaf) {
			n.checkBooking(leaf.GetEvent())
		}
	}
	n.dropFoundReads()
	leaves := slices.DeleteFunc(slices.DeleteFunc(slices.Clone(result.Leaves), isNumber), isBooking)
	leaves = slices.DeleteFunc(leaves, func(leaf ledger.Leaf) bool { return request.IsJournal(leaf.GetEvent()) })
	for i, leaf := range leaves {
		switch statement := leaf.Statement.(type) {
		case *wire.Leaf_Outcome:
			w.onOutcome(statement.Outcome)
			if statement.Outcome.Applied {
				applied = append(applied, statement.Outcome.Id)
			}
		case *wire.Leaf_Applied:
			applied = append(applied, statement.Applied.Id)
		case *wire.Leaf_Event:
			if isSplit(leaf) {
				n.checkSplit(statement.Event)
				continue
			}
			events, anyEvents = append(events, statement.Event), true
			a, _ := w.sourceOf(statement.Event)
			if i+1 < len(leaves) && leaves[i+1].GetEvent() != nil && !isSplit(leaves[i+1]) {
				if next, _ := w.sourceOf(leaves[i+1].GetEvent()); next == a {
					continue
				}
			}
			n.onApplied(a, events)
			events = nil
		}
	}
	dateAttempts(w.committed[commitsBefore:], result)
	for _, missed := range n.reads {
		w.violate(Isolated, "%s gave %s as %s, which is not its committed value", n.Name, missed.key, missed.value)
	}
	if anyEvents && !maps.Equal(n.state(), n.applied) {
		w.violate(Atomic, "%s holds %v, but the trees that it has applied make %v", n.Name, n.state(), n.applied)
	}
	for _, key := range n.debited {
		n.checkEscrow(key)
	}
	for _, id := range applied {
		w.checkApplied(w.byID[id])
	}
}

func isSplit(leaf ledger.Leaf) bool { return leaf.GetEvent().GetName() == request.SplitEvent }

// checkSplit demands that only the rogue drops a commit, since no healthy root is expelled in these worlds.
func (n *node) checkSplit(event *wire.Event) {
	if w := n.world; w.rogue == nil || !strings.Contains(string(event.Data), strconv.Quote(w.rogue.Name)) {
		w.violate(Atomic, "%s says that call %s is split: %s", n.Name, event.Id, event.Data)
	}
}

// dateAttempts notes a horizon for each tree that committed in this block. The horizon rises during a block, so that is
// the latest one that the leases, the stamps and the order of the commits allow.
func dateAttempts(committed []*attempt, result *ledger.Result) {
	horizonMs := result.View.HorizonMs
	for _, a := range slices.Backward(committed) {
		for _, sealed := range result.Batches {
			batch := &ledgerpb.Batch{}
			must(batch.UnmarshalVT(sealed.Bytes))
			if len(batch.Commits) > 0 && a.ranOn(sealed.Destination) {
				horizonMs = min(horizonMs, batch.Stamp)
			}
		}
		if a.leased() {
			horizonMs = min(horizonMs, a.leaseEndMs()-1)
		}
		a.horizonMs = horizonMs
	}
}

func (a *attempt) ranOn(name string) bool {
	return slices.ContainsFunc(a.history, func(done answered) bool { return done.node.Name == name && done.counts() })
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

// checkGuards demands that a missing root gains no segments, and that nobody can push a ledger's horizon past the clocks.
func (n *node) checkGuards(after *ledger.View) {
	w := n.world
	for _, a := range n.begun {
		if a.root != nil && a.root != n && n.before.Peers[a.root.Name].Suspected && after.Peers[a.root.Name].Suspected {
			w.violate(Suspicion, "%s began a segment of %v, whose root it suspects", n.Name, a)
		}
	}
	if after.HorizonMs > w.nowMs+w.aheadMs+limits.StampSlackMs {
		w.violate(Lease, "the horizon of %s is %d ms ahead of what the clocks explain", n.Name, after.HorizonMs-w.nowMs-w.aheadMs)
	}
}

func (n *node) expectAnswers(payload *wire.Payload) {
	for _, signed := range payload.Queries {
		query, err := request.ParseQuery(testbed.Consortium, signed)
		must(err)
		n.unanswered[string(query.Claim.Digest[:])] = true
	}
	for _, signed := range payload.Decrees {
		decree, err := request.ParseDecree(testbed.Consortium, signed)
		must(err)
		n.unanswered[string(decree.Digest[:])] = true
	}
}

func (n *node) onAnswer(answer *wire.Answer) {
	repeated := !n.unanswered[string(answer.Digest)]
	delete(n.unanswered, string(answer.Digest))
	if repeated && answer.Fault != nil && n.world.fleet != nil {
		return // Validators may order a decree twice.
	}
	if n.outside != nil && (answer.Port != nil || answer.Fault.GetCause() == string(reason.TooManyReports)) {
		n.outside.Hear(answer)
		return
	}
	// A settlement may come after the decision, before the deadline, or commit what never voted or has no proof.
	unsettled := []reason.Cause{reason.NoTree, reason.RootMayAct, reason.NeverVoted, reason.NoProof}
	if n.unproved || n.unshown && rule.SettlementsChecked.In(n.View().Format) {
		unsettled = append(unsettled, reason.CommitUnshown)
	}
	if slices.Contains(unsettled, reason.Cause(answer.Fault.GetCause())) || n.refusesOldStatement(answer.Fault) ||
		n.world.staff.excuses(answer) {
		return
	}
	if answer.Fault.GetCause() == string(reason.QueueFull) && n.world.queueBytes != 0 {
		return
	}
	if answer.Fault != nil && !n.world.wildClocks && !n.world.jumps { // A leap may expire a query.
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

func (w *world) sourceOf(event *wire.Event) (*attempt, *segment) {
	started, path, _ := strings.Cut(strings.Trim(string(event.Data), `"`), " ")
	s := w.scripts[path]
	if s.graft != nil {
		return s.graft.attempt, s.graft.attempt.segments[path]
	}
	startedMs, _ := strconv.ParseInt(started, 10, 64)
	a := s.call.attemptAt(startedMs)
	return a, a.segments[path]
}

// onApplied learns which segments of a tree this ledger has applied. Every segment that writes emits one event.
func (n *node) onApplied(a *attempt, events []*wire.Event) {
	w, applied := n.world, map[*segment]bool{}
	for _, event := range events {
		_, s := w.sourceOf(event)
		n.checkApplicable(a, s)
		s.emitted, applied[s] = true, true
		if s.graft != nil && !a.foreign {
			w.tally["calls of the rogue's that were applied"]++
		}
	}
	history := slices.DeleteFunc(slices.Clone(a.history), func(done answered) bool { return !applied[done.by] })
	for _, done := range history {
		n.applied.apply(done)
		if a.foreign { // The rogue may commit one serial twice in a row.
			n.dropFoundReads()
		}
	}
	n.dropFoundReads()
	if a.foreign { // Each ledger's part of it has a place of its own in the serial order.
		w.tally["commits by the rogue"]++
		w.committed = append(w.committed, &attempt{call: a.call, history: history, foreign: true})
	}
}

func (w *world) checkApplied(c *call) {
	c.applied = true
	a := c.attempts[len(c.attempts)-1]
	for _, path := range slices.Sorted(maps.Keys(a.segments)) {
		if s := a.segments[path]; !a.committed || s.graft == nil && s.does(emit) && !s.emitted {
			w.violate(Atomic, "%v is said to be applied everywhere, but is not on %s", a, s.node.Name)
		}
	}
}
