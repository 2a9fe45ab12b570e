package devnet

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/testing/devnet/faultproxy"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

// ErrNoLedger says that a ledger is not one of the devnet's own, as one that joined later is not.
var ErrNoLedger = errors.New("the devnet has no ledger")

// Approvers returns the node keys of a ledger's seated validators, from the folder of a devnet.
func Approvers(dir, ledger string) (approvers []client.Signer, err error) {
	var seats seating
	if err := readJSON(filepath.Join(dir, seatsFile), &seats); err != nil {
		return nil, fmt.Errorf("%s is not a devnet's folder: %w", dir, err)
	}
	if _, ok := seats[ledger]; !ok {
		return nil, fmt.Errorf("%w %.80q", ErrNoLedger, ledger)
	}
	for _, name := range seats[ledger] {
		var key crypto.Signer
		if key, err = identity.ReadKey(filepath.Join(dir, validatorsFolder, name, config.DefaultValidator().NodeKey)); err != nil {
			return nil, err
		}
		approvers = append(approvers, client.Signer{Name: name, Key: key})
	}
	return approvers, nil
}

// Enact has a ledger's validators approve a change, and enacts it. It fills in the rest of the proposal.
func (n *Network) Enact(ctx context.Context, proposal *wire.Proposal) error {
	approvers, err := Approvers(n.Dir, proposal.Ledger)
	if err != nil {
		return err
	}
	trust, err := n.Trust()
	if err != nil {
		return err
	}
	c := client.New(client.Config{Trust: trust})
	defer c.Close()
	return govern.EnactAlone(ctx, c, proposal, approvers)
}

var errLeft = errors.New("that validator has left meanwhile")

// lockSeats lets one of a ledger's seats change at a time.
func (n *Network) lockSeats(ledger string) (unlock func()) {
	n.ledgers[ledger].rotating.Lock()
	return n.ledgers[ledger].rotating.Unlock
}

// rotate replaces the validator in a seat as its operators would, and returns once the newcomer signs blocks.
func (n *Network) rotate(ctx context.Context, place faultproxy.Place) error {
	defer n.lockSeats(place.Ledger)()
	seats := n.seats(place.Ledger)
	if place.Seat < 0 || place.Seat >= len(seats) {
		return errLeft
	}
	leaver := seats[place.Seat]
	newcomer, err := n.recruit(place, leaver)
	if err != nil {
		return err
	}
	if err := n.bringIn(ctx, newcomer, &wire.Rotation{Seat: uint32(place.Seat), Newcomer: newcomer.public}); err != nil {
		return err
	}
	if err := n.release(leaver); err != nil {
		return err
	}
	newcomer.endedCPU.Add(int64(leaver.describe().EndedCPU))
	seats[place.Seat] = newcomer
	return errors.Join(n.reseat(place.Ledger, seats), n.checkpoint(ctx, place.Ledger))
}

func (n *Network) enactRotation(ctx context.Context, ledger string, rotation *wire.Rotation) error {
	return n.Enact(ctx, &wire.Proposal{Ledger: ledger, Change: &wire.Proposal_Rotation{Rotation: rotation}})
}

// bringIn enacts a newcomer's rotation, starts it, and returns once it signs blocks.
func (n *Network) bringIn(ctx context.Context, newcomer *seated, rotation *wire.Rotation) error {
	if err := n.enactRotation(ctx, newcomer.place.Ledger, rotation); err != nil {
		return err
	}
	if err := newcomer.restart(""); err != nil {
		return err
	}
	return newcomer.await(ctx, func(h validator.Health) bool { return h.Signing })
}

// recruit makes a validator for a place, which is set up like another.
func (n *Network) recruit(place faultproxy.Place, like *seated) (*seated, error) {
	host, _, _ := net.SplitHostPort(like.public.ApiAddress)
	name := validatorName(place.Ledger, place.Seat)
	for generation := 1; ; generation++ {
		if _, err := os.Stat(filepath.Join(n.Dir, validatorsFolder, name)); err != nil {
			break
		}
		name = fmt.Sprintf("%s-%d", validatorName(place.Ledger, place.Seat), generation)
	}
	if _, err := n.create(name, place.Ledger, host, like.settings.State != "", like.settings.Storage()); err != nil {
		return nil, err
	}
	newcomer, err := n.load(name, place)
	if err == nil {
		newcomer.earlier = like.earlier
	}
	return newcomer, err
}

// reseat records who has a ledger's seats.
func (n *Network) reseat(ledger string, holders []*seated) error {
	for seat, v := range holders {
		n.admit(v, faultproxy.Place{Ledger: ledger, Seat: seat})
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ledgers[ledger].seats = holders
	seats := seating{}
	for name, ledger := range n.ledgers {
		for _, holder := range ledger.seats {
			seats[name] = append(seats[name], holder.public.Name)
		}
	}
	return writeJSON(filepath.Join(n.Dir, seatsFile), seats)
}

// checkpoint tells the folder of a ledger's handovers, so that clients and newcomers find the validators of today.
func (n *Network) checkpoint(ctx context.Context, ledger string) error {
	n.remembering.Lock()
	defer n.remembering.Unlock()
	trust, err := n.Trust()
	if err != nil {
		return err
	}
	seeds := map[string][]string{}
	for _, v := range n.seats(ledger) {
		seeds[ledger] = append(seeds[ledger], v.public.ApiAddress)
	}
	c := client.New(client.Config{Trust: trust, Seeds: seeds})
	defer c.Close()
	c.Refresh(ctx)
	return n.folder.Remember(trust)
}
