package sim

import (
	"bytes"
	"fmt"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/testbed"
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
				DeadlineMs: pick[uint32](w, 200, 1500, 4000, limits.DefaultDeadlineMs), DryRun: w.chance(4),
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
	return []string{contractName + "/" + recordKey(0), contractName + "/" + recordKey(w.records-1), contractName + "/" + balanceKey(0)}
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

func (w *world) onOutcome(n *node, outcome *wire.Outcome) {
	c := w.byID[outcome.Id]
	switch {
	case c == nil:
		return // An impostor's.
	case outcome.Status == wire.Status_STATUS_TOO_OLD:
		w.tally["too old"]++
		if c.final = true; n.clockMs() < c.signed.ExpiresMs {
			w.violate(OneOutcome, "%s is too old before it has expired", c.id)
		}
	case int(outcome.Attempt) <= len(c.outcomes):
		w.tally["repeated outcomes"]++
		first := c.outcomes[outcome.Attempt-1]
		if outcome.Status != first.Status || !bytes.Equal(outcome.Result, first.Result) ||
			outcome.Fault.GetCode() != first.Fault.GetCode() {
			w.violate(OneOutcome, "%s had the outcome %v, and then %v", c.id, first, outcome)
		}
	default:
		c.outcomes, c.decidedMs = append(c.outcomes, outcome), w.nowMs
		w.onDecision(c, outcome)
	}
}

func (w *world) onDecision(c *call, outcome *wire.Outcome) {
	code := outcome.Fault.GetCode()
	w.tally[outcome.Status.String()+" "+code]++
	a := c.attemptAt(outcome.StartedMs)
	if a != nil {
		w.end(a)
	}
	switch {
	case outcome.Status == wire.Status_STATUS_COMMITTED:
		w.onCommit(a, outcome)
	case code == contract.Unavailable && w.quiet():
		w.violate(Suspicion, "%s was refused because of %s, which is only slow", c.id, outcome.Fault.Ledger)
	case (code == contract.Insufficient || code == contract.Invalid || code == contract.NotFound) && !c.signed.DryRun:
		w.checkRejection(a, a.segments[digits(outcome.Fault.Path)])
	}
	if c.final = outcome.Status != wire.Status_STATUS_REFUSED; !c.final {
		w.after(w.between(1, 50<<min(len(c.sent), 7)), func() { w.submit(c) })
	}
}

func (w *world) end(a *attempt) {
	a.decided = true
	w.running = slices.DeleteFunc(w.running, func(other *attempt) bool { return other == a })
}

func (w *world) onCommit(a *attempt, outcome *wire.Outcome) {
	if a.final || a.signed.DryRun {
		w.violate(OneOutcome, "%v committed after a final outcome, or as a dry run", a)
	}
	if outcome.DecidedMs > a.deadlineMs {
		w.violate(Deadline, "%v committed %d ms after its deadline", a, outcome.DecidedMs-a.deadlineMs)
	}
	w.checkResult(a, a.scripts[""], outcome.Result)
	a.committed = true
	w.committed = append(w.committed, a)
}

func digits(path []byte) string {
	text := make([]byte, len(path))
	for i, child := range path {
		text[i] = '0' + child
	}
	return string(text)
}
