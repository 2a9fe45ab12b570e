package client

import (
	"context"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// ContractVersion returns the active version of a method's contract, or 0 if five validators do not agree on one before
// the context ends. Any member may ask.
func (c *Client) ContractVersion(ctx context.Context, signer Signer, method string) uint32 {
	ledger, name, _, _ := request.SplitMethod(method)
	validators, _ := c.Validators(ledger)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reports := make(chan uint32, len(validators))
	for _, validator := range validators {
		go func() {
			inspection, _ := validator.Inspect(ctx, signer)
			active := inspection.GetContracts()
			if i := slices.IndexFunc(active, func(v *wire.ContractVersion) bool { return v.Name == name }); i >= 0 {
				reports <- active[i].Version
			} else {
				reports <- 0
			}
		}()
	}
	votes := map[uint32]int{}
	for range validators {
		version := <-reports
		if votes[version]++; votes[version] == limits.Quorum {
			return version
		}
	}
	return 0
}
