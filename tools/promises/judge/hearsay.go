package judge

import (
	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

const withdrawnCode = "withdrawn"

// checkHearsay compares what withdrawals, the gateway and batches said of a call with its certified outcome.
func (j *judge) checkHearsay() {
	commits := map[*record.Call]*commit{}
	for _, c := range j.commits {
		commits[c.Call] = c
	}
	for _, call := range j.Calls {
		c := commits[call]
		committedBy := func(send *record.Send) bool { return c != nil && !c.undecidedAt(send.Saved) }
		if w := call.Withdrawal; w != nil {
			late := w.Outcome.GetStatus() == wire.Status_STATUS_COMMITTED && committedBy(w)
			if stopped := w.Outcome.GetStatus() == wire.Status_STATUS_REJECTED && c == nil; !late && !stopped {
				j.fail(record.Withdrawn, "the withdrawal of %s gave %v %s, and its commit is %v", call.Name(), w.Outcome, w.Reason, c)
			}
		}
		for _, send := range call.Sends {
			// Nothing that is relayed has a cause to be rejected.
			if send.Relay != "" && (send.Verdict == record.Accepted && !committedBy(send) || send.Verdict == record.Rejected) {
				j.fail(record.Relayed, "the %s said that %s was %s: %s", send.Relay, call.Name(), send.Verdict, send.Reason)
			}
		}
	}
}
