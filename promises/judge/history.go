package judge

import (
	"slices"

	"harbourline.example/calltree/promises/record"
	"harbourline.example/calltree/wire"
)

type callKey struct{ submitter, id, intent string }

func keyOf(outcome *wire.Outcome) callKey {
	return callKey{submitter: first(outcome.Signers), id: outcome.Id, intent: string(outcome.Intent)}
}

func first(signers []string) string {
	if len(signers) == 0 {
		return ""
	}
	return signers[0]
}

// checkHistory compares what the ledgers list, attempt by attempt, with what the clients were told.
func (j *judge) checkHistory() {
	listed := map[callKey][]*wire.Outcome{}
	for _, entry := range j.History {
		if entry.Outcome != nil && !entry.Outcome.Repeated {
			listed[keyOf(entry.Outcome)] = append(listed[keyOf(entry.Outcome)], entry.Outcome)
		}
	}
	for _, call := range j.Calls {
		key := callKey{call.Signers[0], call.ID, string(intent(call))}
		j.checkAttempts(call, listed[key])
		delete(listed, key)
	}
	for _, outcomes := range listed {
		j.fail(Certified, "nobody sent %v", outcomes[0])
	}
	j.checkEvents()
	j.checkPrivacy()
}

func (j *judge) checkAttempts(call *record.Call, listed []*wire.Outcome) {
	var told []*wire.Outcome
	for _, send := range call.Sends {
		if send.Outcome != nil {
			told = append(told, send.Outcome)
		}
	}
	for _, outcome := range told {
		// A call that takes a used id has no attempt that ran.
		if !slices.ContainsFunc(listed, decidedAs(outcome)) && call.Plan.Doom != "invalid" {
			j.fail(Durable, "the history lacks %v", outcome)
		}
	}
	if call.DryRun || call.Plan.Doom == "invalid" {
		return
	}
	for i, outcome := range listed {
		if outcome.Status == wire.Status_STATUS_COMMITTED && !slices.ContainsFunc(told, decidedAs(outcome)) {
			j.fail(Once, "no client was told of %v", outcome)
		}
		if i > 0 && (isFinal(listed[i-1]) || outcome.Attempt <= listed[i-1].Attempt) {
			j.fail(Once, "%v was followed by %v", listed[i-1], outcome)
		}
	}
}

func decidedAs(outcome *wire.Outcome) func(*wire.Outcome) bool {
	return func(other *wire.Outcome) bool {
		return other.Attempt == outcome.Attempt && sameDecision(outcome, other)
	}
}

func (j *judge) checkEvents() {
	type event struct{ ledger, call, data string }
	surplus := map[event]int{}
	for _, entry := range j.History {
		if e := entry.Event; e.GetName() == record.EventName {
			surplus[event{entry.Receipt.GetLedger(), first(e.Signers) + "/" + e.Id, string(e.Data)}]++
		}
	}
	for _, c := range j.commits {
		for data, ledger := range c.Plan.Events {
			surplus[event{ledger, c.Name(), data}]--
		}
	}
	for e, count := range surplus {
		if count != 0 {
			j.fail(Atomic, "%s lists event %s of %s %+d times too often", e.ledger, e.data, e.call, count)
		}
	}
}

func (j *judge) checkPrivacy() {
	signed := func(entry record.Entry) bool {
		return slices.Contains(entry.Outcome.GetSigners(), j.Member) || slices.Contains(entry.Event.GetSigners(), j.Member)
	}
	missing := 0
	for _, entry := range j.History {
		if signed(entry) {
			missing++
		}
	}
	for _, entry := range j.MemberHistory {
		if signed(entry) {
			missing--
		} else {
			j.fail(Private, "%s was shown %v%v", j.Member, entry.Outcome, entry.Event)
		}
	}
	if missing != 0 {
		j.fail(Durable, "%s was shown %d fewer of its entries than the auditor", j.Member, missing)
	}
	for _, status := range j.Statuses {
		if status.Signed && status.Status != wire.Status_STATUS_COMMITTED {
			j.fail(Durable, "%s had committed, and is now %v", status.Call, status.Status)
		}
		if !status.Signed && status.Status != wire.Status_STATUS_UNKNOWN {
			j.fail(Private, "a stranger learnt that %s is %v", status.Call, status.Status)
		}
	}
}
