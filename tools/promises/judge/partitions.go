package judge

import (
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/tools/promises/record"
)

// suspectedWithin is from docs/design/protocol.md.
const suspectedWithin = 6 * time.Second

func ledgerOf(name string) string {
	ledger, _, _ := strings.Cut(name, "/")
	return ledger
}

// writesOn reports whether a ledger is certainly one of a call's holders.
func writesOn(call *record.Call, ledger string) bool {
	for key := range call.Plan.Writes {
		if ledgerOf(key) == ledger {
			return true
		}
	}
	return false
}

// checkOverdue knows of no fault but cuts. Once a hold's deadline has passed, one commit from its root carries the
// holder's notice there, and a second brings the abort back, since nothing overtakes within a stream.
func (j *judge) checkOverdue() {
	var deadline time.Duration
	for _, call := range j.Calls {
		deadline = max(deadline, call.Deadline)
	}
	late := map[[2]string][]string{}
	for _, hold := range j.Overdue {
		due := j.afterGuesses(hold, j.afterCuts(hold, j.lastDeadline(hold, deadline).Add(maxBehind)))
		link := [2]string{hold.Root, hold.Ledger}
		seen := hold.At.Add(-maxAhead - j.Slack)
		if slices.Contains(late[link], hold.Validator) || !j.roundTrip(link, j.roundTrip(link, due)).Before(seen) {
			continue
		}
		late[link] = append(late[link], hold.Validator)
		if len(late[link]) > faulty(hold.Seats) {
			j.fail(record.Released, "a hold outlasted two round trips to its root: %+v", hold)
		}
	}
}

// roundTrip returns when the first commit was applied that was sent after a time, from a root to a holder. If there
// was none, that is an hour later.
func (j *judge) roundTrip(link [2]string, after time.Time) time.Time {
	first := after.Add(time.Hour)
	for _, c := range j.commits {
		if c.sent.After(after) && c.appliedBefore(first) && ledgerOf(c.Method) == link[0] && writesOn(c.Call, link[1]) {
			first = c.applied
		}
	}
	return first
}

// checkPartitions checks that while a ledger was missing for long, calls were refused in its name and the others went on.
func (j *judge) checkPartitions() {
	for i := 1; i < len(j.Faults); i++ {
		missing, isolated := strings.CutPrefix(j.Faults[i-1].Command, "isolate ")
		from, to := j.Faults[i-1].Done, j.Faults[i].Began
		if !isolated || to.Sub(from) < suspectedWithin {
			continue
		}
		if !j.named(missing, from, from.Add(suspectedWithin)) {
			j.fail(record.Contained, "no other ledger refused a call in the name of %s within %v", missing, suspectedWithin)
		}
		if !slices.ContainsFunc(j.commits, func(c *commit) bool {
			return c.sent.After(from.Add(to.Sub(from)/2)) && c.appliedBefore(to) && len(c.Plan.Moves) > 0
		}) {
			j.fail(record.Contained, "no money crossed ledgers in the second half of the time for which %s was missing", missing)
		}
	}
}

func (j *judge) named(missing string, from, to time.Time) bool {
	return slices.ContainsFunc(j.Calls, func(call *record.Call) bool {
		return ledgerOf(call.Method) != missing && slices.ContainsFunc(call.Sends, func(send *record.Send) bool {
			return send.Code == "unavailable" && send.Outcome.GetFault().GetLedger() == missing &&
				send.Saved.After(from) && send.Saved.Before(to)
		})
	})
}
