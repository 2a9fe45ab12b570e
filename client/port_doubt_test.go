package client_test

import (
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func TestACallThatAPortMayHavePaidIsSentAgainAndNeverCalledRefused(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.with(func() {
		s.decide = func(call *request.Call) *wire.Fault {
			if call.Attempt > 1 {
				return nil
			}
			return &wire.Fault{Code: "unavailable", Cause: string(reason.PortMayHavePaid), Details: []string{"cash/core"}}
		}
	})
	hasty := pay("hasty", alice)
	hasty.Patience = -1
	_, err := s.client().Submit(hasty).Saved(patient(t))
	wantError(t, err, client.ErrUnknown, client.CodeTooOld)
	if !strings.Contains(err.Error(), "cash/core may have carried out") {
		t.Error("it does not say why:", err)
	}
	if outcome, err := s.client().Submit(pay("patient", alice)).Saved(patient(t)); err != nil || outcome.Attempt != 2 {
		t.Errorf("got %v, %v", outcome, err)
	}
}
