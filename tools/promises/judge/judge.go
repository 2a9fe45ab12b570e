// Package judge checks a record against calltree's promises. Of calltree it uses only the message types.
package judge

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// Violation is a broken promise.
type Violation struct {
	Promise  record.Promise
	Evidence string
}

// Report is what a record shows.
type Report struct {
	Violations []Violation
	// Receipts, Blocks and Handovers count what was verified.
	Receipts, Blocks, Handovers int
	// Split and Undone count the commits that cuts have taken from some of their ledgers, and from all.
	Split, Undone int
}

// commit is a call that committed, with the tightest times that any of its submissions gives.
type commit struct {
	*record.Call
	outcome              *wire.Outcome
	sent, saved, applied time.Time
	// decided is the earliest that the decision can have been made.
	decided time.Time
}

func (c *commit) appliedBefore(t time.Time) bool { return !c.applied.IsZero() && c.applied.Before(t) }

// earliest is the moment before which the call was certainly not decided.
func (c *commit) earliest() time.Time {
	if c.sent.After(c.decided) {
		return c.sent
	}
	return c.decided
}

func (c *commit) undecidedAt(t time.Time) bool { return t.Before(c.earliest()) }

// move is a commit's change to one balance. It holds a copy, since a hot balance's moves are gone through many times.
type move struct {
	commit
	change int64
}

type judge struct {
	*record.Record
	Report
	commits   []*commit
	registers map[string]*register
	movers    map[string][]move
	writers   map[string]*commit
	// mostSeats is the size of the largest ledger at the end.
	mostSeats int
}

// Check returns every violation in a record.
func Check(r *record.Record) Report {
	j := &judge{Record: r, registers: map[string]*register{}, movers: map[string][]move{}, writers: map[string]*commit{}}
	if len(r.Cuts) > 0 {
		j.checkReceipts()
		j.checkLosses()
		j.checkFollowed(j.History, j.Followed)
		if j.Observed != nil {
			j.checkFollowed(j.History, j.Observed)
		}
		j.checkTrials()
		j.checkAgreement()
		return j.Report
	}
	j.findCommits()
	j.checkReceipts()
	j.checkOutcomes()
	j.checkHearsay()
	j.checkHistory()
	j.checkRegisters()
	j.checkRehearsals()
	j.checkOverdrafts()
	j.checkReads()
	j.checkListings()
	j.checkBooks()
	j.checkPrivacy()
	j.checkOverdue()
	j.checkPartitions()
	j.checkTrials()
	j.checkEnd()
	return j.Report
}

func (j *judge) fail(promise record.Promise, format string, args ...any) {
	j.Violations = append(j.Violations, Violation{promise, fmt.Sprintf(format, args...)})
}

func (j *judge) checkTrials() {
	for _, trial := range j.Trials {
		if !slices.Contains(trial.Want, trial.Got) {
			j.fail(trial.Promise, "%s: got %q, not one of %q", trial.What, trial.Got, trial.Want)
		}
	}
}

func (j *judge) findCommits() {
	for _, call := range j.Calls {
		c := &commit{Call: call}
		for _, send := range call.Sends {
			c.sent, c.applied = earlier(c.sent, send.Sent), earlier(c.applied, send.Applied)
			if send.Outcome.GetStatus() == wire.Status_STATUS_COMMITTED {
				c.outcome, c.saved = send.Outcome, earlier(c.saved, send.Saved)
			}
		}
		if c.outcome == nil {
			continue
		}
		c.decided = time.UnixMilli(c.outcome.DecidedMs).Add(-maxAhead - j.Slack)
		j.commits = append(j.commits, c)
		for key, change := range call.Plan.Moves {
			j.movers[key] = append(j.movers[key], move{*c, change})
		}
		for key := range call.Plan.Writes {
			if rival := j.writers[key]; rival != nil {
				j.fail(record.Serializable, "%s and %s both took %s", rival.Name(), c.Name(), key)
			}
			j.writers[key] = c
		}
	}
}

// earlier takes the zero time for never.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func sameJSON(a, b string) bool { return a == b || a != "" && b != "" && canonical(a) == canonical(b) }

func canonical(text string) string {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	var value any
	if decoder.Decode(&value) != nil {
		return text
	}
	return fmt.Sprintf("%#v", value)
}
