package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Two statements that meet at a time must find the same place for it, whenever each is asked for. So a time is a bound only if
// the ledger's clock has passed it, and has done so once.

const (
	// nearlyReached is how far ahead of the ledger's clock a time is waited for. A job at midnight may well be a little ahead.
	nearlyReached = 10 * time.Second
	// reachPause lies between two of the reachTries looks at that clock.
	reachPause, reachTries = 500 * time.Millisecond, 30
)

// reach renews the head until that has reached a time.
func (s *statement) reach(ctx context.Context, at time.Time) error {
	for tries := 0; ; tries++ {
		now := timeOf(s.answer.Header())
		if !at.After(now) {
			return nil
		}
		if at.Sub(now) > nearlyReached || tries == reachTries {
			return rejected(contract.Invalid, s.ledger, fmt.Errorf("%s has not come, since the ledger's clock is at %s. "+
				"Ask again later, or leave the end out to close now", at.UTC().Format(time.RFC3339Nano), now.Format(time.RFC3339Nano)))
		}
		select {
		case <-ctx.Done(): // The query says why.
		case <-time.After(reachPause):
		}
		s.headAt = time.Time{}
		if err := s.renewHead(ctx); err != nil {
			return err
		}
	}
}

func (s *statement) locateTime(ctx context.Context, at time.Time) (Moment, error) {
	timeMs, present := at.Add(time.Millisecond-1).UnixMilli(), s.answer.Header().Height
	setbacks, err := s.keptSetbacks(ctx)
	if err != nil {
		return Moment{}, err
	}
	for _, back := range setbacks {
		if back.to.TimeMs < timeMs && timeMs <= back.from.TimeMs {
			const twice = "the ledger's clock has passed %s twice, since it was set back from %s to %s after height %d. " +
				"Give a cursor or a height, such as the closing cursor of the last statement"
			return Moment{}, rejected(contract.Invalid, s.ledger, fmt.Errorf(twice, at.UTC().Format(time.RFC3339Nano),
				timeOf(back.from).Format(time.RFC3339Nano), timeOf(back.to).Format(time.RFC3339Nano), back.from.Height))
		}
	}
	if err := s.checkPrunedSetbacks(ctx, at, timeMs); err != nil {
		return Moment{}, err
	}
	headers, err := s.firstAt(ctx, present, timeMs)
	if err != nil {
		return Moment{}, err
	}
	first := headers[len(headers)-1]
	moment := s.momentBefore(first.Height)
	moment.Cursor.Mark, moment.Cursor.Cuts = markOf(first), first.Cuts
	if len(headers) == 2 {
		moment.Time = timeOf(headers[0])
	}
	return moment, nil
}

// checkPrunedSetbacks refuses a time that the clock may have passed in blocks that have been pruned, and been set back from.
func (s *statement) checkPrunedSetbacks(ctx context.Context, at time.Time, timeMs int64) error {
	present := s.answer.Header()
	if present.Setbacks == uint64(len(s.setbacks)) || !rule.SetbacksRemembered.In(present.Format()) {
		return nil
	}
	answer, err := s.client.query(ctx, s.ledger, s.signer, &wire.Query{Head: s.key, Format: limits.Format})
	if err != nil {
		return err
	}
	times, kept := answer.GetAnswer().SetBackFromMs, len(s.setbacks)+int(answer.Header().Setbacks-present.Setbacks)
	if pruned := times[:max(len(times)-kept, 0)]; len(pruned) > 0 && timeMs <= slices.Max(pruned) {
		const twice = "the ledger's clock may have passed %s twice, since it was set back from %s in blocks that have been pruned. " +
			"Give a cursor or a height, such as the closing cursor of the last statement"
		return rejected(contract.Invalid, s.ledger, fmt.Errorf(twice, at.UTC().Format(time.RFC3339Nano),
			time.UnixMilli(slices.Max(pruned)).UTC().Format(time.RFC3339Nano)))
	}
	return nil
}

// setback is two neighbouring blocks, between which the ledger's clock has gone back.
type setback struct{ from, to *wire.Header }

// keptSetbacks finds all that are in the validators' history. Headers count them, so none can be hidden, and a ledger that has
// had none costs no request.
func (s *statement) keptSetbacks(ctx context.Context) ([]setback, error) {
	present := s.answer.Header()
	for oldest := uint64(1); s.setbacks == nil && present.Setbacks > 0 && oldest < present.Height; {
		first, err := s.header(ctx, oldest)
		if err == nil {
			s.setbacks, err = s.setbacksBetween(ctx, []setback{}, first, present)
		}
		if gone, isGone := errors.AsType[prunedError](err); isGone && gone.oldest > oldest {
			oldest = gone.oldest
		} else if err != nil {
			return nil, err
		}
	}
	return s.setbacks, nil
}

func (s *statement) setbacksBetween(ctx context.Context, found []setback, low, high *wire.Header) ([]setback, error) {
	switch {
	case low.Setbacks == high.Setbacks:
		return found, nil
	case low.Height+1 == high.Height:
		return append(found, setback{low, high}), nil
	}
	middle, err := s.header(ctx, low.Height+(high.Height-low.Height)/2)
	if err == nil {
		found, err = s.setbacksBetween(ctx, found, low, middle)
	}
	if err != nil {
		return nil, err
	}
	return s.setbacksBetween(ctx, found, middle, high)
}
