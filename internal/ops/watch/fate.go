package watch

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

// Tree names one attempt of a call on every ledger.
type Tree struct {
	Root   string
	Serial uint64
}

// Fate returns what became of a tree on a ledger. f + 1 validators are enough to show that it has ended there, since one of
// them is honest. It takes a quorum to show anything else: one executed any certified block, and an honest validator is in both.
//
// If the question asks for signatures and a quorum signs one answer, that is returned with its statement.
func Fate(
	ctx context.Context, c *client.Client, ledger string, question *wire.FateRequest, serial uint64,
) (*wire.FateResponse, error) {
	ask := func(v *client.Validator, ctx context.Context) (*wire.FateResponse, error) {
		return v.Fate(ctx, question, serial)
	}
	var set *wire.ValidatorSet
	var reports []*wire.FateResponse
	var err error
	for range signingTries {
		var replies []reply[*wire.FateResponse]
		set, replies, err = askAll(ctx, c, ledger, everyone, ask)
		reports, err = answers(replies, err)
		own := takeStatements(reports)
		if len(own) == 0 || len(own) < set.Quorum() {
			break
		}
		if certified := certifiedFate(c.Trust(), set, question, own); certified != nil {
			return certified, nil
		}
		c.RefreshLedgers(ctx, ledger) // The answer, or the epoch, has changed meanwhile.
	}
	if fate := agreedFate(set, reports); fate != nil {
		return fate, nil
	}
	return nil, fmt.Errorf("too few validators of %s agree on what became of the tree: %w", ledger, cmp.Or(err, errDisagreement))
}

func agreedFate(set *wire.ValidatorSet, reports []*wire.FateResponse) *wire.FateResponse {
	var ended, open []*wire.FateResponse
	for _, report := range reports {
		if report.Fate == wire.Fate_FATE_COMMITTED || report.Fate == wire.Fate_FATE_ABORTED {
			ended = append(ended, report)
		} else {
			open = append(open, report)
		}
	}
	if fate := agreed(set, ended); fate != nil || len(open) < set.Quorum() {
		return fate
	}
	return agreed(set, open)
}

// TreeHolds returns what a ledger holds for one tree, as f + 1 validators report it alike. The holds have no ages.
func TreeHolds(
	ctx context.Context, c *client.Client, signer client.Signer, ledger string, tree Tree,
) ([]*wire.HoldDetail, error) {
	list := func(v *client.Validator, ctx context.Context) (*wire.HoldsResponse, error) {
		return v.Holds(ctx, signer, "", tree.Root)
	}
	set, replies, err := askAll(ctx, c, ledger, everyone, list)
	reports, err := answers(replies, err)
	for _, report := range reports {
		report.Holds = slices.DeleteFunc(report.Holds, func(h *wire.HoldDetail) bool { return h.Serial != tree.Serial || h.Queued })
		for _, h := range report.Holds {
			h.AgeMs = 0
		}
	}
	if report := agreed(set, reports); report != nil {
		return report.Holds, nil
	}
	return nil, fmt.Errorf("too few validators of %s agree on what it holds for the tree: %w", ledger, cmp.Or(err, errDisagreement))
}
