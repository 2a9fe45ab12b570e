package client

import (
	"context"
	"errors"
	"iter"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Enactments yields a ledger's certified record of each proposal that it has enacted in format 7 or later, oldest first. Only an
// auditor gets the proposals themselves. It ends at the first error.
func (c *Client) Enactments(ctx context.Context, signer Signer, ledger string) iter.Seq2[*wire.Enactment, error] {
	read := func(answer *wire.Answer, _ Moment, _ string) (*wire.Answer, int) {
		return answer, len(answer.Enactments)
	}
	return func(yield func(*wire.Enactment, error) bool) {
		for page, err := range listPages(ctx, c, signer, Listing{Prefix: ledger + "/" + request.EnactedPrefix}, read) {
			if failure, ok := errors.AsType[*Error](err); ok && failure.Code == contract.NotFound && failure.Ledger == ledger {
				err = rejected(contract.Invalid, ledger, errors.New("a ledger keeps this record only from format 7 on: see `propose format`"))
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, enactment := range page.Enactments {
				if !yield(enactment, nil) {
					return
				}
			}
		}
	}
}
