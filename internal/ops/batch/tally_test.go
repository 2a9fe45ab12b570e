package batch

import (
	"errors"
	"testing"

	"harbourline.example/calltree/client"
)

func TestABatchWithACommitThatItsRootHasForgottenIsNotKnown(t *testing.T) {
	tally := newTally(2, false)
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
	tally := newTally(1, false)
	tally.add(Result{Line: new(Line), Unapplied: unknown(client.CodePending, errSilence)})
	if err := tally.verdict(); !errors.Is(err, client.ErrUnknown) || tally.isFinal() {
		t.Errorf("after %v, the verdict is %v", tally, err)
	}
}

func TestABatchThatAwaitsBookingsIsFinishedOnlyByThem(t *testing.T) {
	for _, c := range []struct {
		unbooked, verdict error
		final             bool
	}{
		{nil, nil, true},
		{unknown(client.CodePending, errSilence), client.ErrUnknown, false},
		{&client.Error{Kind: client.ErrSplit, Code: client.CodeSplit}, client.ErrSplit, true},
	} {
		tally := newTally(1, true)
		shown := tally.add(Result{Line: new(Line), Unbooked: c.unbooked})
		if err := tally.verdict(); !errors.Is(err, c.verdict) || tally.isFinal() != c.final || shown.Booked != (c.unbooked == nil) {
			t.Errorf("after %v, the verdict is %v", tally, err)
		}
	}
}
