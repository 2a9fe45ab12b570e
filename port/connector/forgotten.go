package connector

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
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
	bookings, _, err := w.bookings(ctx, ids)
	for _, hold := range inGaps {
		if bookings[hold.ID] != wire.Booking_BOOKING_SPLIT || slices.Contains(open, hold.ID) {
			continue
		}
		finding := Finding{Kind: Forgotten, Hold: &hold, Call: audit.callOf(hold.Terms)}
		by := "its terms name no deal, so find that in your own records"
		if finding.Call != nil {
			by = submission(finding.Call)
		}
		finding.Text = "it is confirmed outside, and a cut has lost it; " + by
		audit.Findings = append(audit.Findings, finding)
	}
	return err
}

// callOf is nil unless some terms name their deal. A contract's own terms may have been chosen by its caller.
func (a *Audit) callOf(terms []byte) *port.Call {
	call := new(port.Call)
	if len(a.Status.GetPort().GetCallers()) == 0 || json.Unmarshal(terms, call) != nil || len(call.Signers) == 0 {
		return nil
	}
	return call
}

// account names the deals that the outside system holds or has paid, in blocks that the ledger has lost. It is nil if the
// ledger has not asked, or if there may be others. The ledger itself knows the deals of the open orders that are only held.
func (a *Audit) account() *wire.PortAccount {
	if a.Status.GetUnheardMs() == 0 || len(a.Findings) == 0 || a.Unnamed() != (port.Tally{}) {
		return nil
	}
	account := new(wire.PortAccount)
	for _, f := range a.Findings {
		if f.Kind == Problem {
			return nil
		}
		call := f.Call
		if f.Hold != nil && f.Hold.State == port.Held {
			call = a.callOf(f.Hold.Terms)
		}
		needed := f.Kind == Forgotten || f.unordered || f.Kind == Orphan && !f.Hold.ID.DrawnBy(a.Status.Drawn)
		if call == nil && !needed {
			continue
		}
		if call == nil || !request.ValidName(call.Root) ||
			request.CheckCallRef(&wire.CallRef{Submitter: call.Signers[0], Id: call.ID}) != nil {
			return nil
		}
		account.Deals = append(account.Deals, &wire.NamedOrder{Root: call.Root, Signers: call.Signers[:1], Call: call.ID})
	}
	compare := func(x, y *wire.NamedOrder) int {
		return cmp.Or(cmp.Compare(x.Root, y.Root), cmp.Compare(x.Signers[0], y.Signers[0]), cmp.Compare(x.Call, y.Call))
	}
	slices.SortFunc(account.Deals, compare)
	account.Deals = slices.CompactFunc(account.Deals, func(x, y *wire.NamedOrder) bool { return compare(x, y) == 0 })
	if len(account.Deals) > limits.PortSuspects {
		return nil
	}
	return account
}
