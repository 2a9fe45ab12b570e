package view

import (
	"context"
	"errors"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

// ErrDryRun is for whoever checks a receipt against the terms of a dry run, which could only pass for a deal.
var ErrDryRun = errors.New("these are the terms of a dry run, which changes nothing, so no receipt can prove a deal on them")

// Recaller is a client.Client, as far as that finds out what has become of a call.
type Recaller interface {
	Recall(context.Context, client.Call) (*client.Outcome, error)
}

// Foresee returns the outcome that a call would get without running, or nil if it would run. A rehearsal takes no notice of ids,
// so it would reject a call that has been paid, for lack of the very funds that it took.
func Foresee(ctx context.Context, c Recaller, call client.Call) (*client.Outcome, error) {
	outcome, err := c.Recall(ctx, call)
	if err != nil || outcome.Status == wire.Status_STATUS_REFUSED ||
		outcome.Status == wire.Status_STATUS_UNKNOWN && outcome.Standing == nil {
		return nil, err
	}
	return outcome, nil
}

// Unshared takes the error of sending or rehearsing a draft. If another call has the draft's id, it returns an outcome, which has
// what became of that call if the member may know. Otherwise the outcome is nil.
func Unshared(ctx context.Context, c *client.Client, member client.Signer, draft *client.Draft, err error) (*Outcome, error) {
	failure, ok := errors.AsType[*client.Error](err)
	if !ok || failure.Code != client.CodeIDReused {
		return nil, err
	}
	clash, _ := c.Recall(ctx, client.Call{Draft: draft, Signers: []client.Signer{member}})
	if clash == nil || clash.Standing == nil {
		doubt := *failure
		doubt.Reason += "; that call may have committed, which its submitter can ask"
		return new(OfOutcome(draft.Call().Id, nil, &doubt)), &doubt
	}
	return new(OfOutcome(clash.Id, clash, clash.Err())), clash.Err()
}

// foreseeDryRun is Foresee for a dry run that has an id of the user's, and a party who can ask about that.
func foreseeDryRun(ctx context.Context, c *client.Client, call client.Call) (earlier *client.Outcome, err error) {
	askable := call.DryRun && call.ID != ""
	if call.Draft != nil && len(call.Signers) > 0 {
		terms := call.Draft.Call()
		askable = terms.DryRun && slices.Contains(terms.Signers, call.Signers[0].Name)
	}
	if askable {
		earlier, err = Foresee(ctx, c, call)
	}
	return earlier, err
}
