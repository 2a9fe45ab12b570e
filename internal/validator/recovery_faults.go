package validator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/validator/recovery"
)

// A recovery fails with one of these if it has not got all that its sources should have.
var (
	ErrDamagedSource = errors.New("a source is damaged, and no other makes up for it")
	ErrLockedSource  = errors.New("a source needs another key or another binary, and no other makes up for it")
	// ErrOutage cannot be accepted, since nothing need have been lost.
	ErrOutage = errors.New("a source could not be read, and may well be sound")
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
	r.Faults = faults
	if ctx.Err() != nil {
		r.Faults, r.States = nil, nil
	}
	return context.Cause(ctx)
}

// refuseDoubt fails unless the state is the ledger's by the rules in package recovery. A dry run first shows where one that is
// only somebody's word would lead.
func (r *recoverer) refuseDoubt() error {
	doubt := r.rebuilt.Doubt
	if doubt == nil || errors.Is(doubt, recovery.ErrUnvouched) && r.DryRun && r.Export == nil {
		return nil
	}
	for _, state := range r.States {
		state.Taken = false
	}
	r.Faults = slices.Concat(r.unread, r.rebuilt.Faults[:r.rebuilt.Unsound]) // The rest depend on that state.
	return doubt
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
