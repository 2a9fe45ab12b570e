package cli

import (
	"errors"
	"fmt"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
)

// verdicts is what a file of receipts proves of each call in it. One call may have several, such as a refusal and then a commit.
type verdicts struct {
	order []callName
	// failures has nil for a call that has committed.
	failures map[callName]error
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
		v.failures = map[callName]error{}
	}
	known, seen := v.failures[name]
	if !seen {
		v.order = append(v.order, name)
	}
	if !seen || failure == nil || known != nil && errors.Is(failure, client.ErrRejected) {
		v.failures[name] = failure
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
