package evm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm/chain"
)

const (
	// pageOrders of a token take about eight million gas.
	pageOrders = 200
	// Checking a page takes 190,000 gas however few orders it has, so only a few are listed for each block.
	pagesPerBlock = 4
)

// Config is how one witness reaches a port's contract.
type Config struct {
	// Node should be the witness's own, since it is believed.
	Node  *chain.Node
	Place Place
	Final Finality
	// Carrier pays for taking orders and handovers to the chain. Without one, the witness only reads. A port needs one carrier that
	// works, and may have several.
	Carrier *chain.Account
	// A carrier on Standby leaves orders to another, until one has waited for two blocks. Two that carry at once take a fifth more
	// gas.
	Standby bool
	// Supply is compared with the vault, if it is given.
	Supply Supply
}

// Latest returns the port's contract after the latest block.
func (c Config) Latest() chain.View { return c.at(chain.Latest) }

func (c Config) at(block chain.At) chain.View {
	return chain.View{Node: c.Node, Contract: c.Place.Address, At: block}
}

// Check fails unless the node has the port's contract.
func (c Config) Check(ctx context.Context) error {
	if err := c.checkChain(ctx); err != nil {
		return err
	}
	_, err := c.Latest().Word(ctx, "follower()")
	return err
}

func (c Config) checkChain(ctx context.Context) error {
	id, err := c.Node.ID(ctx)
	if err == nil && id != c.Place.Chain {
		return fmt.Errorf("%w: the port is at %s, and this node is of chain %d", connector.ErrOtherPlace, c.Place, id)
	}
	return err
}

// Connector is a chain as a connector.Outside.
type Connector struct {
	config Config
	timing Timing
	final  finalBlocks
	holds  openHolds
	// following is held while handovers are being carried.
	following sync.Mutex
	// relieving is the time until which a carrier on standby has taken over, in Unix milliseconds.
	relieving atomic.Int64
}

// Open returns a connector, once it has seen that the node has the port's contract. Its error is connector.ErrUnreachable if the
// node is down, or has yet to catch up with its chain.
func Open(ctx context.Context, config Config) (*Connector, error) {
	c := &Connector{config: config, final: finalBlocks{Finality: config.Final, node: config.Node}}
	err := config.Check(ctx)
	if err == nil {
		c.timing, err = Time(ctx, config.Node, config.Final)
	}
	switch {
	case err == nil:
		return c, nil
	case chain.IsDown(err), !errors.Is(err, connector.ErrOtherPlace) && config.Node.IsSyncing(ctx):
		return nil, unreachable(err)
	}
	return nil, err
}

// Place implements connector.Outside.
func (c *Connector) Place(ctx context.Context) ([]byte, error) {
	return c.config.Place.Encode(), unreachable(c.config.Check(ctx))
}

// Breaks implements connector.Watched. Only final blocks are read, and no outage undoes those.
func (c *Connector) Breaks() uint64 { return 0 }

// Pace implements connector.Outside.
func (c *Connector) Pace() connector.Pace {
	return connector.Pace{
		PageOrders: pageOrders,
		Pages:      pagesPerBlock * int(c.timing.Patience()/c.timing.Block),
		Pause:      c.timing.Block / pagesPerBlock,
		Timeout:    time.Minute + 20*c.timing.Block,
		Lag:        c.timing.Patience(),
	}
}

// Carry implements connector.Outside.
func (c *Connector) Carry(ctx context.Context, page connector.Page) (answers []port.Answer, _ error) {
	var carrying sync.WaitGroup
	var undelivered error
	watched := make(chan struct{})
	if c.config.Carrier != nil {
		carrying.Go(func() { undelivered = c.keepDelivering(ctx, page, watched) })
	}
	var starved error
	rest, err := c.watch(ctx, page.Orders, func(final []port.Answer, outOfGas error) {
		starved = cmp.Or(starved, outOfGas)
		answers = append(answers, final...)
		if page.Early != nil {
			page.Early(final)
		}
	})
	close(watched)
	carrying.Wait()
	if err == nil && len(rest) > 0 {
		// An ending that cannot be done now, as when its token is paused, is answered so that the port is not taken for silent.
		// That answer closes no order, and so need not be final.
		err = c.rehearse(ctx, rest, page.Receipt(), func(r rehearsal) error {
			for _, order := range r.stuck {
				answers = append(answers, entry{state: port.Held}.answer(order))
			}
			return nil
		})
	}
	return answers, cmp.Or(unreachable(errors.Join(undelivered, err)), starved)
}

// unreachable marks any failure that is not an order's own, since the chain runs each by itself and none can fail its page.
func unreachable(err error) error {
	if err == nil || errors.Is(err, connector.ErrOwnFailure) {
		return err
	}
	return fmt.Errorf("%w: %w", connector.ErrUnreachable, err)
}

// watch passes on the answers in each of the next few final blocks, and returns the orders that have none.
func (c *Connector) watch(
	ctx context.Context, orders []port.Order, pass func(final []port.Answer, outOfGas error),
) (_ []port.Order, err error) {
	until := time.Now().Add(c.timing.answered())
	for seen := chain.Quantity(0); len(orders) > 0 && time.Now().Before(until); {
		seen, err = c.final.after(ctx, seen, until)
		if err != nil {
			return nil, err
		}
		entries, err := look(ctx, c.config.at(chain.Height(seen)), idsOf(orders))
		if err != nil {
			return nil, err
		}
		var answers []port.Answer
		var rest []port.Order
		var starved error
		for i, order := range orders {
			if entries[i].state == port.Busy && entries[i].why == outOfGas && order.Verb == port.Try {
				const advice = "%w: try %v has run out of gas, which `port change --step-gas` raises"
				starved = fmt.Errorf(advice, connector.ErrOwnFailure, order.ID)
			}
			if entries[i].answers(order.Verb) {
				answers = append(answers, entries[i].answer(order))
			} else {
				rest = append(rest, order)
			}
		}
		if len(answers) > 0 {
			if err := c.config.checkChain(ctx); err != nil { // The URL may have come to lead to another chain's node.
				return nil, err
			}
			pass(answers, starved)
		}
		orders = rest
	}
	return orders, nil
}
