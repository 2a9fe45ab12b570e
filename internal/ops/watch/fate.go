package watch

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Tree names one attempt of a call on every ledger.
type Tree struct {
	Root   string
	Serial uint64
}

// Fate returns what became of a tree on a ledger. Three validators are enough to show that it has ended there, since one of
// them is honest. It takes five to show anything else: five executed any certified block, so an honest validator is in both sets.
func Fate(
	ctx context.Context, c *client.Client, ledger string, question *wire.FateRequest, serial uint64,
) (*wire.FateResponse, error) {
	replies, err := askAll(ctx, c, ledger, limits.Seats, func(v *client.Validator, ctx context.Context) (*wire.FateResponse, error) {
		return v.Fate(ctx, question, serial)
	})
	reports, err := answers(replies, err)
	if fate := agreedFate(reports); fate != nil {
		return fate, nil
	}
	return nil, fmt.Errorf("too few validators of %s agree on what became of the tree: %w", ledger, cmp.Or(err, errDisagreement))
}

func agreedFate(reports []*wire.FateResponse) *wire.FateResponse {
	var ended, open []*wire.FateResponse
	for _, report := range reports {
		if report.Fate == wire.Fate_FATE_COMMITTED || report.Fate == wire.Fate_FATE_ABORTED {
			ended = append(ended, report)
		} else {
			open = append(open, report)
		}
	}
	if fate := agreed(ended); fate != nil || len(open) < limits.Quorum {
		return fate
	}
	return agreed(open)
}

// TreeHolds returns what a ledger holds for one tree, as three validators report it alike. The holds have no ages.
func TreeHolds(
	ctx context.Context, c *client.Client, signer client.Signer, ledger string, tree Tree,
) ([]*wire.HoldDetail, error) {
	list := func(v *client.Validator, ctx context.Context) (*wire.HoldsResponse, error) {
		return v.Holds(ctx, signer, "", tree.Root)
	}
	reports, err := answers(askAll(ctx, c, ledger, limits.Seats, list))
	for _, report := range reports {
		report.Holds = slices.DeleteFunc(report.Holds, func(h *wire.HoldDetail) bool { return h.Serial != tree.Serial || h.Queued })
		for _, h := range report.Holds {
			h.AgeMs = 0
		}
	}
	if report := agreed(reports); report != nil {
		return report.Holds, nil
	}
	return nil, fmt.Errorf("no three validators of %s agree on what it holds for the tree: %w", ledger, cmp.Or(err, errDisagreement))
}
