package watch

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Charter returns the part of an inspection that proposals change, as three validators report it alike. A proposal is
// built on it, so two liars must not be able to choose a member's role, or to hide one who is to be removed.
func Charter(ctx context.Context, c *client.Client, signer client.Signer, ledger string) (*wire.Inspection, error) {
	const pause = 100 * time.Millisecond
	for {
		replies, err := askAll(ctx, c, ledger, limits.Quorum, func(v *client.Validator, ctx context.Context) (*wire.Inspection, error) {
			return v.Inspect(ctx, signer)
		})
		var reports []*wire.Inspection
		for _, reply := range replies {
			if err = cmp.Or(err, reply.err); reply.err == nil {
				reports = append(reports, reply.value)
			}
		}
		if charter := agreedCharter(reports); charter != nil {
			return charter, nil
		}
		if len(reports) <= limits.Faulty {
			return nil, fmt.Errorf("only %d validators of %s answered: %w", len(reports), ledger, err)
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no three validators of %s agree on its members and settings: %w", ledger, ctx.Err())
		case <-time.After(pause):
		}
	}
}

func agreedCharter(reports []*wire.Inspection) *wire.Inspection {
	charters := make([]*wire.Inspection, len(reports))
	for i, r := range reports {
		charters[i] = &wire.Inspection{
			Ledger: r.Ledger, NextProposal: r.NextProposal, Limits: r.Limits, Contracts: r.Contracts, Members: r.Members,
		}
		for _, peer := range r.Peers {
			charters[i].Peers = append(charters[i].Peers, &wire.PeerState{Ledger: peer.Ledger, Expelled: peer.Expelled})
		}
		alike := 0
		for _, other := range charters[:i+1] {
			if proto.Equal(other, charters[i]) {
				alike++
			}
		}
		if alike > limits.Faulty {
			return charters[i]
		}
	}
	return nil
}
