package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/wire"
)

const (
	// membersRound is how long one round of questions may take, after which the validators may have changed.
	membersRound = 4 * time.Second
	membersPause = 20 * time.Millisecond
)

// Members returns a ledger's members and their keys, as of some moment after it was called. Any member or delegate may ask.
//
// No certificate covers the list, and liars could agree with an honest validator that is behind on a key that has been replaced.
// So it first has the ledger certify a new block, and takes a list only if more validators than may lie give it from that block
// or a later one.
func (c *Client) Members(ctx context.Context, signer Signer, ledger string) ([]*wire.Member, error) {
	if _, limited := ctx.Deadline(); !limited {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DefaultPatience)
		defer cancel()
	}
	for {
		present, err := c.query(ctx, ledger, signer, new(wire.Query))
		if late, ok := errors.AsType[*Error](err); ok && errors.Is(err, ErrUnknown) { // A question leaves nothing in doubt.
			return nil, refused(contract.Unavailable, ledger, errors.New(late.Reason))
		} else if err != nil {
			return nil, err
		}
		agreed, err := c.membersSince(ctx, signer, ledger, present.Header())
		switch {
		case agreed.GetWithheld():
			return nil, refused(contract.Unavailable, ledger, errors.New("it has had a cut, and has yet to confirm its members"))
		case agreed != nil:
			return agreed.Members, nil
		case err != nil:
			return nil, err
		case ctx.Err() != nil:
			return nil, refused(contract.Unavailable, ledger, fmt.Errorf("too few validators agree on its members: %w", ctx.Err()))
		}
	}
}

// membersSince returns nil if too few validators agree within a round.
func (c *Client) membersSince(ctx context.Context, signer Signer, ledger string, since *wire.Header) (*wire.Inspection, error) {
	validators, err := c.Validators(ledger)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, membersRound)
	defer cancel()
	reports := make(chan *wire.Inspection, len(validators))
	for _, v := range validators {
		go func() {
			for pause := membersPause; ctx.Err() == nil; pause *= 2 {
				if seen, err := v.Inspect(ctx, signer); err == nil && hasReached(seen, since) {
					reports <- &wire.Inspection{Members: seen.Members, Withheld: seen.Withheld}
					return
				}
				select {
				case <-time.After(pause):
				case <-ctx.Done():
				}
			}
		}()
	}
	for heard := []*wire.Inspection(nil); ; {
		select {
		case report := <-reports:
			heard = append(heard, report)
			if countAlike(heard, report) > validators[0].set.Faulty() {
				return report, nil
			}
		case <-ctx.Done():
			return nil, nil //nolint:nilnil // The caller begins another round.
		}
	}
}

// hasReached also compares the times, since a validator that has missed a cut may be at a greater height in the lost blocks.
func hasReached(seen *wire.Inspection, block *wire.Header) bool {
	return seen.Height >= block.Height && seen.TimeMs >= block.TimeMs
}

func countAlike(reports []*wire.Inspection, one *wire.Inspection) (alike int) {
	for _, report := range reports {
		if proto.Equal(report, one) {
			alike++
		}
	}
	return alike
}
