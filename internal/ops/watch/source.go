package watch

import (
	"cmp"
	"context"
	"fmt"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

// Source returns a contract's active version and its source, as f + 1 validators report them alike.
func Source(ctx context.Context, c *client.Client, signer client.Signer, ledger, contract string) (*wire.SourceResponse, error) {
	ask := func(v *client.Validator, ctx context.Context) (*wire.SourceResponse, error) {
		return v.Source(ctx, signer, contract)
	}
	set, replies, err := askAll(ctx, c, ledger, aQuorum, ask)
	reports, err := answers(replies, err)
	if source := agreed(set, reports); source != nil {
		return source, nil
	}
	err = cmp.Or(err, errDisagreement)
	return nil, fmt.Errorf("too few validators of %s agree on the source of %.80q: %w", ledger, contract, err)
}
