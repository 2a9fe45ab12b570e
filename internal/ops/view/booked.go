package view

import (
	"context"
	"errors"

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

// showFate takes the word of a commit's ports, if they have been asked. The commit itself stands though they have not answered.
func (o *Outcome) showFate(outcome *client.Outcome) {
	booked, asked := outcome.Booked()
	switch err := outcome.Err(); {
	case !asked || errors.Is(err, client.ErrSplit):
	case err != nil:
		o.Outcome, o.Code, o.Ledger, o.Reason, o.Unbooked = Committed, "", "", "", err.Error()
	case booked:
		o.Booked = len(o.Orders) > 0
	default:
		o.Unbooked = "an outside system has yet to carry out its part"
	}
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
