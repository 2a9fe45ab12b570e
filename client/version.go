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
	return c.agreedOn(ctx, signer, ledger, func(seen *wire.Inspection) uint32 {
		active := seen.GetContracts()
		if i := slices.IndexFunc(active, func(v *wire.ContractVersion) bool { return v.Name == name }); i >= 0 {
			return active[i].Version
		}
		return 0
	})
}

// agreedOn returns a number that the inspections of a quorum give alike, or 0. A validator that does not answer gives nil.
func (c *Client) agreedOn(ctx context.Context, signer Signer, ledger string, read func(*wire.Inspection) uint32) uint32 {
	validators, _ := c.Validators(ledger)
	reports := make(chan uint32, len(validators))
	for _, validator := range validators {
		go func() {
			inspection, _ := validator.Inspect(ctx, signer)
			reports <- read(inspection)
		}()
	}
	votes := map[uint32]int{}
	for _, validator := range validators {
		number := <-reports
		votes[number]++
		if votes[number] == validator.set.Quorum() {
			return number
		}
	}
	return 0
}
