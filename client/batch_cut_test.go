package client_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/batch"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/wire"
)

// The first line has been reported when the cut comes, and the third waits behind the second, which is never applied.
func TestABatchPassesNoLineThatACutHasLost(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := newScript(t)
	s.decide = func(call *request.Call) *wire.Fault {
		s.slowApply = call.Id == "INV-2"
		return nil
	}
	var lines []*batch.Line
	for n := 1; n <= 4; n++ {
		lines = append(lines, &batch.Line{Number: n, ID: fmt.Sprint("INV-", n), Method: "cash/bank.pay", Signers: []string{"alice"}})
	}
	sender := batch.Sender{Client: s.client(), Keys: map[string]client.Signer{"alice": alice}, Parallel: 1}
	sender.Progress = func() error {
		if attempts, _ := s.count(); attempts == len(lines) && s.view.Load().Cuts == 0 {
			sender.Client.Trust().Offer("cash", s.cut(1))
		}
		return nil
	}
	err := sender.Send(patient(t), lines, func(r batch.Result) error {
		if r.Number == 3 {
			wantError(t, r.Err, client.ErrUnknown, client.CodeBeyondCut)
			if !client.Lost(r.Err) {
				t.Errorf("the cut is not the cause of %v", r.Err)
			}
		}
		return nil
	})
	wantError(t, err, client.ErrUnknown, client.CodeBeyondCut)
}
