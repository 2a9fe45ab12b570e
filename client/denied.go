package client

import (
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/wire"
)

// orStatus returns the callbacks for a draft that has a signature which this client cannot make again. Validators deny it once
// that key is retired, even if it has run, so no repeat could ever learn its outcome. One of its signers then asks for that.
func (c *Client) orStatus(callbacks Callbacks, draft *Draft, asker Signer) Callbacks {
	saved := func(outcome *Outcome, err error) {
		denial, ok := errors.AsType[*Error](err)
		if !ok || outcome != nil || denial.Code != contract.Unauthorized && denial.Code != contract.Invalid {
			callbacks.saved(outcome, err)
			return
		}
		c.loops.Go(func() {
			stands, err := c.Status(c.ctx, asker, draft.ledger(), draft.call.Signers[0], draft.call.Id)
			report := func(*route, time.Time) {
				if err == nil && draft.endedAs(stands) {
					callbacks.report(draft, stands, denial)
				} else {
					callbacks.saved(nil, denial)
				}
			}
			if c.post(draft.ledger(), report) != nil {
				report(nil, time.Time{})
			}
		})
	}
	return Callbacks{Saved: saved, Applied: callbacks.Applied}
}

// endedAs reports whether an outcome is the draft's last. As in a flight, a rejection counts only if the ledger has seen the expiry.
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
