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

// rotate replaces a validator as its operators would, and returns once the newcomer signs blocks.
func (n *Network) rotate(ctx context.Context, place faultproxy.Place) error {
	ledger := n.ledgers[place.Ledger]
	ledger.rotating.Lock()
	defer ledger.rotating.Unlock()
	leaver := n.seats(place.Ledger)[place.Seat]
	newcomer, err := n.recruit(leaver)
	if err != nil {
		return err
	}
	newcomer.earlier = leaver.earlier
	rotation := &wire.Rotation{Seat: uint32(place.Seat), Newcomer: newcomer.public}
	if err := n.Enact(ctx, &wire.Proposal{Ledger: place.Ledger, Change: &wire.Proposal_Rotation{Rotation: rotation}}); err != nil {
		return err
	}
	if err := newcomer.restart(""); err != nil {
		return err
	}
	if err := newcomer.await(ctx, func(h validator.Health) bool { return h.Signing }); err != nil {
		return err
	}
	if err := n.release(leaver); err != nil {
		return err
	}
	newcomer.endedCPU.Add(int64(leaver.describe().EndedCPU))
	return errors.Join(n.seat(newcomer), n.checkpoint(ctx, place.Ledger))
}

// recruit makes a validator to succeed another.
func (n *Network) recruit(leaver *seated) (*seated, error) {
	host, _, _ := net.SplitHostPort(leaver.public.ApiAddress)
	for generation := 1; ; generation++ {
		name := fmt.Sprintf("%s-%d", validatorName(leaver.place.Ledger, leaver.place.Seat), generation)
		if _, err := os.Stat(filepath.Join(n.Dir, validatorsFolder, name)); err == nil {
			continue
		}
		if _, err := n.create(name, leaver.place.Ledger, host, leaver.settings.State != ""); err != nil {
			return nil, err
		}
		return n.load(name, leaver.place)
	}
}

func (n *Network) seat(v *seated) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ledgers[v.place.Ledger].seats[v.place.Seat] = v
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
