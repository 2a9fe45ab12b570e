package evm

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm/chain"
)

const (
	// Events are read from firstSpan blocks at once, and then from more while there are few.
	firstSpan, longestSpan = 4, 10_000
	manyEvents             = 5000
	calmRequests           = 16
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
		for back := walkFrom(s.block); err == nil && back.end > first; {
			var placed []connector.Hold
			var states snapshot
			if placed, err = back.next(ctx, s.View, first); err == nil {
				states, err = statesOf(ctx)
			}
			if err == nil {
				placed, err = states.withStates(ctx, placed)
			}
			for i := 0; err == nil && i < len(placed); i++ {
				if !yield(placed[i], nil) {
					return
				}
			}
		}
		if err != nil {
			yield(connector.Hold{}, err)
		}
	}
}

// walk reads the events of ever older blocks, which needs no block's state.
type walk struct {
	// The blocks below end are still to be read, and the next request is for span of them.
	end, span chain.Quantity
	// calm counts the requests until the span may grow again, after a node has refused one.
	calm int
}

func walkFrom(block chain.Quantity) walk { return walk{end: block + 1, span: firstSpan} }

// next returns the holds that the next few blocks placed, with no states. It goes no further than a block that is below end.
func (w *walk) next(ctx context.Context, contract chain.View, first chain.Quantity) ([]connector.Hold, error) {
	span := min(w.span, longestSpan, w.end-first)
	events, err := contract.Node.Events(ctx, contract.Contract, "Held(bytes16,bytes)", w.end-span, w.end-1)
	if _, refused := errors.AsType[*chain.Error](err); refused && span > 1 {
		w.span, w.calm = span/2, calmRequests // Nodes limit the blocks or the events of one request.
		return w.next(ctx, contract, first)
	}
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
	w.end, w.span, w.calm = w.end-span, span, w.calm-1
	if len(holds) < manyEvents && w.calm < 0 {
		w.span *= 2
	}
	return holds, nil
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
