package judge

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// findSurvivors takes for commits the parts of calls that the ledgers have after the cuts. A part counts as saved when a block
// that was kept said so, or else once the run is over.
func (j *judge) findSurvivors() {
	const longestRun = 24 * time.Hour
	for _, call := range j.Calls {
		part, has := *call, map[string]bool{}
		part.Plan.Writes, part.Plan.Moves = maps.Clone(call.Plan.Writes), maps.Clone(call.Plan.Moves)
		maps.DeleteFunc(part.Plan.Writes, func(key, _ string) bool { return j.Last[0][key] == "" })
		for key := range part.Plan.Writes {
			has[ledgerOf(key)] = true
		}
		if len(has) == 0 && !j.tookFreedID(call) {
			continue
		}
		maps.DeleteFunc(part.Plan.Moves, func(key string, _ int64) bool { return !has[ledgerOf(key)] })
		part.Plan.Events, part.Plan.Accesses = maps.Clone(call.Plan.Events), slices.Clone(call.Plan.Accesses)
		maps.DeleteFunc(part.Plan.Events, func(_, ledger string) bool { return !has[ledger] })
		part.Plan.Accesses = slices.DeleteFunc(part.Plan.Accesses, func(a record.Access) bool { return !has[ledgerOf(a.Key)] })
		c := &commit{Call: &part}
		for _, send := range call.Sends {
			c.sent = earlier(c.sent, send.Sent)
			if send.Outcome.GetStatus() == wire.Status_STATUS_COMMITTED && !j.Lost(send.Receipt) {
				c.saved, c.applied = earlier(c.saved, send.Saved), earlier(c.applied, send.Applied)
			}
		}
		c.saved = earlier(c.saved, cmp.Or(c.sent, origin).Add(longestRun))
		j.addCommit(c)
	}
}

// tookFreedID reports whether an impostor has committed under an id that cuts had freed: no ledger has any part of the call that
// had the id, and every block that said that it had committed is lost.
func (j *judge) tookFreedID(call *record.Call) bool {
	stands := func(send *record.Send) bool {
		return send.Outcome.GetStatus() == wire.Status_STATUS_COMMITTED && !j.Lost(send.Receipt)
	}
	if !call.Plan.Impostor || !slices.ContainsFunc(call.Sends, stands) {
		return false
	}
	owner := j.callsByName()[call.Name()]
	return owner != nil && !j.kept(owner.Plan) && !slices.ContainsFunc(owner.Sends, stands)
}

// afterCuts puts off the time at which a hold is due until its ledger and its root have resumed, since a cut may bring back a
// hold that a lost block had released.
func (j *judge) afterCuts(hold record.Overdue, due time.Time) time.Time {
	for _, fault := range j.Faults {
		if (does(fault, "resume", hold.Ledger) || does(fault, "resume", hold.Root)) &&
			fault.Began.Before(hold.At.Add(maxBehind)) && fault.Done.After(due) {
			due = fault.Done
		}
	}
	return due
}

// afterGuesses puts it off further, for the very hold that operators had to guess, once its root has been cut.
func (j *judge) afterGuesses(hold record.Overdue, due time.Time) time.Time {
	rootWasCut := slices.ContainsFunc(j.Faults, func(fault record.Fault) bool {
		return does(fault, "resume", hold.Root) && fault.Began.Before(hold.At.Add(maxBehind))
	})
	for _, guess := range j.Guesses {
		same := guess.Ledger == hold.Ledger && guess.Root == hold.Root && guess.Since.Equal(hold.At.Add(-hold.Age))
		if same && rootWasCut && guess.Done.After(due) {
			due = guess.Done
		}
	}
	return due
}

// does reports whether a fault is some step of the runbook for a ledger.
func does(fault record.Fault, step, ledger string) bool {
	names, is := strings.CutPrefix(fault.Command, step+" ")
	return is && slices.Contains(strings.Fields(names), ledger)
}

// checkLostRoots demands that an outcome with no method, which is learnt from peers after a cut, is from the call's root.
func (j *judge) checkLostRoots() {
	entries, rooted := slices.Concat(j.History, j.MemberHistory, j.Followed, j.Observed), map[[2]string]bool{}
	for _, call := range j.Calls {
		rooted[[2]string{ledgerOf(call.Method), call.ID}] = true
		for _, send := range call.Sends {
			entries = append(entries, record.Entry{Outcome: send.Outcome, Receipt: send.Receipt})
		}
	}
	for _, entry := range entries {
		o, by := entry.Outcome, entry.Receipt.GetLedger()
		if o != nil && o.Method == "" && !rooted[[2]string{by, o.Id}] && !strings.HasPrefix(first(o.Signers), "@"+by+":") {
			j.fail(record.Certified, "%s gives an outcome of %s, and is not its root", by, o.Id)
		}
	}
}
