package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// A call names the latest cut of its root that the Trust had accepted when the call was made or prepared. The client never signs
// it again under a later one, since whoever accepts a cut must first say which ids it may have revived.

const (
	// CodeOtherCut refuses a call that does not name its root's latest cut. Its id has not been used up. Make or prepare the call
	// again once the cut has been accepted, if it is still wanted.
	CodeOtherCut = "other_cut"
	// CodeRejectedBeforeCut rejects a call whose id was given to the Trust's Accept, and of which the ledger has no final outcome.
	// The call was not signed, so nothing certifies this.
	CodeRejectedBeforeCut = "rejected_before_cut"
)

var errBarred = errors.New("the id was rejected or withdrawn before a cut, so it is not signed again; a new order needs a new id")

// codeOf gives a refusal for its cut a code of its own. The ledger certifies one that earlier programs know to be no rejection.
func codeOf(fault *wire.Fault) string {
	if fault.GetCause() == string(reason.OtherCut) {
		return CodeOtherCut
	}
	return fault.GetCode()
}

func (c *Client) cutOf(call Call) []byte {
	ledger, _, _, _ := request.SplitMethod(call.Method)
	return c.Trust().CutToSign(ledger)
}

// checkKnownCut lets a draft from before the latest cut pass, since it cannot start, and sending it fetches its outcome.
func (c *Client) checkKnownCut(d *Draft) error {
	named, trust := d.call.Cut, c.Trust()
	isNamed := func(handover *wire.Certificate) bool { return bytes.Equal(cut.ToSign(handover.Header), named) }
	if len(named) == 0 || bytes.Equal(named, trust.CutDigest(d.ledger())) ||
		slices.ContainsFunc(trust.Handovers(d.ledger()), isNamed) {
		return nil
	}
	return fmt.Errorf("the draft names cut %.8x of %s, which has not been accepted here: accept it first, or prepare the call "+
		"again under the same id if that cut has been given up", named, d.ledger())
}

func (c *Client) checkLatestCut(d *Draft) error {
	if latest := c.Trust().CutToSign(d.ledger()); !bytes.Equal(d.call.Cut, latest) {
		return fmt.Errorf("the draft was not prepared under cut %.8x of %s, so it cannot start: prepare it again under the same id",
			latest, d.ledger())
	}
	return nil
}

func (c *Client) checkMaySign(d *Draft) error {
	// The cut is checked first, because its ids are barred before it counts as accepted.
	if err := c.checkKnownCut(d); err != nil || !c.bars(d) {
		return err
	}
	return errBarred
}

// bars passes a dry run, which uses no id.
func (c *Client) bars(d *Draft) bool {
	return !d.call.DryRun && c.Trust().Bars(receipt.CallID{Root: d.ledger(), Submitter: d.call.Signers[0], ID: d.call.Id})
}

// begin starts a flight, unless it would sign a barred id. The ledger is then asked instead, since a rejection may have been
// kept, or the id may since have committed. Only a commit is sent, to be followed until it is applied.
func (c *Client) begin(r *route, now time.Time, f *flight, signers []Signer) {
	if len(signers) == 0 || !c.bars(f.draft) {
		r.calls.add(now, f)
		return
	}
	c.loops.Go(func() {
		outcome, err := c.recall(c.ctx, signers[0], f.draft)
		end := func(r *route, now time.Time) {
			if r != nil && err == nil && outcome.Status == wire.Status_STATUS_COMMITTED {
				r.calls.add(now, f)
			} else {
				f.waiters[0].saved(barredEnding(f.draft, outcome, err))
			}
		}
		if c.post(f.draft.ledger(), end) != nil {
			end(nil, time.Time{})
		}
	})
}

// barredEnding words what the ledger has said of a barred id.
func barredEnding(d *Draft, outcome *Outcome, err error) (*Outcome, error) {
	switch {
	case err != nil, outcome.Status == wire.Status_STATUS_COMMITTED:
		cause := fmt.Errorf("%w; its outcome could not be fetched: %w", errBarred, cmp.Or(err, errClosed))
		return nil, unknown(CodePending, d.ledger(), cause).about(d.call)
	case outcome.Status == wire.Status_STATUS_REFUSED, outcome.Status == wire.Status_STATUS_UNKNOWN && outcome.Standing == nil:
		return nil, rejected(CodeRejectedBeforeCut, d.ledger(), errBarred).about(d.call)
	}
	return outcome, outcome.failure().about(d.call)
}
