package client

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

func TestAPortsWordThatItHasPaidCountsOnlyAfterACutOfTheRoot(t *testing.T) {
	for _, c := range []struct {
		cause  reason.Cause
		status wire.Status
		cuts   uint32
		split  bool
	}{
		{reason.PortPaid, wire.Status_STATUS_REFUSED, 1, true},
		{reason.PortPaid, wire.Status_STATUS_REFUSED, 0, false},
		{reason.PortPaid, wire.Status_STATUS_REJECTED, 1, false},
		{reason.PortStopped, wire.Status_STATUS_REFUSED, 1, false},
	} {
		if paidInLostBlocks(&wire.Outcome{Status: c.status, Fault: &wire.Fault{Cause: string(c.cause)}}, c.cuts) != c.split {
			t.Errorf("%+v is judged otherwise", c)
		}
	}
}
