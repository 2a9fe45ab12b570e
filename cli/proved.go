package cli

import (
	"fmt"

	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/wire"
)

// verdicts is what a file of receipts proves of each call in it. One call may have several, such as a refusal and then a commit.
type verdicts struct {
	order []callName
	// failures has nil for a call that has committed.
	failures map[callName]error
	// rejected has the ids under which a call has ended for good. A commit under one of those is of another call.
	rejected map[callName]bool
}

type callName struct{ root, submitter, id string }

func (v *verdicts) consider(entry view.Entry) {
	if entry.Call == nil {
		return
	}
	outcome := entry.Call.Certified
	name, failure := callName{root: entry.Ledger, id: entry.Call.ID}, outcome.Err()
	if len(outcome.Signers) > 0 {
		name.submitter = outcome.Signers[0]
	}
	if entry.Call.DryRun {
		failure = view.ErrDryRun
	}
	if v.failures == nil {
		v.failures, v.rejected = map[callName]error{}, map[callName]bool{}
	}
	_, seen := v.failures[name]
	if !seen {
		v.order = append(v.order, name)
	}
	rejected := outcome.Status == wire.Status_STATUS_REJECTED && !entry.Call.DryRun
	if !v.rejected[name] && (!seen || failure == nil || rejected) {
		v.failures[name], v.rejected[name] = failure, rejected
	}
}

func (v *verdicts) firstFailure() error {
	for _, name := range v.order {
		if err := v.failures[name]; err != nil {
			const format = "the receipts are genuine, but show no commit of call %s: %w\nGive --any-outcome if that is as you expect"
			return fmt.Errorf(format, name.id, err)
		}
	}
	return nil
}
