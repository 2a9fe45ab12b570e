package gateway

import (
	"context"
	"errors"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/receipt"
)

// lookGap is less than it takes to recover a ledger.
const lookGap = 5 * time.Second

const lookPause = 500 * time.Millisecond

// lookForCut comes before a receipt passes, since a gateway that only verifies would not otherwise meet the ledger.
// It asks until the ledger answers, or the context ends.
func (g *gateway) lookForCut(ctx context.Context, ledger string) error {
	for {
		last, _ := g.lookedAt.Load(ledger)
		if at, _ := last.(time.Time); time.Since(at) <= lookGap {
			return nil
		}
		if g.Client.LookForCut(ctx, ledger) {
			g.lookedAt.Store(ledger, time.Now())
			return nil
		}
		select {
		case <-time.After(lookPause):
		case <-ctx.Done():
			const unasked = "too few validators have said whether a cut has lost the receipt's block"
			return &client.Error{Kind: client.ErrRefused, Code: contract.Unavailable, Ledger: ledger, Reason: unasked}
		}
	}
}

// unproved says why a receipt has not verified.
func unproved(ledger string, err error) error {
	if client.Lost(err) {
		return &client.Error{Kind: client.ErrRejected, Code: client.CodeBeyondCut, Ledger: ledger, Reason: err.Error()}
	}
	if _, ok := errors.AsType[*receipt.UnacceptedError](err); ok {
		return &client.Error{Kind: client.ErrRefused, Code: client.CodeUnacceptedCut, Ledger: ledger, Reason: err.Error()}
	}
	return invalid("%v", err)
}
