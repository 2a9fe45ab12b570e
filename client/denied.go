package client

import (
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// retiredAdvice is for a denied draft whose outcome was not learnt, since repeating that as it is will never help.
const retiredAdvice = ". It may also have ended already. If a signer's key has been replaced, have that signer sign the draft " +
	"again, or have any signer withdraw it, which gives the outcome that stands"

// orStatus returns the callbacks for a draft that has a signature which this client cannot make again. Validators deny it once
// that key is retired, even if it has run, so no repeat could ever learn its outcome. One of its signers then asks for that.
func (c *Client) orStatus(callbacks Callbacks, draft *Draft, signers []Signer) Callbacks {
	saved := func(outcome *Outcome, err error) {
		denied, ok := errors.AsType[*Error](err)
		if !ok || outcome != nil || denied.Code != contract.Unauthorized && denied.Code != contract.Invalid {
			callbacks.saved(outcome, err)
			return
		}
		denial := *denied
		if denial.Code == contract.Unauthorized && errors.Is(err, ErrUnknown) {
			denial.Reason += retiredAdvice
		}
		if len(signers) == 0 {
			callbacks.saved(nil, &denial)
			return
		}
		c.loops.Go(func() {
			ended := c.lastOutcome(signers[0], draft)
			report := func(*route, time.Time) {
				if ended != nil {
					callbacks.report(draft, ended, &denial)
				} else {
					callbacks.saved(nil, &denial)
				}
			}
			if c.post(draft.ledger(), report) != nil {
				report(nil, time.Time{})
			}
		})
	}
	return Callbacks{Saved: saved, Applied: callbacks.Applied}
}

// lastOutcome returns how a draft has ended, or that another call has ended under its id, or neither.
func (c *Client) lastOutcome(asker Signer, draft *Draft) *Outcome {
	outcome, err := c.recall(c.ctx, asker, draft)
	if err != nil {
		return nil
	}
	displaced := outcome.Standing != nil && request.Over(outcome.Standing)
	if displaced || request.Over(outcome.Outcome) || outcome.Status == wire.Status_STATUS_TOO_OLD {
		return outcome
	}
	return nil
}

// endedAs reports whether an outcome is the draft's last. As in a flight, a rejection counts only if the ledger has seen
// the expiry.
func (d *Draft) endedAs(outcome *Outcome) bool {
	rejected := outcome.Status == wire.Status_STATUS_REJECTED && outcome.ExpiresMs >= d.call.ExpiresMs
	return (rejected || outcome.Status == wire.Status_STATUS_COMMITTED) && d.Match(outcome) == nil
}

func (c Callbacks) report(draft *Draft, outcome *Outcome, denial *Error) {
	if failure := outcome.failure(); failure != nil {
		c.saved(outcome, failure.about(draft.call))
		return
	}
	var unapplied error
	if !outcome.Applied {
		cause := fmt.Errorf("the call has committed, but the validators will not follow it further, since it is %s", denial.Code)
		unapplied = unknown(denial.Code, draft.ledger(), cause).about(draft.call)
	}
	c.saved(outcome, nil)
	c.applied(outcome, unapplied)
}
