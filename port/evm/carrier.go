package evm

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/wire"
)

const (
	// A transaction costs baseGas, and at most byteGas for each byte, before it runs.
	baseGas, byteGas = 21_000, 40
	// A carrier on standby waits for standbyBlocks, and then takes over for reliefBlocks.
	standbyBlocks, reliefBlocks = 2, 300
)

// keepDelivering looks again twice in each block, until the page is no longer watched, since a reorg may undo what has been
// delivered.
func (c *Connector) keepDelivering(ctx context.Context, page connector.Page, watched <-chan struct{}) error {
	if c.config.Standby && time.Now().UnixMilli() > c.relieving.Load() {
		if needed, err := c.standBy(ctx, page, watched); !needed {
			return err
		}
		c.relieving.Store(time.Now().Add(reliefBlocks * c.timing.Block).UnixMilli())
	}
	for {
		err := c.deliver(ctx, page)
		select {
		case <-watched:
			return err
		case <-time.After(c.timing.Block / 2):
		}
	}
}

// standBy reports whether some of a page is still not on the chain when another carrier has had its time.
func (c *Connector) standBy(ctx context.Context, page connector.Page, watched <-chan struct{}) (needed bool, _ error) {
	select {
	case <-watched:
	case <-time.After(standbyBlocks * c.timing.Block):
	}
	_, skip, err := c.unanswered(ctx, page.Orders, page.Receipt())
	return slices.Contains(skip, 0), err
}

// deliver takes to the chain those of a page's orders that would change it, and waits until they are in a block.
func (c *Connector) deliver(ctx context.Context, page connector.Page) error {
	receipt := page.Receipt()
	if err := c.Follow(ctx, receipt.GetHandovers()); err != nil {
		return err
	}
	due, waits := c.withoutBusyRepair(ctx, page)
	var sent []chain.Sent
	err := c.rehearse(ctx, due, receipt, func(r rehearsal) error {
		if r.message.Input == nil {
			return nil
		}
		one, err := c.config.Carrier.Send(ctx, r.message)
		if err == nil {
			sent = append(sent, one)
		}
		return err
	})
	for _, one := range sent {
		_, lost := c.config.Carrier.Await(ctx, one)
		err = errors.Join(err, lost)
	}
	return cmp.Or(err, waits)
}

// rehearsal is what one transaction would do with some of a page, after the latest block.
type rehearsal struct {
	// message carries just the orders that change something. It is empty if none does.
	message chain.Message
	stuck   []port.Order
}

// rehearse divides the orders that the latest block has not answered among transactions. It costs no gas, so neither does an
// order that is stuck.
func (c *Connector) rehearse(ctx context.Context, due []port.Order, receipt *wire.Receipt, use func(rehearsal) error) error {
	all, skip, err := c.unanswered(ctx, due, receipt)
	if err != nil || !slices.Contains(skip, 0) {
		return err
	}
	head, err := c.config.Node.Block(ctx, chain.Latest)
	var tooDear error
	for gas := min(uint64(head.GasLimit), chain.MostGas); err == nil && slices.Contains(skip, 0); {
		var next rehearsal
		before := slices.Clone(skip)
		if next, err = c.rehearseOne(ctx, receipt, all, skip, gas); err == nil {
			err = use(next)
		}
		if chain.PassesFeeCap(err) { // Each of several smaller transactions may be within it.
			gas, skip, tooDear, err = next.message.Gas-next.message.Gas/4, before, err, nil
		}
	}
	if err != nil {
		err = errors.Join(err, tooDear)
	}
	if chain.Reverted(err, "OtherEpoch()") {
		return errors.New("the page is not of the epoch that the chain follows, which is usual just after a handover")
	}
	return err
}

// unanswered returns all the orders of a certified page, and a byte for each that is zero if it is due and has no answer yet.
func (c *Connector) unanswered(ctx context.Context, due []port.Order, receipt *wire.Receipt) ([]port.Order, []byte, error) {
	entries, err := look(ctx, c.config.Latest(), idsOf(due))
	if err != nil {
		return nil, nil, err
	}
	wanted := make(map[port.ID]bool, len(due))
	for i, order := range due {
		wanted[order.ID] = !entries[i].answers(order.Verb)
	}
	var leaf wire.Leaf
	if err := leaf.UnmarshalVT(receipt.GetProof().GetLeaf()); err != nil {
		return nil, nil, err
	}
	whole, err := port.ParsePage(leaf.GetAnswer().GetOrders())
	skip := make([]byte, len(whole.Orders))
	for i, order := range whole.Orders {
		if !wanted[order.ID] {
			skip[i] = 1
		}
	}
	return whole.Orders, skip, err
}

// rehearseOne goes as far as one transaction's gas, and marks the orders that it reached in skip.
func (c *Connector) rehearseOne(
	ctx context.Context, receipt *wire.Receipt, all []port.Order, skip []byte, gas uint64,
) (r rehearsal, err error) {
	input, err := CarryInput(receipt, skip)
	if err != nil {
		return r, err
	}
	// The margin is for what the transactions ahead of this one change.
	const margin = 8
	trial := chain.Message{To: c.config.Place.Address, Input: input, Gas: gas - gas/margin}
	output, err := c.config.Node.Call(ctx, trial, chain.Latest)
	if err != nil {
		return r, err
	}
	changed, malformed := output.Bytes(0)
	words, short := output.Words(2)
	if malformed != nil || short != nil || len(changed) > len(all) || !slices.Contains(skip[:len(changed)], 0) {
		return r, fmt.Errorf("the port's contract reaches no order with %d gas, which is the most that a transaction can have", gas)
	}
	idle := bytes.Repeat([]byte{1}, len(all))
	for i, order := range all[:len(changed)] {
		if changed[i] != 0 {
			idle[i] = 0
		} else if skip[i] == 0 && port.Held.After(order.Verb) != port.Held {
			r.stuck = append(r.stuck, order)
		}
		skip[i] = 1
	}
	if slices.Contains(idle, 0) {
		needed := words[1].Uint64()
		r.message = chain.Message{To: c.config.Place.Address, Gas: min(gas, baseGas+byteGas*uint64(len(input))+needed+needed/margin)}
		r.message.Input, err = CarryInput(receipt, idle)
	}
	return r, err
}

// Follow shows the chain those of a ledger's handovers that it lacks. Carry does so too, but a carrier should call this now and
// then while the port is idle, since the chain believes retired validators until it has their handover.
func (c *Connector) Follow(ctx context.Context, handovers []*wire.Certificate) error {
	if len(handovers) == 0 || c.config.Carrier == nil {
		return nil
	}
	c.following.Lock()
	defer c.following.Unlock()
	latest := c.config.Latest()
	follower, err := latest.Word(ctx, "follower()")
	if err != nil {
		return err
	}
	epoch, err := latest.Of(follower.Address()).Word(ctx, "epoch()")
	if err != nil {
		return err
	}
	last, err := headerOf(handovers[len(handovers)-1])
	if err != nil || last.Epoch < epoch.Uint64() {
		return err
	}
	lacking := min(last.Epoch+1-epoch.Uint64(), uint64(len(handovers)))
	for _, handover := range handovers[len(handovers)-int(lacking):] {
		if err := c.hand(ctx, follower.Address(), handover); err != nil {
			return err
		}
	}
	return nil
}

func (c *Connector) hand(ctx context.Context, follower chain.Address, handover *wire.Certificate) error {
	header, err := headerOf(handover)
	if err != nil {
		return err
	}
	if header.Cut != nil {
		return fmt.Errorf("epoch %d of %s ended with a cut, which the chain follows only once the port's authority has run "+
			"`calltree port change --follow` and its delay has passed", header.Epoch, header.Ledger)
	}
	input, err := FollowInput(handover)
	if err == nil {
		_, err = c.config.Carrier.Do(ctx, chain.Message{To: follower, Input: input})
	}
	if epoch, _ := c.config.Latest().Of(follower).Word(ctx, "epoch()"); epoch.Uint64() > header.Epoch {
		return nil // Another carrier may have been first.
	}
	return err
}
