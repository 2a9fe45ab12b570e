package main

import (
	"context"
	"errors"
	"time"

	"harbourline.example/calltree/internal/testing/fault"
)

// disturbance applies a fault, and returns when that is over.
type disturbance func(context.Context) error

func (r *rig) disturbances() map[string]disturbance {
	return map[string]disturbance{
		"none": func(context.Context) error { return nil },
		"kill-connectors": func(ctx context.Context) (err error) {
			for range 5 {
				r.killConnectors()
				err = errors.Join(err, r.startConnectors())
				sleep(ctx, 700*time.Millisecond)
			}
			return err
		},
		// The connectors come back only when the load has ended.
		"dead-port": func(context.Context) error {
			r.killConnectors()
			return nil
		},
		"replace-witnesses": func(ctx context.Context) error {
			copy(r.port.Witnesses, r.names("next")[:r.witnesses-r.liars])
			err := r.enactPort(ctx)
			r.killConnectors()
			return errors.Join(err, r.startConnectors())
		},
		"rotate":     func(ctx context.Context) error { return r.apply(ctx, "rotate", cash, fault.Leader) },
		"rotate-all": func(ctx context.Context) error { return r.applyToEach(ctx, "rotate", cash) },
		"grow":       func(ctx context.Context) error { return r.apply(ctx, "grow", cash, "") },
		"shrink":     func(ctx context.Context) error { return r.apply(ctx, "shrink", cash, fault.Seat(0)) },
		"kill-ledger": func(ctx context.Context) error {
			return errors.Join(r.apply(ctx, "kill", cash, fault.All), r.apply(ctx, "recover", cash, ""), r.network.Ready(ctx))
		},
		"isolate-root": func(ctx context.Context) error {
			err := r.apply(ctx, "isolate", title, "")
			sleep(ctx, 12*time.Second)
			return errors.Join(err, r.apply(ctx, "heal", "", ""))
		},
		// The port's ledger has the newest format already, so it is only restarted.
		"upgrade": func(ctx context.Context) error {
			return errors.Join(r.applyToEach(ctx, "restart", cash), r.upgrade(ctx, title))
		},
	}
}

func (r *rig) apply(ctx context.Context, kind, ledger string, target fault.Target) error {
	return r.network.Apply(ctx, fault.Fault{Kind: kind, Ledger: ledger, Validator: target})
}

func (r *rig) applyToEach(ctx context.Context, kind, ledger string) error {
	for _, validator := range r.network.Validators() {
		if validator.Ledger != ledger {
			continue
		}
		if err := r.apply(ctx, kind, ledger, fault.Seat(validator.Seat)); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) upgrade(ctx context.Context, ledger string) error {
	kind := "upgrade"
	if r.earlier == "" {
		kind = "restart"
	}
	return errors.Join(r.applyToEach(ctx, kind, ledger), r.apply(ctx, "switch", ledger, ""))
}
