package batch

import (
	"errors"
	"testing"

	"harbourline.example/calltree/client"
)

func TestABatchWithACommitThatItsRootHasForgottenIsNotKnown(t *testing.T) {
	tally := newTally(2)
	for _, r := range []Result{
		{Line: new(Line), Unapplied: &client.Error{Kind: client.ErrUnknown, Code: client.CodeTooOld}},
		{Line: new(Line), Err: &client.Error{Kind: client.ErrRejected}},
	} {
		tally.add(r)
		if err := tally.verdict(); !errors.Is(err, client.ErrUnknown) || !tally.isFinal() {
			t.Errorf("after %v, the verdict is %v", tally, err)
		}
	}
}

func TestABatchWithACommitThatIsNotAppliedIsNotFinished(t *testing.T) {
	tally := newTally(1)
	tally.add(Result{Line: new(Line), Unapplied: unknown(client.CodePending, errSilence)})
	if err := tally.verdict(); !errors.Is(err, client.ErrUnknown) || tally.isFinal() {
		t.Errorf("after %v, the verdict is %v", tally, err)
	}
}
