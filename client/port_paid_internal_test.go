package client

import (
	"errors"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

func TestADealThatAPortHasPaidInLostBlocksIsSplit(t *testing.T) {
	for cause, want := range map[reason.Cause]error{reason.PortPaid: ErrSplit, reason.PortStopped: ErrRefused} {
		fault := &wire.Fault{Code: contract.Unavailable, Ledger: "cash", Cause: string(cause), Details: []string{"cash/core"}}
		outcome := &Outcome{Outcome: &wire.Outcome{Status: wire.Status_STATUS_REFUSED, Fault: fault}}
		if err := outcome.faultError(); !errors.Is(err, want) {
			t.Errorf("the cause %s gives %v", cause, err)
		}
	}
}
