package sim

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const (
	dayMs = 24 * 3600_000
	// patientDeadlineMs lets any tree finish, however slow the links and long the queue.
	patientDeadlineMs = 120_000
)

// call is a client that retries one id until its outcome is final.
type call struct {
	id      string
	root    *node
	scripts map[string]*script // by path
	signed  *wire.Call
	// sent[n] is attempt n+1 as it was signed, and outcomes[n] what first became of it.
	sent     [][]byte
	outcomes []*wire.Outcome
	attempts []*attempt

	// priority is the root's logical time at the first attempt.
	priority       int64
	final, applied bool
	// decidedMs is the real time of the latest decision.
	decidedMs int64
}

func (w *world) scheduleCalls() {
	for n := range w.callCount {
		c := &call{id: fmt.Sprintf("c%d", n), scripts: map[string]*script{}}
		for _, s := range w.drawTree() {
			c.scripts[s.path] = s
		}
		c.root = c.scripts[""].node
		w.calls, w.byID[c.id] = append(w.calls, c), c
		w.after(w.Int64N(w.loadMs), func() {
			c.signed = &wire.Call{
				Method: c.scripts[""].method(), Args: c.scripts[""].args(), Signers: []string{pick(w, members...)}, Id: c.id,
				ExpiresMs:  c.root.clockMs() + pick[int64](w, 3000, dayMs, dayMs, dayMs, dayMs),
				DeadlineMs: pick[uint32](w, 200, 1500, 4000, limits.DefaultDeadlineMs),
				DryRun:     w.chance(4) && c.root.committee == nil, // An engine may order it twice.
			}
			w.submit(c)
		})
		w.after(w.Int64N(w.loadMs+longestFaultMs/4), func() { w.read(pick(w, w.nodes...)) })
	}
}

func (w *world) submit(c *call) {
	if w.nowMs > w.calmMs {
		c.signed.DeadlineMs = patientDeadlineMs
	}
	signed := testbed.SignCall(c.signed, uint32(len(c.sent)+1))
	c.sent = append(c.sent, signed)
	c.root.offer(&wire.Payload{Calls: [][]byte{signed}})
	// Any validator that has seen an attempt can submit it again. A dry run would simply run again.
	if w.chance(15) && !c.signed.DryRun {
		w.after(w.between(0, 5000), func() { c.root.offer(&wire.Payload{Calls: [][]byte{signed}}) })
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

// replayForgottenCalls waits until every id may have been pruned, and submits each call's last attempt again.
func (w *world) replayForgottenCalls() {
	if w.violation != nil {
		return
	}
	w.nowMs += 2 * dayMs
	for range 2 { // The first round wakes the ledgers, which prune as they make blocks.
		for _, c := range w.calls {
			if !c.signed.DryRun {
				c.root.offer(&wire.Payload{Calls: c.sent[len(c.sent)-1:]})
			}
		}
		w.runUntilIdle()
	}
}

// attemptOf tells the attempts of an id apart by when they started. A client retries only once the clock has moved on.
func (w *world) attemptOf(c *call, startedMs int64) *attempt {
	if a := c.attemptAt(startedMs); a != nil {
		return a
	}
	if c.final || slices.ContainsFunc(c.attempts, func(a *attempt) bool { return !a.decided }) || len(c.attempts) == len(c.sent) {
		w.violate(OneOutcome, "%s started again, though its client has not retried", c.id)
	}
	if startedMs > c.signed.ExpiresMs {
		w.violate(OneOutcome, "%s started after it had expired", c.id)
	}
	a := &attempt{
		call: c, startedMs: startedMs, deadlineMs: startedMs + int64(c.signed.DeadlineMs),
		segments: map[string]*segment{}, commitsBefore: len(w.committed),
	}
	c.attempts, w.running = append(c.attempts, a), append(w.running, a)
	return a
}

func (c *call) attemptAt(startedMs int64) *attempt {
	if i := slices.IndexFunc(c.attempts, func(a *attempt) bool { return a.startedMs == startedMs }); i >= 0 {
		return c.attempts[i]
	}
	return nil
}
