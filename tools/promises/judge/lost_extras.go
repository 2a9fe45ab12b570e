package judge

import (
	"maps"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// kept reports whether any ledger has a part of a plan in the end.
func (j *judge) kept(plan record.Plan) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(plan.Writes)), func(key string) bool { return j.Last[0][key] != "" })
}

func (j *judge) callsByName() map[string]*record.Call {
	named := map[string]*record.Call{}
	for _, call := range j.Calls {
		if !call.Plan.Impostor {
			named[call.Name()] = call
		}
	}
	return named
}

// checkTimersAcrossCuts checks that each timer has ended in one way, or in at most one if a cut has lost its setting. It adds the
// firings that any ledger has kept to the calls, so that each must be whole or named as split.
func (j *judge) checkTimersAcrossCuts() {
	calls, writers, commits := j.callsByName(), map[string]string{}, map[string]*wire.Outcome{}
	for _, feed := range j.Feeds {
		for _, deal := range feed.Deals {
			for key := range deal.Records {
				if feed.Asker == record.Auditor {
					writers[key] = deal.Call
				}
			}
		}
	}
	for _, entry := range j.History {
		if o := entry.Outcome; o.GetStatus() == wire.Status_STATUS_COMMITTED && o.StartedMs != 0 {
			commits[first(o.Signers)+"/"+o.Id] = o
		}
	}
	for _, timer := range j.Timers {
		setter, endings := calls[timer.Setter], 0
		if remover := calls[timer.Remover]; remover != nil && j.kept(remover.Plan) {
			endings++
		}
		for _, plan := range []record.Plan{timer.Firing, timer.Fallback} {
			if !j.kept(plan) {
				continue
			}
			endings++
			var name string
			for key := range plan.Writes {
				name = max(name, writers[key])
			}
			signer, id, _ := strings.Cut(name, "/")
			j.Calls = append(j.Calls, &record.Call{ID: id, Method: setter.Method, Signers: []string{signer}, Plan: plan})
			if firing := commits[name]; firing != nil {
				j.checkFiringTime(timer, commits[timer.Setter], firing)
			}
		}
		if endings > 1 || endings == 0 && j.kept(setter.Plan) {
			j.fail(record.Fired, "the timer of %s has ended %d times", timer.Setter, endings)
		}
	}
}

// checkFiringTime checks that a timer has not fired before it was due, nor between a later cut and the release that followed.
func (j *judge) checkFiringTime(timer *record.Timer, setting, firing *wire.Outcome) {
	root, started := ledgerOf(firing.Method), time.UnixMilli(firing.StartedMs)
	if started.Before(timer.Due) {
		j.fail(record.Fired, "the timer of %s fired %v early", timer.Setter, timer.Due.Sub(started))
	}
	held := false
	for _, fault := range j.Faults {
		switch {
		case does(fault, "resume", root) && fault.Began.Before(started):
			held = held || time.UnixMilli(setting.GetDecidedMs()).Before(fault.Began)
		case does(fault, "release", root) && fault.Began.Before(started.Add(maxBehind)):
			held = false
		}
	}
	if held {
		j.fail(record.Fired, "the timer of %s fired after a cut, before its release", timer.Setter)
	}
}

// checkPortAcrossCuts checks that the outside system has paid each deal that the port's ledger has, once, and none that never
// committed. Only a cut of that ledger excuses a payment that it lacks, or an order that contradicts another.
func (j *judge) checkPortAcrossCuts(splits map[string][]string) {
	calls, holds := j.callsByName(), map[string][]*record.OutsideHold{}
	for id, hold := range j.Outside {
		if hold.Ended.IsZero() {
			j.fail(record.Matched, "the hold %s has not ended: %+v", id, *hold)
		}
		holds[hold.Label] = append(holds[hold.Label], hold)
	}
	for _, payment := range j.Payments {
		call, paid := calls[payment.Call], 0
		for _, hold := range holds[payment.Label] {
			if hold.Confirmed {
				paid++
			}
			if hold.Contradicted && !j.wasCut(payment.Ledger) {
				j.fail(record.Matched, "a hold of %s was given two endings", payment.Call)
			}
		}
		has, split := j.holders(call)[payment.Ledger], splits[payment.Call] != nil
		committed := j.kept(call.Plan) || slices.ContainsFunc(call.Sends, func(send *record.Send) bool {
			return send.Outcome.GetStatus() == wire.Status_STATUS_COMMITTED
		})
		told := slices.ContainsFunc(call.Sends, func(send *record.Send) bool {
			return send.Outcome.GetStatus() == wire.Status_STATUS_COMMITTED && !j.Lost(send.Receipt)
		})
		switch {
		case paid > 1, paid == 0 && has && !split:
			j.fail(record.Matched, "%s has committed, and was paid %d times outside", payment.Call, paid)
		case paid == 1 && !has && (!committed || !j.wasCut(payment.Ledger)):
			j.fail(record.Matched, "%s was paid outside, and its deal has not committed", payment.Call)
		case paid == 0 && !payment.Booked.IsZero():
			j.fail(record.Matched, "%s is called booked, and was not paid outside", payment.Call)
		case has && told && !split && payment.Booked.IsZero():
			j.fail(record.Matched, "%s was paid outside, and is not called booked", payment.Call)
		}
	}
}
