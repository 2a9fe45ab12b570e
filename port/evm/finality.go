package evm

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"harbourline.example/calltree/port/evm/chain"
)

// Finality says which of a chain's blocks are never undone. The zero value is those that the node calls finalized.
type Finality struct {
	tag   chain.At
	depth chain.Quantity
}

// Depth takes a block for final once so many others follow it.
func Depth(blocks uint32) Finality { return Finality{chain.Latest, chain.Quantity(blocks)} }

// ParseFinality reads "finalized", "safe", or a depth.
func ParseFinality(text string) (Finality, error) {
	if tag := chain.At(text); tag == chain.Finalized || tag == chain.Safe {
		return Finality{tag: tag}, nil
	}
	blocks, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return Finality{}, fmt.Errorf("%.40q is not finalized, safe or a number of blocks", text)
	}
	return Depth(uint32(blocks)), nil
}

// finalBlocks tells any number of goroutines the last final block, and asks the node once in each chain.Poll at most.
type finalBlocks struct {
	Finality
	node *chain.Node

	mu     sync.Mutex
	asked  time.Time
	number chain.Quantity
}

func (f *finalBlocks) last(ctx context.Context) (chain.Quantity, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.asked) < chain.Poll {
		return f.number, nil
	}
	tag := f.tag
	if tag == "" {
		tag = chain.Finalized
	}
	block, err := f.node.Block(ctx, tag)
	if err != nil && tag != chain.Latest {
		err = fmt.Errorf("%w; if the chain names no %s block, give --final a depth, which is 0 if it never undoes one", err, tag)
	}
	if err != nil {
		return 0, err
	}
	f.asked, f.number = time.Now(), block.Number-min(f.depth, block.Number)
	return f.number, nil
}

// after waits for a final block other than one. It returns that one if none has come by a time.
func (f *finalBlocks) after(ctx context.Context, seen chain.Quantity, until time.Time) (chain.Quantity, error) {
	for {
		number, err := f.last(ctx)
		if err != nil || number != seen || time.Now().After(until) {
			return number, err
		}
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(chain.Poll / 2):
		}
	}
}

// Timing is how fast a chain goes.
type Timing struct {
	// Block is the time from one block to the next, and at least a second. Final is how long a block then takes to be final.
	Block, Final time.Duration
}

// Time judges a chain's timing by its latest blocks.
func Time(ctx context.Context, node *chain.Node, finality Finality) (Timing, error) {
	const samples, slowest = 4, 15 * time.Second
	final, err := (&finalBlocks{Finality: finality, node: node}).last(ctx)
	if err != nil {
		return Timing{}, err
	}
	block, err := node.Block(ctx, chain.Latest)
	if err != nil {
		return Timing{}, err
	}
	gap, behind := slowest, block.Number-min(final, block.Number)
	if err := checkStates(ctx, node, block.Number, max(behind, finality.depth)); err != nil {
		return Timing{}, err
	}
	for range min(samples, block.Number) {
		earlier, err := node.Block(ctx, chain.Height(block.Number-1))
		if err != nil {
			return Timing{}, err
		}
		gap, block = min(gap, time.Duration(block.Timestamp-earlier.Timestamp)*time.Second), earlier
	}
	gap = max(gap, time.Second)
	return Timing{gap, gap * time.Duration(behind)}, nil
}

// checkStates fails unless a node keeps the state of a block until some time after that has become final.
func checkStates(ctx context.Context, node *chain.Node, latest, depth chain.Quantity) error {
	// Geth and Besu keep at least usualStates by default.
	const margin, usualStates = 16, 128
	needed := depth + margin
	if needed > latest {
		if needed < usualStates {
			return nil
		}
		return fmt.Errorf("blocks are final at a depth of %d, and the chain is too short to show that its node keeps %d states",
			depth, needed)
	}
	var balance any
	if err := node.Ask(ctx, &balance, "eth_getBalance", chain.Address{}, chain.Height(latest-needed)); err != nil {
		return fmt.Errorf("blocks are final at a depth of %d, so the node must keep the last %d states: %w", depth, needed, err)
	}
	return nil
}

// answered is how long an order may take to be final. It leaves room for three blocks, since some are full or missed.
func (t Timing) answered() time.Duration { return 3*t.Block + t.Final }

// Patience is how long a deal should wait for the answer to its try. A ledger admits as many as are answered in half of that.
func (t Timing) Patience() time.Duration { return 2 * t.answered() }
