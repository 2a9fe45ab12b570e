package watch

import (
	"context"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
)

// Judged reports whether f + 1 validators say that their ledger has answered a proposal, and so would only repeat that answer.
// Validators of a release before format 6 do not say.
func Judged(ctx context.Context, c *client.Client, ledger string, proposal identity.Digest) bool {
	set, replies, err := askAll(ctx, c, ledger, aQuorum, func(v *client.Validator, ctx context.Context) (bool, error) {
		return v.HasJudged(ctx, proposal[:])
	})
	return err == nil && len(slices.DeleteFunc(replies, func(r reply[bool]) bool { return !r.value })) > set.Faulty()
}
