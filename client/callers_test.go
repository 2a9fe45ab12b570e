package client_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/batch"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// These are tests of the client's callers that need a scripted ledger.

func TestASplitThatIsLearntWhileWaitingIsInTheReceipt(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.with(func() { s.slowApply = true })
	c := s.client()
	must(c.Submit(pay("d", alice)).Saved(patient(t)))
	s.with(func() { s.outcomes["alice/d"].DroppedBy = []string{"tax"} })
	// This joins the wait of the first submission, whose outcome is from before the split.
	shown, certified, _ := view.Follow(patient(t), c, pay("d", alice), true)
	if proved := certified.Statement.GetOutcome(); shown.Outcome != view.Split || len(proved.DroppedBy) != 1 {
		t.Errorf("the call is %s, and its receipt proves %v", shown.Outcome, proved)
	}
}

func TestABatchNamesTheLedgersThatDroppedALine(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.with(func() { s.slowApply = true })
	sender := batch.Sender{Client: s.client(), Keys: map[string]client.Signer{"alice": alice}, Parallel: 1}
	sender.Progress = func() error {
		s.with(func() {
			if saved := s.outcomes["alice/d"]; saved != nil {
				saved.DroppedBy, saved.Standing = []string{"tax"}, &wire.Outcome{DroppedBy: []string{"bank"}}
			}
		})
		return nil
	}
	lines := []*batch.Line{{Number: 1, ID: "d", Method: "cash/bank.pay", Signers: []string{"alice"}}}
	err := sender.Send(patient(t), lines, func(r batch.Result) error {
		if shown := view.OfCall(r.ID, r.Outcome, r.Err, r.Unapplied); shown.Outcome != view.Split || len(shown.DroppedBy) != 1 {
			t.Errorf("the line is %s, and was dropped by %v", shown.Outcome, shown.DroppedBy)
		} else if !strings.Contains(shown.Unapplied, "bank") {
			t.Errorf("the line does not name the ledger that has not answered: %q", shown.Unapplied)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestABlockedOutputIsNotTheLedgersSilence(t *testing.T) {
	t.Parallel()
	synctest.Test(t, blockTheOutputOfABatch)
}

func blockTheOutputOfABatch(t *testing.T) {
	const silence = 5 * time.Second
	var lines []*batch.Line
	for n := range 3 {
		lines = append(lines, &batch.Line{Number: n + 1, ID: fmt.Sprint(n), Method: "cash/bank.pay", Signers: []string{"alice"}})
	}
	keys := map[string]client.Signer{"alice": alice}
	s := newScriptOn(t, listenInMemory)
	// An answer takes a moment, so that the batch looks at its clock before the next one comes.
	for _, d := range s.doors {
		d.take = func(requests []pool.Request) bool {
			time.AfterFunc(10*time.Millisecond, func() { s.order(requests) })
			return true
		}
	}
	sender := batch.Sender{Client: s.client(), Keys: keys, Parallel: 1, Silence: silence}
	err := sender.Send(patient(t), lines, func(r batch.Result) error {
		if r.Number == 1 {
			time.Sleep(silence + time.Millisecond)
		}
		return r.Err
	})
	if err != nil {
		t.Error(err)
	}
}
