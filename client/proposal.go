package client

import (
	"context"

	"harbourline.example/calltree/wire"
)

// HasJudged reports whether the validator says that its ledger has already enacted or rejected the proposal with a digest.
func (v *Validator) HasJudged(ctx context.Context, digest []byte) (bool, error) {
	health, err := unary(ctx, v, v.conn.Health, &wire.HealthRequest{Proposal: digest})
	return health.GetJudged(), err
}
