package watch

import (
	"cmp"
	"context"
	"fmt"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Source returns a contract's active version and its source, as three validators report them alike.
func Source(ctx context.Context, c *client.Client, signer client.Signer, ledger, contract string) (*wire.SourceResponse, error) {
	ask := func(v *client.Validator, ctx context.Context) (*wire.SourceResponse, error) {
		return v.Source(ctx, signer, contract)
	}
	reports, err := answers(askAll(ctx, c, ledger, limits.Quorum, ask))
	if source := agreed(reports); source != nil {
		return source, nil
	}
	err = cmp.Or(err, errDisagreement)
	return nil, fmt.Errorf("no three validators of %s agree on the source of %.80q: %w", ledger, contract, err)
}
