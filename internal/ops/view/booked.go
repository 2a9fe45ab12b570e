package view

import (
	"context"
	"errors"
	"time"

	"harbourline.example/calltree/client"
)

// ErrUnbooked is the error of one who has waited in vain for a commit to be booked.
var ErrUnbooked error = &client.Error{
	Kind: client.ErrUnknown, Code: client.CodePending, Reason: "the call has committed, but is not known to be booked",
}

// AwaitBooking waits until a commit is booked, and shows how that wait has ended. Only a split is an error.
func (o *Outcome) AwaitBooking(ctx context.Context, c *client.Client, asker client.Signer) error {
	if o.Outcome != Committed {
		return nil
	}
	return o.ShowBooking(c.Booked(ctx, asker, o.Certified))
}

// CheckBooking is AwaitBooking without the wait, and only for a commit that names orders.
func (o *Outcome) CheckBooking(ctx context.Context, c *client.Client, asker client.Signer) error {
	if o.Outcome != Committed || len(o.Orders) == 0 {
		return nil
	}
	const checkWithin = 3 * time.Second // The answer about the commit must not wait for a port's ledger that is down.
	ctx, cancel := context.WithTimeout(ctx, checkWithin)
	defer cancel()
	booked, err := c.IsBooked(ctx, asker, o.Certified)
	if err == nil && !booked {
		err = errors.New("an outside system has yet to carry out its part")
	}
	return o.ShowBooking(err)
}

// ShowBooking takes the error of a commit's wait to be booked, and returns it if it is a split.
func (o *Outcome) ShowBooking(err error) error {
	o.Booked = err == nil
	if failure, ok := errors.AsType[*client.Error](err); ok && errors.Is(err, client.ErrSplit) {
		o.Outcome, o.Code, o.Ledger, o.Reason = Split, failure.Code, failure.Ledger, failure.Reason
		return err
	}
	if err != nil {
		o.Unbooked = err.Error()
	}
	return nil
}
