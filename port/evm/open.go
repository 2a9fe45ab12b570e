package evm

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm/chain"
)

// openHolds finds the holds that have not ended. The contract says how many there are, so it reads events only until it has them
// all, and it remembers them, so that an old one is not looked for twice.
//
// That search may take longer than a node keeps one block's state, and any request of it may fail. So it compares what it has
// with a newer block after each step, and a search that has failed goes on from where it was.
type openHolds struct {
	mu    sync.Mutex
	known map[port.ID]connector.Hold
	// A search that is under way has read the events from its end up to the block top.
	search *walk
	top    chain.Quantity
}

// find returns the holds that are open in the last of the blocks that a function has given, and that block.
func (o *openHolds) find(ctx context.Context, next func(context.Context) (snapshot, error)) ([]connector.Hold, snapshot, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for {
		s, err := next(ctx)
		if err != nil {
			return nil, s, err
		}
		open, count, err := o.compare(ctx, s)
		if err != nil {
			return nil, s, err
		}
		if uint64(len(open)) == count {
			o.search = nil
			return open, s, nil
		}
		born, err := s.Word(ctx, "born()")
		if err != nil {
			return nil, s, err
		}
		if o.search == nil {
			o.search, o.top = new(walkFrom(s.block)), s.block
		}
		first := chain.Quantity(born.Uint64())
		if o.search.end <= first {
			o.search = nil
			return nil, s, fmt.Errorf("the port has %d open holds, and the node has the events of only %d", count, len(open))
		}
		if err := o.read(ctx, o.search, s, first); err != nil {
			return nil, s, err
		}
	}
}

// compare returns the known holds that are open in a block, and how many the contract has there.
func (o *openHolds) compare(ctx context.Context, s snapshot) (open []connector.Hold, count uint64, _ error) {
	if o.search != nil {
		for newer := walkFrom(s.block); newer.end > o.top+1; {
			if err := o.read(ctx, &newer, s, o.top+1); err != nil {
				return nil, 0, err
			}
		}
		o.top = max(o.top, s.block)
	}
	counted, err := s.Word(ctx, "open()")
	if err != nil {
		return nil, 0, err
	}
	byID := func(a, b connector.Hold) int { return a.ID.Compare(b.ID) }
	all, err := s.withStates(ctx, slices.SortedFunc(maps.Values(o.known), byID))
	for _, hold := range all {
		if hold.State == port.Held {
			open = append(open, hold)
		} else if hold.State != port.Unknown { // A later block may have placed it.
			delete(o.known, hold.ID)
		}
	}
	return open, counted.Uint64(), err
}

func (o *openHolds) read(ctx context.Context, w *walk, s snapshot, first chain.Quantity) error {
	placed, err := w.next(ctx, s.View, first)
	if o.known == nil {
		o.known = map[port.ID]connector.Hold{}
	}
	for _, hold := range placed {
		o.known[hold.ID] = hold
	}
	return err
}
