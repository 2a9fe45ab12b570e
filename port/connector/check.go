package connector

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/port"
)

// Check tests an outside system against the rules, with no ledger. It places real orders, so it is for a copy with test data. One
// that passes leaves everything where it was, and its ids are none that a ledger draws.
type Check struct {
	Outside Outside
	// Forth are terms that move all that one account has to another, which has nothing. Back are the terms that return it.
	// If they are JSON objects, each try is given an "attempt", as in a port.Call. Otherwise, no two tries are of one attempt.
	Forth, Back []byte
	// Wait is how long a hold is left alone, to see that it stays. The system may be crashed and restarted meanwhile.
	Wait time.Duration
	// Beginning, if it is not nil, is told of each rule before that is tested.
	Beginning func(rule string)
}

// BreachError says which rule a system has broken, or was being tested for when it failed.
type BreachError struct {
	Rule  string
	Cause error
}

func (e *BreachError) Error() string {
	return fmt.Sprintf("the rule is that %s, but %v", e.Rule, e.Cause)
}

func (e *BreachError) Unwrap() error { return e.Cause }

// checkSeries sets the high bits of a check's series, so that its ids come after all of a ledger's, and are in no tally.
const checkSeries = 0xffff << 48

// Run returns a *BreachError for the first rule that is broken. The test data may then be in any state.
func (c Check) Run(ctx context.Context) error {
	t := &trial{Check: c, ctx: ctx, series: checkSeries | rand.Uint64(), states: map[port.ID]port.State{}}
	for _, rule := range rules {
		if c.Beginning != nil {
			c.Beginning(rule.text)
		}
		rule.test(t)
		if t.err != nil {
			return cmp.Or(ctx.Err(), error(&BreachError{rule.text, t.err}))
		}
	}
	return nil
}

// trial is a Check under way. After its first failure, it does nothing more.
type trial struct {
	Check
	ctx    context.Context
	series uint64
	mu     sync.Mutex
	// states has every id, in the furthest state that an answer has shown.
	states map[port.ID]port.State
	err    error
}

// probe is one id of a trial.
type probe struct {
	*trial
	id    port.ID
	terms []byte
}

func (t *trial) forth() probe { return t.draw(t.Forth) }
func (t *trial) back() probe  { return t.draw(t.Back) }

func (t *trial) draw(terms []byte) probe {
	id := port.NewID(t.series, uint64(len(t.states)+1))
	t.states[id] = port.Unknown
	terms, _ = inAttempt(terms, id)
	return probe{t, id, terms}
}

// inAttempt reports false, and leaves terms as they are, unless they are a JSON object.
func inAttempt(terms []byte, attempt port.ID) ([]byte, bool) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(terms, &fields) != nil || len(fields) == 0 {
		return terms, false
	}
	fields["attempt"] = fmt.Appendf(nil, `"%s"`, attempt)
	terms, _ = json.Marshal(fields) // They have just been parsed.
	return terms, true
}

func (t *trial) fail(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.err = cmp.Or(t.err, fmt.Errorf(format, args...))
}

func (t *trial) failed() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.err != nil
}

// send places one order, which must leave its id in one of the wanted states. Like a witness, it repeats one that has no answer.
func (p probe) send(verb port.Verb, what string, want ...port.State) port.Answer {
	ctx, cancel := context.WithTimeout(p.ctx, p.Outside.Pace().Timeout)
	defer cancel()
	var last error
	for ; !p.failed(); sleep(ctx, soonestRepeat) {
		answers, err := p.Outside.Carry(ctx, Page{Orders: []port.Order{{Verb: verb, ID: p.id, Terms: p.terms}}})
		if len(answers) > 0 {
			return p.judge(answers[0], err, what, want)
		}
		if ctx.Err() != nil {
			p.fail("%s has had no answer: %w", what, cmp.Or(last, err, ctx.Err()))
		}
		last = err
	}
	return port.Answer{}
}

func (p probe) judge(answer port.Answer, beside error, what string, want []port.State) port.Answer {
	answer, err := vet(answer)
	switch {
	case slices.Contains(want, answer.State) && err == nil:
	case beside != nil || err != nil:
		p.fail("%s was answered %v: %w", what, answer.State, cmp.Or(beside, err))
	default:
		p.fail("%s was answered %v, and should be %v", what, answer.State, want[0])
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.states[p.id] = max(p.states[p.id], answer.State)
	return answer
}

func (p probe) try(what string, want ...port.State) probe {
	p.send(port.Try, what, want...)
	return p
}

func (p probe) hold() probe { return p.try("a try for what is free", port.Held) }

func (p probe) confirm() probe {
	p.send(port.Confirm, "the confirm of a hold", port.Confirmed)
	return p
}

func (p probe) cancel() probe {
	p.send(port.Cancel, "the cancel of a hold", port.Cancelled)
	return p
}

// tryTwice demands the same answer to the byte, since witnesses must agree on it.
func (p probe) tryTwice(what string, want port.State) probe {
	first, second := p.send(port.Try, what, want), p.send(port.Try, what+", sent again,", want)
	if !bytes.Equal(first.Result, second.Result) || first.Code != second.Code || first.Reason != second.Reason {
		p.fail("%s, sent again, had another result, code or reason", what)
	}
	return p
}

// expectAtRest checks that the asset is where the check found it, that it is free, and that there is no more of it.
func (t *trial) expectAtRest(after string) {
	t.back().try("after "+after+", a try to spend from the empty account", port.Rejected)
	held := t.forth().try("after "+after+", a try for all that should be free", port.Held)
	t.forth().try("after "+after+", a try for more than there should be", port.Busy)
	held.cancel()
}

// atOnce runs a function side by side with itself.
func atOnce(times int, do func(i int)) {
	var all sync.WaitGroup
	for i := range times {
		all.Go(func() { do(i) })
	}
	all.Wait()
}
