package drive

import (
	"context"
	"fmt"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// repairPort follows docs/connectors.md until the books reconcile. It never resumes the port, which its witnesses must do.
// Only a cut of the port's own ledger may call for a repair.
func (r *run) repairPort(ctx context.Context) error {
	return drain(ctx, func(ctx context.Context) error {
		audit, err := r.witnessOf(auditor).Audit(ctx)
		if err != nil || len(audit.Findings) == 0 {
			return err
		}
		differ := fmt.Errorf("the books of the port differ: %v", audit.Findings)
		if r.main.Trust().LatestCut(portLedger) == 0 {
			return differ
		}
		if err := r.enact(ctx, append([]string{"port-repair", portLedger, portName}, repairsOf(audit)...)...); err != nil {
			return fmt.Errorf("%w: %w", differ, err)
		}
		return differ
	})
}

// repairsOf cancels the holds that the ledger has forgotten, and has it accept all that the outside system has done.
func repairsOf(audit *connector.Audit) (flags []string) {
	for _, finding := range audit.Findings {
		switch hold := finding.Hold; {
		case hold == nil:
		case hold.State == port.Confirmed:
			flags = append(flags, "--confirm", hold.ID.String())
		default:
			flags = append(flags, "--cancel", fmt.Sprintf("%v:%x", hold.ID, hold.Terms))
		}
	}
	if booked, confirmed := audit.Booked, audit.Confirmed; flags == nil && booked != confirmed {
		flags = []string{"--lost", fmt.Sprintf("%d:%d", booked.Count-confirmed.Count, booked.Sum-confirmed.Sum)}
	}
	return append(flags, "--all-named") // The only lost calls that are sent again are those that a ledger has named as split.
}

// askBookings asks after each payment whose commit the cuts have kept.
func (r *run) askBookings(ctx context.Context) {
	calls := map[string]*record.Call{}
	for _, call := range r.calls {
		calls[call.Name()] = call
	}
	for _, payment := range r.record.Payments {
		call := calls[payment.Call]
		send, signer := call.Sends[0], r.signers[call.Signers[0]]
		if send.Outcome.GetStatus() != wire.Status_STATUS_COMMITTED || r.record.Lost(send.Receipt) {
			continue
		}
		booked, err := persist(ctx, func() (bool, error) {
			outcome, err := r.spare.Status(ctx, signer, send.Receipt.Ledger, signer.Name, call.ID)
			if err != nil {
				return false, err
			}
			return r.spare.IsBooked(ctx, signer, outcome)
		})
		r.expect(record.Matched, "the booking of "+call.Name(), answer(err), succeeded, "split")
		if booked {
			payment.Booked = time.Now()
		}
	}
}
