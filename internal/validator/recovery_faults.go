package validator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/validator/recovery"
)

// A recovery fails with one of these if it has not got all that its sources should have.
var (
	ErrDamagedSource = errors.New("a source is damaged, and no other makes up for it")
	ErrLockedSource  = errors.New("a source needs another key or another binary, and no other makes up for it")
	// ErrOutage cannot be accepted, since nothing need have been lost.
	ErrOutage = errors.New("a source could not be read, and may well be sound")
	// ErrTwoHistories cannot be accepted either, since each may have calls that were confirmed.
	ErrTwoHistories = errors.New("machines have been put back, and the ledger has two histories")
)

// haltOnOutage returns a context that ends at the first outage, wherever that is met.
func (r *recoverer) haltOnOutage(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	r.config.Halt = func(outage error) { cancel(fmt.Errorf("%w: %w", ErrOutage, outage)) }
	return ctx, cancel
}

// takeFaults reports those of a rebuilding, unless that has been halted. What it found then says nothing of the sources.
func (r *recoverer) takeFaults(ctx context.Context, faults []recovery.Fault) error {
	for _, fault := range faults {
		if recovery.IsOutage(fault.Err) {
			r.config.Halt(fmt.Errorf("%s: %w", fault.Source, fault.Err))
		}
	}
	if r.Faults = faults; ctx.Err() != nil {
		r.Faults, r.States = nil, nil
	}
	return context.Cause(ctx)
}

// refuseFork leaves it to the operators to give up a backup's history, unless a cut's signers have decided already.
func (r *recoverer) refuseFork(ctx context.Context) error {
	if r.config.UpTo != 0 {
		return nil
	}
	var forks []string
	for _, source := range r.Sources {
		if height, found := r.rebuilt.Forks(ctx, source); found {
			forks = append(forks, fmt.Sprintf("%s has another block %d", source.Name, height))
			r.Faults = slices.DeleteFunc(r.Faults, func(f recovery.Fault) bool { return f.Source == source.Name })
		}
	}
	if len(forks) == 0 || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("%w: one is that of %s, and %s", ErrTwoHistories, r.Base, strings.Join(forks, ", and "))
}

// refuseLoss fails if no other source makes up for a fault, unless the operator accepts that.
func (r *recoverer) refuseLoss() error {
	costly := slices.DeleteFunc(slices.Clone(r.Faults), func(f recovery.Fault) bool { return !f.Costly })
	switch {
	case r.AcceptDamage || len(costly) == 0:
		return nil
	case slices.ContainsFunc(costly, recovery.Fault.IsLocked):
		return ErrLockedSource
	}
	return ErrDamagedSource
}
