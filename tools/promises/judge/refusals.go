package judge

import (
	"slices"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// cannotHaveRun reports whether a submission was refused. A batch's refusal says nothing of its first run, which was killed.
func cannotHaveRun(send *record.Send) bool {
	return send.Verdict == record.Refused && send.Relay != record.BatchRelay
}

func wasOnlyRefused(call *record.Call) bool {
	return len(call.Sends) > 0 && !slices.ContainsFunc(call.Sends, func(send *record.Send) bool { return !cannotHaveRun(send) })
}

// checkRefusals checks that a call which was only ever refused has had no attempt after the last that a client was told of. So
// one that never left its client is in no history.
func (j *judge) checkRefusals(call *record.Call, listed []*wire.Outcome) {
	relayed := func(send *record.Send) bool { return send.Relay != "" }
	if !wasOnlyRefused(call) || call.Withdrawal != nil || slices.ContainsFunc(call.Sends, relayed) {
		return
	}
	var told uint32
	for _, send := range call.Sends {
		told = max(told, send.Outcome.GetAttempt())
	}
	for _, outcome := range listed {
		if outcome.Attempt > told {
			j.fail(record.Unrun, "%s was refused after attempt %d, and its root lists %v", call.Name(), told, outcome)
		}
	}
}
