package judge

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// checkLosses judges a run in which cuts have undone blocks. A call's marks show which ledgers have it in the end. Nothing may be
// lost in silence or by a ledger that was not cut, and each ledger must hold exactly what the calls that it has did there.
func (j *judge) checkLosses() {
	if len(j.Last) == 0 {
		return
	}
	j.checkTimersAcrossCuts()
	last, named := j.Last[0], record.Splits(j.History)
	want, bumps, events := maps.Clone(j.First), map[string]int64{}, map[string]int{}
	for _, call := range j.Calls {
		has := j.holders(call)
		if call.Plan.Impostor {
			continue
		}
		if len(has) > 0 {
			j.checkFate(call, has, named[call.Name()])
		}
		for key, value := range call.Plan.Writes {
			if has[ledgerOf(key)] {
				want[key] = value
			}
		}
		for key, change := range call.Plan.Moves {
			if has[ledgerOf(key)] {
				want[key] = strconv.FormatInt(amount(want[key])+change, 10)
			}
		}
		for _, access := range call.Plan.Accesses {
			if has[ledgerOf(access.Key)] && access.Mode == record.Bump {
				bumps[access.Key]++
			}
		}
		for data, ledger := range call.Plan.Events {
			if has[ledger] || len(has) == 0 { // The first state has the marks of a call that plans none.
				events[ledger+" "+data]--
			}
		}
	}
	for key, value := range last {
		var version record.Version
		if strings.Contains(key, record.RegisterPrefix) && json.Unmarshal([]byte(value), &version) == nil {
			bumps[key] -= version.N
		} else if !sameJSON(value, want[key]) {
			j.fail(record.Atomic, "%s ends as %s, not %q", key, value, want[key])
		}
	}
	for key, value := range want {
		if last[key] == "" {
			j.fail(record.Atomic, "%s has vanished, and should be %s", key, value)
		}
	}
	for key, missing := range bumps {
		if missing != 0 {
			j.fail(record.Atomic, "%s has %+d bumps too many", key, -missing)
		}
	}
	for _, entry := range j.History {
		if entry.Event.GetName() == record.EventName {
			events[entry.Receipt.GetLedger()+" "+string(entry.Event.Data)]++
		}
	}
	for event, surplus := range events {
		if surplus != 0 {
			j.fail(record.Atomic, "event %s is listed %+d times too often", event, surplus)
		}
	}
	for _, read := range j.Reads {
		if strings.Contains(read.Key, record.MarkPrefix) && read.Value != "" && last[read.Key] == "" && !j.wasCut(ledgerOf(read.Key)) {
			j.fail(record.Isolated, "%s was read as %s, and is not in the last state", read.Key, read.Value)
		}
	}
	j.findSurvivors()
	j.checkOverdrafts()
	j.checkOverdue()
	j.checkLostRoots()
	j.checkFeeds()
	j.checkPortAcrossCuts(named)
}

func (j *judge) wasCut(ledger string) bool {
	return slices.ContainsFunc(j.Cuts, func(cut *wire.Header) bool { return cut.Ledger == ledger })
}

// holders says of each ledger that a call marks whether it has the call.
func (j *judge) holders(call *record.Call) map[string]bool {
	has := map[string]bool{}
	for key := range call.Plan.Writes {
		marked := j.Last[0][key] != ""
		if other, met := has[ledgerOf(key)]; met && other != marked {
			j.fail(record.Atomic, "%s has only a part of %s", ledgerOf(key), call.Name())
		}
		has[ledgerOf(key)] = marked
	}
	return has
}

func (j *judge) checkFate(call *record.Call, has map[string]bool, namedBy []string) {
	var on, off []string
	for _, ledger := range slices.Sorted(maps.Keys(has)) {
		if has[ledger] {
			on = append(on, ledger)
		} else {
			off = append(off, ledger)
		}
	}
	root, undone := ledgerOf(call.Method), false
	for _, send := range call.Sends {
		switch status := send.Outcome.GetStatus(); {
		case j.Lost(send.Receipt):
			undone = undone || status == wire.Status_STATUS_COMMITTED
		case status == wire.Status_STATUS_COMMITTED && !has[root] && namedBy == nil:
			j.fail(record.Durable, "%s was committed in a block that was kept, and %s lacks it", call.Name(), root)
		case status == wire.Status_STATUS_REJECTED && on != nil && send.Outcome.GetStanding().GetDroppedBy() == nil:
			j.fail(record.Atomic, "%s was rejected in a block that was kept, and is on %v", call.Name(), on)
		case send.Verdict == record.Unknown && !send.Abandoned && send.Code != "split":
			j.fail(record.Answered, "%s got no outcome: %s", call.Name(), send.Reason)
		}
	}
	switch {
	case on != nil && (call.DryRun || call.Plan.Doom != ""):
		j.fail(record.Atomic, "%s could not commit, and is on %v", call.Name(), on)
	case on != nil && wasOnlyRefused(call) && !j.wasCut(root):
		j.fail(record.Unrun, "%s was only refused, and is on %v", call.Name(), on)
	case on != nil && slices.ContainsFunc(off, func(ledger string) bool { return !j.wasCut(ledger) }):
		j.fail(record.Atomic, "%s is on %v and not on %v, of which one has lost nothing", call.Name(), on, off)
	case on != nil && off != nil:
		j.Split++
		if !slices.Contains(namedBy, root) {
			j.fail(record.Named, "%s is on %v and not on %v, and its root %s does not say so", call.Name(), on, off, root)
		}
	case namedBy != nil && off == nil:
		j.fail(record.Named, "%v call %s split, though all its ledgers have it", namedBy, call.Name())
	case undone && on == nil:
		j.Undone++
	}
}
