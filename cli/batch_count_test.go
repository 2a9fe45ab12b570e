package cli

import (
	"errors"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/batch"
	"harbourline.example/calltree/internal/ops/view"
)

func TestABatchWithACommitThatItsRootHasForgottenIsNotKnown(t *testing.T) {
	count := newBatchCount(2)
	for _, r := range []batch.Result{
		{Unapplied: &client.Error{Kind: client.ErrUnknown, Code: client.CodeTooOld}},
		{Err: &client.Error{Kind: client.ErrRejected}},
	} {
		count.add(lineOutcome{Outcome: view.OfCall("d", nil, r.Err, r.Unapplied)}, r)
		if err := count.verdict(); !errors.Is(err, client.ErrUnknown) || !count.isFinal() {
			t.Errorf("after %v, the verdict is %v", count, err)
		}
	}
}
