package client

import (
	"context"

	"harbourline.example/calltree/wire"
)

// Survey returns a sample of a contract's records, and what else depends on it. Only auditors and validators may ask.
func (v *Validator) Survey(ctx context.Context, signer Signer, contract string) (*wire.SurveyResponse, error) {
	permit, err := v.permit(ctx, signer, "Survey")
	if err != nil {
		return nil, err
	}
	return unary(ctx, v, v.conn.Survey, &wire.SurveyRequest{Permit: permit, Contract: contract})
}
