package drive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// drainWithin is twice the longest pause between two attempts of a firing.
const drainWithin = time.Minute

// extraEvery makes timers, and payments through the port, each a tenth of the rate.
func (r *run) extraEvery() time.Duration { return 10 * time.Second / time.Duration(r.Rate) }

// useTimers sets timers that move money between two ledgers. Some are rejected, and half are removed at about their time.
func (r *run) useTimers(ctx context.Context, stop <-chan struct{}) {
	a := newAuthor(r.Seed, "tmr")
	alone := func(ledger string, only step) *record.Call {
		return a.call(&segment{ledger, r.withMark(a, ledger, only)})
	}
	for passed(r.extraEvery(), stop) {
		l, name := shuffled(a, ledgers...), a.label()
		firing, fallback := a.sweep(l[0], l[1]), a.sweep(l[0], l[2])
		if a.chance(25) {
			a.insert(firing, step{Op: plannedCode})
		}
		due := time.Now().Add(time.Duration(a.IntN(3000)) * time.Millisecond).Truncate(time.Millisecond)
		set := alone(l[0], step{Op: "schedule", Key: name, Amount: due.UnixMilli(), Calls: []*segment{firing, fallback}})
		timer := &record.Timer{Due: due, Setter: set.Name(), Firing: a.call(firing).Plan, Fallback: a.call(fallback).Plan}
		remove := alone(l[0], step{Op: "unschedule", Key: name})
		removeAt := due.Add(time.Duration(a.IntN(600)-400) * time.Millisecond)
		if a.chance(50) {
			timer.Remover = remove.Name()
		}
		r.record.Timers = append(r.record.Timers, timer)
		r.spawn(func() {
			if r.send(ctx, r.main, set, usualPatience).Verdict == record.Accepted && timer.Remover != "" {
				time.Sleep(time.Until(removeAt))
				r.send(ctx, r.spare, remove, usualPatience)
			}
		})
	}
}

// withMark adds a mark to a step if blocks will be lost, so that the last state shows whether its ledger has kept it.
func (r *run) withMark(a *author, ledger string, only step) []step {
	if !r.lossy {
		return []step{only}
	}
	return append(a.marked(ledger).Steps, only)
}

// releaseTimers is done by operators who do not ask which removals have been lost.
func (r *run) releaseTimers(ctx context.Context, among []string) error {
	for _, ledger := range among {
		seats, err := r.canvass(r.main, ledger).Inspect(ctx)
		if err == nil && slices.ContainsFunc(seats, func(seat *wire.Inspection) bool { return seat.GetHeldTimers() != nil }) {
			err = r.enact(ctx, "timers", ledger)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sweep takes no lock, and its events name nobody.
func (a *author) sweep(from, to string) *segment {
	payer, payee, amount := a.marked(from), a.marked(to), 1+a.Int64N(potFunds)
	payer.Steps[0].To, payee.Steps[0].To = nil, nil
	payee.Steps = append(payee.Steps, step{Op: "credit", Key: "vault", Amount: amount})
	payer.Steps = append(payer.Steps, step{Op: "debit", Key: "vault", Amount: amount}, step{Op: "call", Calls: []*segment{payee}})
	return payer
}

func (r *run) awaitTimers(ctx context.Context) error {
	return drain(ctx, func(ctx context.Context) error {
		for _, ledger := range ledgers {
			for page, err := range r.main.Timers(ctx, r.signers[auditor], client.Listing{Prefix: ledger}) {
				if err != nil {
					return err
				}
				if len(page.Timers) > 0 {
					return fmt.Errorf("the timer %s does not end: %v", page.Timers[0].Key, page.Timers[0].Refusal)
				}
			}
		}
		return nil
	})
}

// drain asks what is left until nothing is.
func drain(ctx context.Context, left func(context.Context) error) error {
	deadline := time.Now().Add(drainWithin)
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(answerWithin))
	defer cancel()
	for ; ; time.Sleep(usualLatency) {
		if err := left(ctx); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}
