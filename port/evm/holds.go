package evm

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm/chain"
)

const (
	// Events are read from firstSpan blocks at once, and then from more while there are few.
	firstSpan, longestSpan = 4, 10_000
	manyEvents             = 5000
	// mostLateIDs is how many ids beyond an audit's last are read one by one, before the events are read instead.
	mostLateIDs = 100_000
)

// snapshot is the port's contract after one final block.
type snapshot struct {
	chain.View
	block chain.Quantity
}

func (c *Connector) snapshot(ctx context.Context) (snapshot, error) {
	block, err := c.final.last(ctx)
	return snapshot{c.config.at(chain.Height(block)), block}, err
}

func (s snapshot) itself(context.Context) (snapshot, error) { return s, nil }

// holds yields every hold that has been placed since a block, from the latest back. Their states are as of what a function gives.
func (s snapshot) holds(
	ctx context.Context, since chain.Quantity, statesOf func(context.Context) (snapshot, error),
) iter.Seq2[connector.Hold, error] {
	return func(yield func(connector.Hold, error) bool) {
		born, err := s.Word(ctx, "born()")
		first := max(since, chain.Quantity(born.Uint64()))
		for end, span := s.block+1, chain.Quantity(firstSpan); err == nil && end > first; {
			span = min(span, longestSpan, end-first)
			var placed []connector.Hold
			var states snapshot
			states, err = statesOf(ctx)
			if err == nil {
				placed, err = states.placed(ctx, end-span, end-1)
			}
			if _, refused := errors.AsType[*chain.Error](err); refused && span > 1 {
				span, err = span/2, nil // Nodes limit the blocks or the events of one request.
				continue
			}
			for _, hold := range placed {
				if !yield(hold, nil) {
					return
				}
			}
			end -= span
			if len(placed) < manyEvents {
				span *= 2
			}
		}
		if err != nil {
			yield(connector.Hold{}, err)
		}
	}
}

// placed returns the holds that some blocks placed.
func (s snapshot) placed(ctx context.Context, first, last chain.Quantity) ([]connector.Hold, error) {
	events, err := s.Node.Events(ctx, s.Contract, "Held(bytes16,bytes)", first, last)
	if err != nil {
		return nil, err
	}
	holds := make([]connector.Hold, len(events))
	for i, event := range events {
		if holds[i].Terms, err = event.Bytes(1); err != nil {
			return nil, err
		}
		holds[i].ID = port.ID(event)
	}
	return s.withStates(ctx, holds)
}

func (s snapshot) withStates(ctx context.Context, holds []connector.Hold) ([]connector.Hold, error) {
	ids := make([]port.ID, len(holds))
	for i, hold := range holds {
		ids[i] = hold.ID
	}
	entries, err := look(ctx, s.View, ids)
	if err != nil {
		return nil, err
	}
	holds = slices.Clone(holds)
	for i, entry := range entries {
		holds[i].State = entry.state
	}
	return holds, nil
}

// recount returns the tally up to an id from every hold, and the block of which that is true. Reading them all may take longer
// than a node keeps one block's state. So those that have ended are read as of ever newer blocks, and the others at the end.
func (c *Connector) recount(ctx context.Context, first snapshot, through port.ID) (port.Tally, snapshot, error) {
	var tally port.Tally
	var open []port.ID
	var confirmed uint64 // It includes later ids.
	note := func(id port.ID, state port.State) {
		if state == port.Held {
			open = append(open, id)
		}
		if state != port.Confirmed {
			return
		}
		confirmed++
		if id.Compare(through) <= 0 {
			tally = tally.With(id)
		}
	}
	count := func(holds iter.Seq2[connector.Hold, error]) error {
		for hold, err := range holds {
			if err != nil {
				return err
			}
			note(hold.ID, hold.State)
		}
		return nil
	}
	if err := count(first.holds(ctx, 0, c.snapshot)); err != nil {
		return tally, first, err
	}
	last, err := c.snapshot(ctx)
	if err == nil {
		err = count(last.holds(ctx, first.block+1, last.itself))
	}
	if err != nil {
		return tally, first, err
	}
	entries, err := look(ctx, last.View, open)
	if err != nil {
		return tally, last, err
	}
	for i, entry := range entries {
		note(open[i], entry.state)
	}
	// A node that has pruned its receipts may answer with no events, and no error.
	words, err := last.Words(ctx, 3, "tally()")
	if err == nil && confirmed < words[1].Uint64() {
		const pruned = "the port has %d confirmed holds, and the node has the events of only %d; use a node that keeps them all"
		err = fmt.Errorf(pruned, words[1].Uint64(), confirmed)
	}
	return tally, last, err
}

// runningTally returns that of the confirmed holds up to an id, from the contract's running total, unless too many are later.
func (s snapshot) runningTally(ctx context.Context, through port.ID) (_ port.Tally, known bool, _ error) {
	words, err := s.Words(ctx, 3, "tally()")
	if err != nil {
		return port.Tally{}, false, err
	}
	highest, tally := port.ID(words[0][:]), port.Tally{Count: words[1].Uint64(), Sum: words[2].Uint64()}
	beyond := highest.Compare(through) > 0
	if beyond && (highest.Series() != through.Series() || highest.Count()-through.Count() > mostLateIDs) {
		return port.Tally{}, false, nil
	}
	var late []port.ID
	for count := highest.Count(); beyond && count > through.Count(); count-- {
		late = append(late, port.NewID(through.Series(), count))
	}
	entries, err := look(ctx, s.View, late)
	for i, entry := range entries {
		if entry.state == port.Confirmed {
			tally = tally.Without(late[i])
		}
	}
	return tally, true, err
}

// openHolds finds the holds that have not ended. The contract says how many there are, so it reads events only until it has them
// all, and it remembers them, so that an old one is not looked for twice.
type openHolds struct {
	mu   sync.Mutex
	last []connector.Hold
}

func (o *openHolds) in(ctx context.Context, s snapshot) ([]connector.Hold, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	count, err := s.Word(ctx, "open()")
	if err != nil {
		return nil, err
	}
	known, err := s.withStates(ctx, o.last)
	if err != nil {
		return nil, err
	}
	found := map[port.ID]connector.Hold{}
	note := func(holds ...connector.Hold) (complete bool) {
		for _, hold := range holds {
			if hold.State == port.Held {
				found[hold.ID] = hold
			}
		}
		return uint64(len(found)) == count.Uint64()
	}
	if !note(known...) {
		for hold, err := range s.holds(ctx, 0, s.itself) {
			if err != nil {
				return nil, err
			}
			if note(hold) {
				break
			}
		}
	}
	if !note() {
		return nil, fmt.Errorf("the port has %d open holds, and the node has the events of only %d", count.Uint64(), len(found))
	}
	o.last = slices.SortedFunc(maps.Values(found), func(a, b connector.Hold) int { return a.ID.Compare(b.ID) })
	return slices.Clone(o.last), nil
}
