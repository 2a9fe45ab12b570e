// Package judge checks a record against calltree's promises. Of calltree it uses only the message types.
package judge

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbourline.example/calltree/internal/scenario/serial"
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

// commit is a call that committed, with the tightest times that any of its submissions gives, but for refused ones.
type commit struct {
	*record.Call
	outcome              *wire.Outcome
	sent, saved, applied time.Time
	// decided is the earliest that the decision can have been made.
	decided time.Time
	// place is what the serial order knows of it.
	place serial.Commit
}

func (c *commit) appliedBefore(t time.Time) bool { return !c.applied.IsZero() && c.applied.Before(t) }

func (c *commit) undecidedAt(t time.Time) bool { return t.Before(c.sent) || t.Before(c.decided) }

// origin is any moment. Times are counted from it so that they keep to the monotonic clock.
var origin = time.Now()

func ms(t time.Time) float64 { return float64(t.Sub(origin)) / float64(time.Millisecond) }

type judge struct {
	*record.Record
	Report
	commits   []*commit
	order     serial.Order
	registers map[string]*register
	balances  map[string]*balance
	writers   map[string]*commit
	// firedAt is the height at which each timer's firing committed, by the call that was to remove it.
	firedAt map[string]uint64
	// mostSeats is the size of the largest ledger at the end.
	mostSeats int
}

func newJudge(r *record.Record) *judge {
	own := *r // Firings are added to its calls.
	own.Calls = slices.Clip(r.Calls)
	return &judge{Record: &own, registers: map[string]*register{}, balances: map[string]*balance{}, writers: map[string]*commit{}}
}

// Check returns every violation in a record.
func Check(r *record.Record) Report {
	j := newJudge(r)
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
	j.checkTimers()
	j.checkOrder()
	j.checkReceipts()
	j.checkOutcomes()
	j.checkHearsay()
	j.checkHistory()
	j.checkRehearsals()
	j.checkReads()
	j.checkListings()
	j.checkBooks()
	j.checkFeeds()
	j.checkPort()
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
			if !cannotHaveRun(send) {
				c.sent, c.applied = earlier(c.sent, send.Sent), earlier(c.applied, send.Applied)
			}
			if send.Outcome.GetStatus() == wire.Status_STATUS_COMMITTED {
				c.outcome, c.saved = send.Outcome, earlier(c.saved, send.Saved)
			}
		}
		if c.outcome != nil {
			j.addCommit(c)
		}
	}
}

func (j *judge) addCommit(c *commit) {
	c.decided = time.UnixMilli(c.outcome.GetDecidedMs()).Add(-maxAhead - j.Slack)
	j.commits = append(j.commits, c)
	c.place = serial.Commit{Name: c.Name(), Known: true, Times: serial.Times{
		SentMs: ms(c.sent), EarliestMs: max(ms(c.sent), ms(c.decided)), SavedMs: ms(c.saved), AppliedMs: ms(c.applied),
	}}
	if c.applied.IsZero() {
		c.place.AppliedMs = math.Inf(1)
	}
	j.order.Add(&c.place)
	for key, change := range c.Plan.Moves {
		b := j.balance(key)
		b.Move(&c.place, serial.AmountOf(change))
		b.movers = append(b.movers, c)
	}
	for label, log := range c.Plan.Appends {
		j.writers[log+strconv.Quote(label)] = c
	}
	for key := range c.Plan.Writes {
		if rival := j.writers[key]; rival != nil {
			j.fail(record.Serializable, "%s and %s both took %s", rival.Name(), c.Name(), key)
		}
		j.writers[key] = c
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
