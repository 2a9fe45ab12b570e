package batch

import (
	"errors"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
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

func TestALineOrANameThatWaitsForAPortIsNotGivenUp(t *testing.T) {
	why := &wire.Fault{Code: "unavailable", Cause: string(reason.PortMayHavePaid), Details: []string{"a/core"}}
	outcome := stated("a", &wire.Outcome{Status: wire.Status_STATUS_TOO_OLD, Standing: &wire.Outcome{Fault: why}})
	tally := newTally(1, false)
	tally.add(Result{Line: new(Line), Outcome: outcome, Err: outcome.Err()})
	if tally.isFinal() {
		t.Error("the run counts as finished")
	}
	for _, err := range []error{tally.verdict(), claim{}.tooOld(owner{"a", "x"}, outcome)} {
		if !errors.Is(err, client.ErrUnknown) || !strings.Contains(err.Error(), "a/core") || !strings.Contains(err.Error(), runAgain) {
			t.Errorf("the advice is %v", err)
		}
	}
}
