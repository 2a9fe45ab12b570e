package evm

import (
	"context"
	"fmt"
	"slices"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm/chain"
)

// withoutBusyRepair returns a page's orders, but not a repair's try that the contract would record as busy, which is for good.
// The error says why one is left out.
func (c *Connector) withoutBusyRepair(ctx context.Context, page connector.Page) ([]port.Order, error) {
	at := slices.IndexFunc(page.Orders, page.IsRepair)
	if at < 0 {
		return page.Orders, nil
	}
	if err := c.rehearseTry(ctx, page.Orders[at]); err != nil {
		return slices.Delete(slices.Clone(page.Orders), at, at+1), err
	}
	return page.Orders, nil
}

// rehearseTry runs a try's step as the contract itself would after the latest block, and fails unless it is held or rejected.
func (c *Connector) rehearseTry(ctx context.Context, try port.Order) error {
	latest := c.config.Latest()
	entries, err := look(ctx, latest, []port.ID{try.ID})
	if err != nil || entries[0].answers(port.Try) {
		return err
	}
	gas, err := latest.Word(ctx, "stepGas()")
	if err != nil {
		return err
	}
	self, input := c.config.Place.Address, chain.Input("step(uint8,bytes)", uint64(port.Try), try.Terms)
	_, err = c.config.Node.Call(ctx, chain.Message{From: self, To: self, Input: input, Gas: baseGas + gas.Uint64()}, chain.Latest)
	switch {
	case chain.Reverted(err, "Refusal(uint8,uint8)", uint64(port.Rejected)):
		return nil
	case chain.Failed(err):
		return fmt.Errorf("%w: a repair waits until try %v would no longer be busy: %w", connector.ErrOwnFailure, try.ID, err)
	}
	return err
}
