package drive

import (
	"context"
	"errors"
	"fmt"
	"strings"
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

// takeClaims has the operators of some ledgers wait for the port's ledger to say which of their lost calls it has paid, and take
// its word.
func (r *run) takeClaims(ctx context.Context, opened []string) error {
	return drain(ctx, func(ctx context.Context) error {
		for _, ledger := range opened {
			seats, err := r.canvass(r.main, ledger).Inspect(ctx)
			if err != nil {
				return err
			}
			for _, seat := range seats {
				for _, peer := range seat.GetPeers() {
					if peer.Untold {
						return fmt.Errorf("%s has not said to %s what it has paid", peer.Ledger, ledger)
					}
					if peer.Claims > 0 {
						unsplit := fmt.Errorf("%s has not split what %s has paid", ledger, peer.Ledger)
						return errors.Join(unsplit, r.enact(ctx, "reconciled", ledger, peer.Ledger))
					}
				}
			}
		}
		return nil
	})
}

// repairsOf cancels the holds that the ledger has forgotten, has it accept all that the outside system has done, and names
// the deals of that.
func repairsOf(audit *connector.Audit) (flags []string) {
	for _, finding := range audit.Findings {
		if call := finding.Call; call != nil {
			flags = append(flags, "--paid", fmt.Sprintf("%s/%s/%s", call.Root, strings.Join(call.Signers, "+"), call.ID))
		}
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
	return append(flags, "--all-named")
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
