package client_test

import (
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

func refusingCut(named string) func(*request.Call) *wire.Fault {
	return func(*request.Call) *wire.Fault {
		return &wire.Fault{Code: contract.Conflict, Cause: string(reason.OtherCut), Details: []string{"cash", named}}
	}
}

func TestARefusalForTheCutIsNotRetried(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.decide = refusingCut("")
	_, err := s.client().Do(patient(t), pay("d1", alice))
	wantError(t, err, client.ErrRefused, client.CodeOtherCut)
	if attempts, _ := s.count(); attempts != 1 {
		t.Errorf("it was tried %d times", attempts)
	}
}

func TestABarredIDIsNotSignedAfterARestart(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.publish([]string{"kept", "lost"})
	trust := s.client().Trust()
	rejected := []receipt.CallID{{Root: "cash", Submitter: "alice", ID: "d1"}, {Root: "cash", ID: "d2"}}
	must(0, trust.Accept(s.cut(1), rejected...))
	c := s.client()
	must(0, c.Trust().Merge(must(receipt.FromCheckpoint(must(trust.Checkpoint())))))
	for _, call := range []client.Call{pay("d1", alice), pay("d1", alice, bob), pay("d2", bob)} {
		if err := c.Sign(call.Signers[0], must(c.Prepare(call))); err == nil || !strings.Contains(err.Error(), "not signed again") {
			t.Errorf("signing %s gives %v", call.ID, err)
		}
	}
	must(c.Do(patient(t), pay("d1", bob)))
}
