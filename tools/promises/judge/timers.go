package judge

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// These are from docs/timers.md.
const (
	fallbackSuffix = "-rejected"
	longestFiring  = 160 * time.Second
)

func isFiring(outcome *wire.Outcome) bool { return strings.HasPrefix(first(outcome.GetSigners()), "@") }

// scheduling returns the name of the call that an event says has set a timer, and the id of its firing. From format 8, if one of
// that call's signers is no party, the event's only signer is the contract, and its data has the submitter. The load sets its
// timers on their calls' roots.
func scheduling(e *wire.Event) (setter, id string, found bool) {
	var news struct{ Contract, ID, Submitter string }
	if e.GetName() != "scheduled" || json.Unmarshal(e.Data, &news) != nil {
		return "", "", false
	}
	submitter := first(e.Signers)
	if slices.Equal(e.Signers, []string{"@" + e.Root + ":" + news.Contract}) {
		submitter = news.Submitter
	}
	return submitter + "/" + e.Id, news.ID, true
}

// checkTimers checks that each timer that was set has ended in just one way. It adds the firings to the commits, so that the
// other checks look for their writes, postings and events.
func (j *judge) checkTimers() {
	ids, finals := map[string]string{}, map[string][]*wire.Outcome{}
	for _, entry := range j.History {
		if setter, id, found := scheduling(entry.Event); found {
			ids[setter] = id
		}
		if o := entry.Outcome; isFiring(o) && isFinal(o) {
			finals[o.Id] = append(finals[o.Id], o)
		}
	}
	committed := j.commitsByName()
	j.firedAt = map[string]uint64{}
	for _, timer := range j.Timers {
		if committed[timer.Setter] == nil {
			continue
		}
		id := ids[timer.Setter]
		// A firing that has begun finds its timer gone if the removal gets the lock first.
		overtaken := func(o *wire.Outcome) bool {
			removal := committed[timer.Remover]
			return o.Fault.GetCode() == "not_found" && removal != nil && removal.outcome.Height <= o.Height
		}
		firings, fallbacks := slices.DeleteFunc(finals[id], overtaken), slices.DeleteFunc(finals[id+fallbackSuffix], overtaken)
		delete(finals, id)
		delete(finals, id+fallbackSuffix)
		endings := j.addFirings(timer, timer.Firing, firings) + j.addFirings(timer, timer.Fallback, fallbacks)
		if committed[timer.Remover] != nil {
			endings++
		}
		if endings != 1 || len(firings) > 1 || len(fallbacks) > len(firings) {
			j.fail(record.Fired, "the timer of %s has ended %d times, with %v and %v", timer.Setter, endings, firings, fallbacks)
		}
	}
	for _, outcomes := range finals {
		j.fail(record.Fired, "no commit has set the timer of %v", outcomes[0])
	}
}

func (j *judge) addFirings(timer *record.Timer, plan record.Plan, finals []*wire.Outcome) (commits int) {
	for _, o := range finals {
		if o.StartedMs < timer.Due.UnixMilli() {
			j.fail(record.Fired, "the timer of %s fired %d ms early", timer.Setter, timer.Due.UnixMilli()-o.StartedMs)
		}
		if o.Fault.GetCode() != plan.Doom {
			j.fail(record.Fired, "a firing whose planned fault is %q ended as %v", plan.Doom, o)
		}
		if o.Status == wire.Status_STATUS_COMMITTED {
			commits++
			j.firedAt[timer.Remover] = o.Height
			call := &record.Call{ID: o.Id, Method: o.Method, Signers: o.Signers, Deadline: longestFiring, Plan: plan}
			// No client was waiting to see it saved.
			j.addCommit(&commit{Call: call, outcome: o, saved: time.UnixMilli(o.DecidedMs).Add(time.Hour)})
		}
	}
	return commits
}

// hadFired reports whether a call came too late to remove its timer.
func (j *judge) hadFired(removal *record.Call, send *record.Send) bool {
	height, fired := j.firedAt[removal.Name()]
	return fired && height <= send.Outcome.GetHeight()
}

// lastDeadline is when a hold's tree had to be decided. That is later if a firing, which has longer, was running as it began.
func (j *judge) lastDeadline(hold record.Overdue, usual time.Duration) time.Time {
	began := hold.At.Add(-hold.Age)
	last := began.Add(usual).UnixMilli()
	for _, entry := range j.History {
		if o := entry.Outcome; isFiring(o) && ledgerOf(o.Method) == hold.Root && o.StartedMs <= began.Add(maxBehind).UnixMilli() {
			last = max(last, o.DecidedMs)
		}
	}
	return time.UnixMilli(last)
}

func (j *judge) commitsByName() map[string]*commit {
	named := map[string]*commit{}
	for _, c := range j.commits {
		named[c.Name()] = c
	}
	return named
}
