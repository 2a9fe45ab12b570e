package devnet

import (
	"context"
	"errors"
	"slices"

	"harbourline.example/calltree/internal/testing/devnet/faultproxy"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

// grow adds a seat as the operators would, and returns once its validator signs blocks.
func (n *Network) grow(ctx context.Context, ledger string) error {
	defer n.lockSeats(ledger)()
	seats := n.seats(ledger)
	newcomer, err := n.recruit(faultproxy.Place{Ledger: ledger, Seat: len(seats)}, seats[0])
	if err != nil {
		return err
	}
	if err := n.bringIn(ctx, newcomer, setOf(seats).Growth(newcomer.public)); err != nil {
		return err
	}
	return errors.Join(n.reseat(ledger, append(seats, newcomer)), n.checkpoint(ctx, ledger))
}

// shrink removes a validator with its seat, and returns once the ledger has begun its next epoch.
func (n *Network) shrink(ctx context.Context, leaver *seated) error {
	ledger := leaver.place.Ledger
	defer n.lockSeats(ledger)()
	seats := n.seats(ledger)
	seat, last := slices.Index(seats, leaver), len(seats)-1
	if seat < 0 {
		return errLeft
	}
	trust, err := n.Trust()
	if err != nil {
		return err
	}
	epoch := trust.Validators(ledger).Epoch
	if err := n.enactRotation(ctx, ledger, setOf(seats).Shrinkage(seat)); err != nil {
		return err
	}
	seats[seat] = seats[last]
	seats = seats[:last]
	witness := seats[max(slices.IndexFunc(seats, (*seated).works), 0)]
	if err := witness.await(ctx, func(h validator.Health) bool { return h.Epoch > epoch }); err != nil {
		return err
	}
	return errors.Join(n.release(leaver), n.reseat(ledger, seats), n.checkpoint(ctx, ledger))
}

func setOf(seats []*seated) *wire.ValidatorSet {
	set := new(wire.ValidatorSet)
	for _, v := range seats {
		set.Validators = append(set.Validators, v.public)
	}
	return set
}
