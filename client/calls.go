package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/google/btree"

	"harbourline.example/calltree/client/internal/courier"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const (
	// flightsPerLedger bounds a client's memory. Further calls are refused as overloaded.
	flightsPerLedger = 500_000
	// signedTogether is how many calls one goroutine signs.
	signedTogether = 4096
	// A call whose signer has taken stallAfter makes way for its submitter's others.
	stallAfter = time.Second
)

// calls are the flights to one ledger.
type calls struct {
	route *route
	// swept is how many had begun at the last sweep, and newPerSweep the mean difference over about a second.
	begun, swept uint64
	newPerSweep  float64
	flights      map[flightKey]*flight
	// applying has the flight that has committed under each id, even if it is a rival.
	applying map[flightKey]*flight
	// strangers wait for a flight of the same call under other keys: see strangers.go.
	strangers map[*flight][]*flight
	heard     heard
	resting   *btree.BTreeG[*flight]
	// slow has the flights that wait for a key which is not in memory, and since when.
	slow  map[*flight]time.Time
	lanes map[string]*callLane
	// quiet is how long the ledger has given no sign of life. lookedAt is when that last had the flights looked at.
	quiet    time.Duration
	lookedAt time.Time
	// reportedAt is when the validator was last told of the lanes' backlogs.
	reportedAt time.Time
	// While it is returning, only allowance more attempts may begin before the next sweep.
	returning bool
	allowance int
	absence   absence
	outages   outages
	toSign    []*flight
	closed    bool
}

func newCalls(r *route) calls {
	return calls{
		route:     r,
		flights:   map[flightKey]*flight{},
		applying:  map[flightKey]*flight{},
		strangers: map[*flight][]*flight{},
		heard:     heard{commits: map[flightKey]heardCommit{}},
		resting:   newBacklog[*flight](),
		slow:      map[*flight]time.Time{},
		lanes:     map[string]*callLane{},
		outages:   outages{},
	}
}

func (c *calls) busy() bool     { return len(c.flights) > 0 }
func (c *calls) unsigned() bool { return len(c.toSign) > 0 }

func (c *calls) add(now time.Time, f *flight) {
	// Only the ledger can say which of two different calls has an id, so both are sent.
	first := c.flights[f.key()]
	f.rival = first != nil && first.intent != f.intent || f.dryNonce == nil && c.flights[f.rivalKey()] != nil
	key := f.key()
	if first := c.flights[key]; first != nil {
		if first.waiters[0].keys == f.waiters[0].keys {
			first.join(f)
		} else {
			c.strangers[first] = append(c.strangers[first], f)
		}
		return
	}
	if len(c.flights) >= flightsPerLedger {
		f.waiters[0].saved(nil, c.route.unsent(0))
		return
	}
	if c.lanes[key.submitter] == nil {
		c.lanes[key.submitter] = newLane[*flight, *flight](leastCalls)
	}
	if !c.busy() {
		c.absence.end(now) // Its silence has meant nothing so far.
	}
	c.begun++
	f.calls, f.lane, f.ticket, c.flights[key] = c, c.lanes[key.submitter], ticket{due: f.waiters[0].retryUntil, number: c.begun}, f
	c.admit(now, f)
}

// join lets a second submission of a call wait for the first. That keeps its own expiry, version and patience, so the
// second shares only an ending that would have been its own too, and otherwise takes its turn afterwards.
func (f *flight) join(second *flight) {
	if f.stage != applying {
		f.successors = append(f.successors, second)
		return
	}
	f.waiters = append(f.waiters, second.waiters[0])
	second.waiters[0].saved(f.outcome, nil)
}

// succeed passes a flight's failure on to the submissions that were waiting for it, or begins them.
func (c *calls) succeed(f *flight, outcome *Outcome, err error) {
	// A rejection from before the contract ran, as for a wrong key, may have been about the submission and not the call.
	final := outcome != nil && errors.Is(err, ErrRejected) && outcome.ContractVersion != 0
	// With the way to the ledger shut, a successor would be refused as not sent, although this flight may have committed the call.
	_, atCut := errors.AsType[*receipt.UnacceptedError](err)
	shut := c.closed || atCut
	for i, next := range f.successors {
		// The ledger's refusal may be older than a submission that came after it was asked for, and the call may have committed since.
		answers := outcome == nil || i < f.askedFor && !request.MissesCut(outcome.Outcome, next.draft.call.Cut)
		shared := errors.Is(err, ErrRefused) && answers
		if now := time.Now(); final || shut || shared && !next.patientAt(now) {
			next.waiters[0].saved(outcome, err)
		} else {
			next.rival = false
			c.add(now, next)
		}
	}
	c.beginStrangers(f, err)
}

func (c *calls) begin(f *flight) {
	f.enter(signing)
	if w := f.waiters[0]; w.once { // It has had its turn, and gets no second.
		w.retryUntil = time.Time{}
	}
	c.allowance--
	f.lane.kept--
	c.toSign = append(c.toSign, f)
}

// sign works off the loop, since a key may be in an HSM.
func (c *calls) sign(now time.Time) {
	for _, f := range c.toSign {
		if slices.ContainsFunc(f.keys, mayBeSlow) {
			c.slow[f] = now
		}
	}
	for batch := range slices.Chunk(c.toSign, signedTogether) {
		go signAttempts(batch, func(done []*envelope) {
			c.route.loop.Rush(func(now time.Time) {
				for _, e := range done {
					c.send(now, e.flight, e.signed, cmp.Or(e.errs...))
				}
			})
		})
	}
	c.toSign = nil
}

func (c *calls) send(now time.Time, f *flight, signed []byte, err error) {
	switch {
	case f.stage == ended:
	case err != nil:
		f.abandon(CodeSigner, err)
	default:
		if f.dryNonce != nil {
			signed = request.WithNonce(signed, f.dryNonce)
		}
		f.attempt, f.signed = f.attempt+1, signed
		f.send(now, signed)
	}
}

func (c *calls) decided(now time.Time, statement receipt.Statement) {
	outcome := statement.GetOutcome()
	if len(outcome.Signers) == 0 {
		return
	}
	f := c.flights[flightKey{outcome.Signers[0], outcome.Id, string(outcome.Nonce)}]
	if f == nil {
		f = c.flights[flightKey{outcome.Signers[0], outcome.Id, ""}]
	}
	if f == nil || string(f.intent[:]) != string(outcome.Intent) {
		f = c.flights[flightKey{outcome.Signers[0], outcome.Id, string(outcome.Intent)}]
	}
	if f != nil && statement.Header().Height > f.waiters[0].after {
		decided := &Outcome{Outcome: outcome, Statement: statement, SentAt: f.sentAt, openingKey: f.draft.openingKey}
		if outcome.Repeated {
			c.heard.complete(decided)
		}
		f.decided(now, decided)
		c.release(now, f.lane)
	}
}

func (c *calls) applied(applied *wire.Applied) {
	key := flightKey{applied.Submitter, applied.Id, ""}
	delete(c.heard.commits, key)
	if f := c.applying[key]; f != nil {
		f.finish(applied.DroppedBy, nil)
	}
}

func (c *calls) sweep(now time.Time) {
	c.newPerSweep += (float64(c.begun-c.swept) - c.newPerSweep) * courier.Tick.Seconds()
	c.swept = c.begun
	c.outages.sweep(c.newPerSweep)
	c.paceReturn()
	c.heard.sweep(now)
	var due []*flight
	for f := range c.resting.Ascend {
		if !f.patientAt(now) || !now.Before(f.retryAt) && c.outages.allow(now, f) {
			due = append(due, f)
		}
	}
	for _, f := range due {
		if f.patientAt(now) {
			c.admit(now, f)
		} else {
			f.giveUp(now, nil)
		}
	}
	for f, since := range c.slow {
		switch waited := now.Sub(since); {
		case waited > DefaultPatience && !f.patientAt(now):
			f.abandon(CodeSigner, errSignerSilent)
		case waited > stallAfter:
			f.enter(stalled)
		}
	}
	undecided := 0
	for _, l := range c.lanes {
		c.release(now, l)
		undecided += l.open
	}
	c.absence.sweep(now, undecided)
}

func (c *calls) close() {
	c.closed = true
	for _, f := range c.flights {
		if f.mayHaveCommitted() {
			f.abandon(contract.Unavailable, errClosed)
		} else {
			f.giveUp(time.Now(), refused(contract.Unavailable, c.route.ledger, errClosed))
		}
	}
}
