package connector

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// gapsOf returns the ids that only lost blocks can have drawn.
func gapsOf(drawn [][]byte) (gaps []Gap) {
	var after port.ID
	for _, last := range drawn {
		gaps, after = append(gaps, Gap{after, port.NewID(port.ID(last).Series(), 0)}), port.ID(last)
	}
	return gaps
}

// nameForgotten adds a finding for each confirm that the ledger has lost, and that no repair has entered.
func (w Witness) nameForgotten(ctx context.Context, audit *Audit, inGaps []Hold, open []port.ID) error {
	if audit.Booked == audit.Confirmed {
		return nil
	}
	var ids []port.ID
	for _, hold := range inGaps {
		ids = append(ids, hold.ID)
	}
	bookings, err := w.bookings(ctx, ids)
	for _, hold := range inGaps {
		if bookings[hold.ID] != wire.Booking_BOOKING_SPLIT || slices.Contains(open, hold.ID) {
			continue
		}
		finding, call := Finding{Kind: Forgotten, Hold: &hold}, new(port.Call)
		by := "its terms name no deal, so find that in your own records"
		// A contract's own terms may have been chosen by its caller.
		passedOn := len(audit.Status.GetPort().GetCallers()) > 0
		if passedOn && json.Unmarshal(hold.Terms, call) == nil && len(call.Signers) > 0 {
			finding.Call, by = call, fmt.Sprintf("%s submitted its deal to %s as %s", call.Signers[0], call.Root, call.ID)
		}
		finding.Text = "it is confirmed outside, and a cut has lost it; " + by
		audit.Findings = append(audit.Findings, finding)
	}
	return err
}
