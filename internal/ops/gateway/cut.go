package gateway

import (
	"context"
	"errors"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/receipt"
)

// lookGap is less than it takes to recover a ledger.
const lookGap = 5 * time.Second

// lookForCut comes before a receipt is verified, since a gateway that only verifies would not otherwise meet the ledger.
func (g *gateway) lookForCut(ctx context.Context, ledger string) {
	last, _ := g.lookedAt.Load(ledger)
	if at, _ := last.(time.Time); time.Since(at) > lookGap && g.Client.Trust().Validators(ledger) != nil {
		g.Client.LookForCut(ctx, ledger)
		g.lookedAt.Store(ledger, time.Now())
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
