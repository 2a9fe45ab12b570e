package bench

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/prototext"

	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/wire"
)

// parseLimits reads limits that are written like locks_per_root:20000,trees:100000.
func parseLimits(text string) (*wire.Limits, error) {
	limits := new(wire.Limits)
	if err := prototext.Unmarshal([]byte(text), limits); err != nil {
		return nil, fmt.Errorf("the limits %q must be like locks_per_root:20000,trees:100000: %w", text, err)
	}
	return limits, nil
}

// enactLimits has every ledger of a new devnet take limits by a proposal.
func enactLimits(ctx context.Context, network *devnet.Network, limits *wire.Limits) error {
	ctx, cancel := within(ctx, firstAnswerTime, "enacting the limits")
	defer cancel()
	var group errgroup.Group
	for _, ledger := range network.Ledgers() {
		group.Go(func() error {
			return network.Enact(ctx, &wire.Proposal{Ledger: ledger, Change: &wire.Proposal_Limits{Limits: limits}})
		})
	}
	return group.Wait()
}
