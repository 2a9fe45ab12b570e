package sim

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const (
	dayMs  = 24 * 3600_000
	yearMs = 365 * dayMs
	// exposedAttempts is how often a client tries a call that depends on the rogue.
	exposedAttempts = 4
	// patientDeadlineMs lets any tree finish, however slow the links and long the queue.
	patientDeadlineMs = 120_000
)

// call is a client that retries one id until its outcome is final.
type call struct {
	// datedMs is the date in the id, if it has one.
	datedMs int64
	id      string
	root    *node
	top     *script
	// exposed is set if its tree passes through the rogue, which may then fail it in any way.
	exposed bool
	// timed is set for a probe, which must commit promptly.
	timed  bool
	signed *wire.Call
	// sent[n] is attempt n+1 as it was signed, and outcomes[n] what first became of it.
	sent     [][]byte
	outcomes []*wire.Outcome
	attempts []*attempt
	// ranAgain has the number of a signed attempt for each time that its root has run it again.
	ranAgain []int

	// priority is the root's time at the first attempt, and renewedMs at the last refusal after a wait for funds or a missed
	// turn, or at the last retry after a refusal in a crowd or its submitter's missed turn.
	priority       int64
	renewedMs      int64
	final, applied bool
	// decidedMs is the real time of the latest decision, and renewedAtMs that of renewedMs.
	decidedMs, renewedAtMs int64
	// crowded says that the last attempt was refused for an overload or a wrong guess, and that no other has started.
	crowded bool
	// retried says that an attempt has been decided, and that no other has started.
	retried bool
	// perhapsRenewedMs is like renewedMs, but includes what the order within a block leaves open.
	perhapsRenewedMs int64
	// lostAge is that of the last attempt whose refusal, at lostAtMs, has cost the call its age.
	lostAge, lostAtMs int64
}

func (w *world) scheduleCalls() {
	for n := range w.callCount {
		c := &call{id: fmt.Sprintf("c%d", n)}
		// A UUIDv7 can be forgotten, and this one soon. One that is too old while the clocks are wrong may run afterwards.
		if w.chance(30) && !w.jumps {
			c.datedMs = w.nowMs - limits.IDGraceMs + w.between(0, 20_000)
			c.id = fmt.Sprintf("%08x-%04x-7abc-9def-%012x", c.datedMs>>16, c.datedMs&0xffff, n)
		}
		var scripts []*script
		if w.twinSeed != 0 {
			scripts = w.drawTwin(c.id, n)
		} else {
			scripts = w.drawTree(c.id)
		}
		for _, s := range scripts {
			w.scripts[s.path], s.call = s, c
		}
		c.top, c.root, c.exposed = scripts[0], scripts[0].node, scripts[0].reachesRogue()
		c.final = !c.root.healthy() // Nothing that the rogue tells its clients is checked.
		w.calls, w.byID[c.id] = append(w.calls, c), c
		w.after(w.Int64N(w.loadMs), func() {
			c.signed = &wire.Call{
				Method: c.top.method(), Args: w.pad(c.top.args()), Signers: []string{pick(w, members...)}, Id: c.id,
				ExpiresMs:  pick(w, c.root.clockMs(), c.root.clockMs(), w.nowMs) + pick[int64](w, 3000, dayMs, dayMs, dayMs, dayMs),
				DeadlineMs: pick[uint32](w, 200, 1500, 4000, limits.DefaultDeadlineMs),
				DryRun:     w.chance(4) && w.fleet == nil, // An engine may order it twice.
			}
			if w.chance(20) && c.root != w.nodes[0] { // A root gives no outcome to a call under a wrong key.
				c.signed.Signers = append(c.signed.Signers, dismissed)
			}
			w.submit(c)
		})
		w.after(w.Int64N(w.loadMs+w.longestMs/4), func() { w.read(pick(w, w.nodes...)) })
	}
}

func (w *world) submit(c *call) {
	// The checks tell attempts apart by their times, and a lying leader can hold the time still.
	if last := len(c.outcomes) - 1; w.fleet != nil && last >= 0 && c.root.View().TimeMs <= c.outcomes[last].DecidedMs {
		w.read(c.root)
		w.after(2*limits.TickMs, func() { w.submit(c) })
		return
	}
	if w.nowMs > w.calmMs {
		c.signed.DeadlineMs = patientDeadlineMs
	}
	if c.signed.ExpiresMs > c.root.clockMs()+limits.LifetimeMs { // The client had believed a clock that had jumped.
		c.signed.ExpiresMs = c.root.clockMs() + dayMs
	}
	signed := w.delegate(c, testbed.SignCall(c.signed, uint32(len(c.sent)+1)))
	c.sent = append(c.sent, signed)
	c.root.offer(&wire.Payload{Calls: [][]byte{signed}})
	// Any validator that has seen an attempt can submit it again. A dry run would simply run again.
	if w.chance(15) && !c.signed.DryRun {
		w.after(w.between(0, min(5000, w.longestMs)), func() { c.root.offer(&wire.Payload{Calls: [][]byte{signed}}) })
	}
}

func (w *world) read(n *node) {
	query := &wire.Query{Ledger: n.Name, Signer: pick(w, members...), ExpiresMs: n.clockMs() + 60_000, Keys: w.readKeys()}
	n.offer(&wire.Payload{Queries: [][]byte{testbed.SignQuery(query)}})
}

// readKeys are the keys that every query asks for.
func (w *world) readKeys() []string {
	const prefix = contractName + "/"
	return []string{prefix + recordKey(0), prefix + recordKey(w.records-1), prefix + balanceKey(0)}
}

// probe demands that every healthy ledger serves again, as a root and for the others. Other calls may have ended by expiring.
func (w *world) probe() {
	if w.violation != nil {
		return
	}
	var probes []*call
	for i, n := range w.nodes {
		c := w.newProbe("probe-"+n.Name, i)
		probes = append(probes, c)
		w.after(max(w.calmMs-w.nowMs, 0)+1, func() { w.submitProbe(c) })
	}
	w.scheduleAudit()
	w.runUntilIdle()
	for _, c := range probes {
		if !c.applied {
			w.violate(Liveness, "%s does not serve again: %v", c.root.Name, c.outcomes)
		}
	}
}

// newProbe makes a call that runs on one ledger and the next, and touches no key.
func (w *world) newProbe(id string, root int) *call {
	n := w.nodes[root]
	c := &call{id: id, root: n, timed: true}
	c.top = &script{node: n, path: c.id + "/", call: c, steps: []step{{operation: emit}, {operation: start}}}
	c.top.adopt(&script{node: w.nodes[(root+1)%len(w.nodes)], path: c.id + "/0", call: c, steps: []step{{operation: emit}}})
	c.signed = &wire.Call{
		Method: c.top.method(), Args: c.top.args(), Signers: members[:1], Id: c.id, ExpiresMs: w.nowMs + dayMs,
		DeadlineMs: patientDeadlineMs,
	}
	w.scripts[c.top.path], w.scripts[c.top.children[0].path], w.byID[c.id] = c.top, c.top.children[0], c
	w.calls = append(w.calls, c)
	return c
}

func (w *world) submitProbe(c *call) {
	w.submit(c)
	if w.fleet != nil {
		w.checkPrompt(c, w.agenda.Now())
	}
}

// replayForgottenCalls waits until every id may have been pruned, and submits each call's last attempt again, perhaps
// with a new expiry.
func (w *world) replayForgottenCalls() {
	if w.violation != nil {
		return
	}
	w.after(2*dayMs, func() {})
	w.runUntilIdle()
	for range 2 { // The first round wakes the ledgers, which prune as they make blocks.
		for _, c := range w.calls {
			if !c.signed.DryRun && len(c.outcomes) == len(c.sent) {
				c.signed.ExpiresMs = pick(w, c.signed.ExpiresMs, c.root.clockMs()+dayMs)
				c.root.offer(&wire.Payload{Calls: [][]byte{testbed.SignCall(c.signed, uint32(len(c.sent)))}})
			}
		}
		w.runUntilIdle()
	}
}

// attemptOf tells the attempts of an id apart by when they started. A client retries only once the clock has moved on, but
// a clock that is set back passes the same times again.
func (w *world) attemptOf(s *script, startedMs int64) *attempt {
	c := s.call
	if a := c.attemptAt(startedMs); a != nil && (s != c.top || !a.decided || !w.jumps || len(c.sent) <= len(c.outcomes)) {
		return a
	}
	deadlineMs := startedMs + int64(c.signed.DeadlineMs)
	if first := c.mayRunAgain(); first != nil && s == c.top && startedMs > first.startedMs {
		w.end(first)
		w.tally["trees that ran again"]++
		c.ranAgain, deadlineMs = append(c.ranAgain, len(c.sent)), first.deadlineMs
	}
	undecided := slices.ContainsFunc(c.attempts, func(a *attempt) bool { return !a.decided })
	if c.final || undecided || len(c.attempts) == len(c.sent)+len(c.ranAgain) {
		w.violate(OneOutcome, "%s started again, though its client has not retried", c.id)
	}
	if startedMs > c.signed.ExpiresMs {
		w.violate(OneOutcome, "%s started after it had expired", c.id)
	}
	a := &attempt{
		call: c, begunMs: w.nowMs, startedMs: startedMs, deadlineMs: deadlineMs,
		segments: map[string]*segment{}, commitsBefore: len(w.committed),
	}
	w.noteAge(c, startedMs)
	c.attempts, w.running = append(c.attempts, a), append(w.running, a)
	return a
}

func (c *call) attemptAt(startedMs int64) *attempt {
	for _, a := range slices.Backward(c.attempts) {
		if a.startedMs == startedMs {
			return a
		}
	}
	return nil
}
