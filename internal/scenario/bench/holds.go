package bench

import (
	"context"
	"fmt"
	"time"

	"harbourline.example/calltree/internal/scenario/canvass"
	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/wire"
)

const (
	sampleEvery = 250 * time.Millisecond
	sampleTime  = 450 * time.Millisecond
	inspectTime = 5 * time.Second
)

// sampleHolds asks one validator of each ledger, and keeps to that seat for as long as it answers. An answer takes a walk over
// all the trees in flight, between two blocks. So only the first of several drivers asks, and it begins with a middle seat, which
// seldom leads.
func (d *driver) sampleHolds(ctx context.Context) {
	if d.options.Share.Index > 0 {
		return
	}
	turns := make([]int, len(d.network.ledgers))
	for atMs := d.nowMs(); ctx.Err() == nil; atMs = d.nowMs() {
		lying := d.network.lyingSeats()
		holds, _ := d.network.gather(ctx, sampleTime, func(ctx context.Context, i int, ledger string) (*wire.Inspection, error) {
			validators, err := d.network.Client.Validators(ledger)
			if err != nil {
				return nil, err
			}
			seat := func() int { return (len(validators)/2 + turns[i]) % len(validators) }
			// The last seat is asked even if it lies, so that there is always one to ask.
			for lying[place{ledger, seat()}] && seat() < len(validators)-1 {
				turns[i]++
			}
			inspection, err := validators[seat()].Inspect(ctx, d.network.Signer(workload.Auditor))
			if err != nil {
				turns[i]++
			}
			return inspection, err
		})
		d.recorder.record(&history.Line{AtMs: atMs, Holds: holds})
		sleep(ctx, sampleEvery-workload.Milliseconds(d.nowMs()-atMs))
	}
}

type place struct {
	ledger string
	seat   int
}

func (n *Network) lyingSeats() map[place]bool {
	lying := map[place]bool{}
	for _, v := range n.validators() {
		lying[place{v.Ledger, v.Seat}] = v.Lie != ""
	}
	return lying
}

// gather inspects every ledger at once. The sample has those that gave an inspection, with or without an error.
func (n *Network) gather(
	ctx context.Context, limit time.Duration, inspect func(ctx context.Context, i int, ledger string) (*wire.Inspection, error),
) (map[string]history.Held, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	inspections, err := canvass.Each(n.ledgers, func(i int, ledger string) (*wire.Inspection, error) {
		return inspect(ctx, i, ledger)
	})
	sample := map[string]history.Held{}
	for i, inspection := range inspections {
		if inspection != nil {
			sample[n.ledgers[i]] = heldBy(inspection)
		}
	}
	return sample, err
}

func heldBy(inspection *wire.Inspection) history.Held {
	count := func(c *wire.HoldCounts) history.Counts {
		return history.Counts{Locks: int(c.GetLocks()), Inserts: int(c.GetInserts()), Reservations: int(c.GetReservations())}
	}
	held := history.Held{Old: map[string]history.Counts{}}
	for _, root := range inspection.Roots {
		held.Counts = held.Plus(count(root.All))
		if old := count(root.Old); old != (history.Counts{}) {
			held.Old[root.Root] = old
		}
	}
	return held
}

// atRest samples the holds, and says why the network is not at rest, if it is not. At rest, all the validators of each
// ledger are at one block, and have nothing in flight.
func (n *Network) atRest(ctx context.Context) (map[string]history.Held, error) {
	refreshing, cancel := context.WithTimeout(ctx, inspectTime)
	defer cancel()
	n.Client.Refresh(refreshing)
	return n.gather(ctx, inspectTime, func(ctx context.Context, _ int, ledger string) (*wire.Inspection, error) {
		seats, err := n.canvass(ledger).Inspect(ctx)
		switch {
		case len(seats) == 0:
			return nil, err
		case err != nil:
			return seats[0], err
		}
		return seats[0], unrest(seats)
	})
}

func unrest(seats canvass.Seats) error {
	if err := seats.Disagreement(); err != nil || seats.InFlight() == 0 {
		return err
	}
	first := seats[0]
	return fmt.Errorf("%s still holds %+v, and has %d undecided and %d unacknowledged trees",
		first.Ledger, heldBy(first).Counts, first.Undecided, first.Unacknowledged)
}
