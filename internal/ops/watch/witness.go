package watch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Witness is a validator that is up to date, with what it said. A ledger counts ages by its own time, which stands still
// while it makes no block. The ages that a Witness gives include the time for which it has stood.
type Witness struct {
	*wire.Inspection
	Validator *client.Validator

	stoodMs int64
}

// Inspect returns the inspection of a validator that is as far on as some honest one.
func Inspect(ctx context.Context, c *client.Client, signer client.Signer, ledger string) (Witness, error) {
	set, witnesses, err := inspectAll(ctx, c, signer, ledger, aQuorum)
	if err != nil {
		return Witness{}, err
	}
	return choose(set, witnesses), nil
}

// Current returns a validator that has every block which was certified before it was asked. Its ages are as it gave them.
func Current(ctx context.Context, c *client.Client, signer client.Signer, ledger string) (Witness, error) {
	for {
		// Of a bare quorum the furthest must be taken, which any liar could be.
		set, witnesses, err := inspectAll(ctx, c, signer, ledger, everyone)
		if err != nil {
			return Witness{}, err
		}
		if slices.ContainsFunc(witnesses, func(w Witness) bool { return w.Validators.GetEpoch() > set.Epoch }) {
			c.RefreshLedgers(ctx, ledger)
			if c.Trust().Validators(ledger).Epoch > set.Epoch {
				continue
			}
		}
		return levelWithQuorum(set, witnesses)
	}
}

// levelWithQuorum returns the furthest of the quorum that is least far on. Every quorum has an honest signer of each certificate.
func levelWithQuorum(set *wire.ValidatorSet, witnesses []Witness) (Witness, error) {
	if len(witnesses) < set.Quorum() {
		reason := fmt.Sprintf("only %d of its validators answered, and it takes %d to show that a state is current",
			len(witnesses), set.Quorum())
		return Witness{}, &client.Error{Kind: client.ErrRefused, Code: contract.Unavailable, Ledger: set.Ledger, Reason: reason}
	}
	slices.SortFunc(witnesses, func(a, b Witness) int { return cmp.Compare(a.Height, b.Height) })
	return witnesses[set.Quorum()-1], nil
}

// inspectAll returns at least one witness, and the set that it asked.
func inspectAll(
	ctx context.Context, c *client.Client, signer client.Signer, ledger string, enough func(*wire.ValidatorSet) int,
) (*wire.ValidatorSet, []Witness, error) {
	set, replies, err := askAll(ctx, c, ledger, enough, func(v *client.Validator, ctx context.Context) (*wire.Inspection, error) {
		return InspectOne(ctx, c, v, signer)
	})
	var witnesses []Witness
	var denials []error
	for _, reply := range replies {
		if err = cmp.Or(err, reply.err); reply.err == nil {
			witnesses = append(witnesses, Witness{Inspection: reply.value, Validator: reply.from})
		} else if errors.Is(reply.err, client.ErrRejected) {
			denials = append(denials, reply.err)
		}
	}
	switch {
	case len(witnesses) > 0:
		return set, witnesses, nil
	case len(denials) > set.Faulty():
		return nil, nil, fmt.Errorf("%s is %w by %s: %w", signer.Name, errTurnedAway, ledger, denials[0])
	}
	return nil, nil, fmt.Errorf("no validator of %s answered: %w", ledger, err)
}

// InspectOne refuses the word of a validator that lacks the cut that the client has accepted, which may have undone its state.
// A ledger that has gone on to a later cut, or is known to have entered a rival, can still be watched.
func InspectOne(ctx context.Context, c *client.Client, v *client.Validator, signer client.Signer) (*wire.Inspection, error) {
	seen, err := v.Inspect(ctx, signer)
	trust, ledger := c.Trust(), v.Set().GetLedger()
	accepted := trust.LatestCut(ledger)
	if err != nil || accepted == 0 {
		return seen, err
	}
	entered, _ := anchor.Decode(seen.GetCut().GetHeader()) // One that is malformed is no cut.
	number, digest := entered.GetCut().GetNumber(), certify.CutDigest(entered.Encoded)
	goneOn := number > accepted || number == accepted && trust.Unaccepted(ledger) != nil
	if goneOn || bytes.Equal(digest[:], trust.CutDigest(ledger)) {
		return seen, nil
	}
	reason := fmt.Sprintf("%s has not entered the cut that you have accepted, which may have undone its state", v.Name)
	return nil, &client.Error{Kind: client.ErrRefused, Code: contract.Unavailable, Ledger: ledger, Reason: reason}
}

// errTurnedAway says that so many validators do not accept the asker's key that an honest one does not.
var errTurnedAway = errors.New("turned away")

// choose takes the highest clock but f for the present, as the ledger's next block would.
func choose(set *wire.ValidatorSet, witnesses []Witness) Witness {
	nowMs := highestHonest(set, witnesses, func(a, b Witness) int { return cmp.Compare(a.ClockMs, b.ClockMs) }).ClockMs
	w := highestHonest(set, witnesses, func(a, b Witness) int {
		return cmp.Or(cmp.Compare(a.NextProposal, b.NextProposal), cmp.Compare(a.Height, b.Height))
	})
	w.stoodMs = max(0, nowMs-w.TimeMs)
	for _, root := range w.Roots {
		root.OldestMs += w.stoodMs
		if w.stoodMs > limits.OldHoldMs {
			root.Old = root.All
		}
	}
	return w
}

// Holds lists the holds on a key, and the waits for it, of the trees of a root. An empty key or root stands for any.
func (w Witness) Holds(ctx context.Context, signer client.Signer, key, root string) ([]*wire.HoldDetail, error) {
	return w.aged(w.Validator.Holds(ctx, signer, key, root))
}

// HoldsOfCall lists what the unfinished calls with an id hold and wait for, and who holds the keys that they want.
func (w Witness) HoldsOfCall(ctx context.Context, signer client.Signer, id string) ([]*wire.HoldDetail, error) {
	return w.aged(w.Validator.HoldsOfCall(ctx, signer, id))
}

func (w Witness) aged(listed *wire.HoldsResponse, err error) ([]*wire.HoldDetail, error) {
	for _, hold := range listed.GetHolds() {
		hold.AgeMs += w.stoodMs
	}
	return listed.GetHolds(), err
}
