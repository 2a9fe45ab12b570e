package judge

import (
	"bytes"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/tools/promises/record"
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

// isBatchsOwn reports whether an outcome is of a call that `batch` makes by itself: the rehearsal of a line, or the mark of a
// file's name, which never commits.
func isBatchsOwn(o *wire.Outcome) bool {
	return o.DryRun && o.Method == record.BatchMethod || o.Method == record.BatchMark && o.Status != wire.Status_STATUS_COMMITTED
}

// checkHistory compares what the ledgers list, attempt by attempt, with what the clients were told.
func (j *judge) checkHistory() {
	listed := map[callKey][]*wire.Outcome{}
	for _, entry := range j.History {
		if entry.Outcome.GetRepeated() || entry.Outcome == nil && entry.Event == nil {
			j.fail(record.Durable, "the history lists what is neither a decision nor an event: %v", entry.Outcome)
		} else if isDecision(entry.Outcome) && !isFiring(entry.Outcome) {
			listed[keyOf(entry.Outcome)] = append(listed[keyOf(entry.Outcome)], entry.Outcome)
		}
	}
	for _, call := range j.Calls {
		key := callKey{call.Signers[0], call.ID, string(intent(call))}
		j.checkAttempts(call, listed[key])
		delete(listed, key)
	}
	for key, outcomes := range listed {
		trial := strings.HasPrefix(key.id, record.TrialPrefix) && outcomes[0].Status == wire.Status_STATUS_REJECTED
		if !trial && slices.ContainsFunc(outcomes, func(o *wire.Outcome) bool { return !isBatchsOwn(o) }) {
			j.fail(record.Certified, "nobody sent %v", outcomes[0])
		}
	}
	j.checkEvents()
	j.checkFollowed(j.History, j.Followed)
	j.checkFollowed(j.MemberHistory, j.MemberFollowed)
	if j.Observed != nil {
		j.checkFollowed(j.History, j.Observed)
	}
}

// checkFollowed checks that following a history gave what reading it afterwards did, in that order and each once.
func (j *judge) checkFollowed(history, live []record.Entry) {
	for i, entry := range history[:min(len(history), len(live))] {
		if followed := live[i]; !proto.Equal(entry.Receipt.GetProof(), followed.Receipt.GetProof()) {
			j.fail(record.Durable, "entry %d was %v%v, and is now %v%v", i, followed.Outcome, followed.Event, entry.Outcome, entry.Event)
			return
		}
	}
	if len(history) != len(live) {
		j.fail(record.Durable, "%d entries were followed, and the history has %d", len(live), len(history))
	}
}

func (j *judge) checkAttempts(call *record.Call, listed []*wire.Outcome) {
	var told []*wire.Outcome
	for _, send := range call.Sends {
		if isDecision(send.Outcome) {
			told = append(told, send.Outcome)
		}
	}
	for _, outcome := range told {
		// A call that takes a used id has no attempt that ran, and a dry run that ran again is listed only the first time.
		rerun := call.DryRun && outcome.Repeated && slices.ContainsFunc(listed, endedBefore(outcome))
		if !slices.ContainsFunc(listed, decidedAs(outcome)) && !call.Plan.Impostor && !rerun && !repeatsWithdrawal(call, outcome) {
			j.fail(record.Durable, "the history lacks %v", outcome)
		}
	}
	if call.DryRun || call.Plan.Impostor {
		return
	}
	j.checkRefusals(call, listed)
	for i, outcome := range listed {
		if outcome.Status == wire.Status_STATUS_COMMITTED && !slices.ContainsFunc(told, decidedAs(outcome)) {
			j.fail(record.Once, "no client was told of %v", outcome)
		}
		if i > 0 && (isFinal(listed[i-1]) || outcome.Attempt <= listed[i-1].Attempt) {
			j.fail(record.Once, "%v was followed by %v", listed[i-1], outcome)
		}
	}
}

// repeatsWithdrawal reports whether an attempt never started, and was told of the very withdrawal that its signer had certified.
func repeatsWithdrawal(call *record.Call, outcome *wire.Outcome) bool {
	if call.Withdrawal == nil || !outcome.Repeated || outcome.StartedMs != 0 {
		return false
	}
	certified := call.Withdrawal.Outcome
	return certified.GetFault().GetCode() == withdrawnCode && certified.Attempt == 0 && certified.Height == outcome.Height &&
		sameDecision(certified, outcome)
}

// endedBefore matches an earlier run of the same attempt that had ended when this one began. A run that is still under way must
// answer a resend itself.
func endedBefore(rerun *wire.Outcome) func(*wire.Outcome) bool {
	return func(first *wire.Outcome) bool {
		return first.Attempt == rerun.Attempt && bytes.Equal(first.Nonce, rerun.Nonce) && first.DecidedMs <= rerun.StartedMs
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
			j.fail(record.Atomic, "%s lists event %s of %s %+d times too often", e.ledger, e.data, e.call, count)
		}
	}
}
