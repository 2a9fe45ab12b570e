package client

import (
	"context"
	"slices"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// ContractVersion returns the active version of a method's contract, or 0 if no quorum of validators agrees on one before
// the context ends. Any member may ask. It follows the handovers that the client has missed.
func (c *Client) ContractVersion(ctx context.Context, signer Signer, method string) uint32 {
	ledger, name, _, _ := request.SplitMethod(method)
	if c.Trust().Validators(ledger) == nil {
		return 0
	}
	epoch := func() uint64 { return c.Trust().Validators(ledger).GetEpoch() }
	for {
		// Validators that have left may be silent, so the search for their successors does not wait for them.
		asked, moved := epoch(), make(chan bool, 1)
		round, cancel := context.WithCancel(ctx)
		go func() {
			c.discover(round, ledger)
			if epoch() > asked {
				cancel()
			}
			moved <- epoch() > asked
		}()
		version := c.agreedVersion(round, signer, ledger, name)
		done := version != 0 || !<-moved
		cancel()
		if done {
			return version
		}
	}
}

func (c *Client) agreedVersion(ctx context.Context, signer Signer, ledger, name string) uint32 {
	validators, _ := c.Validators(ledger)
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
	for _, validator := range validators {
		version := <-reports
		votes[version]++
		if votes[version] == validator.set.Quorum() {
			return version
		}
	}
	return 0
}
