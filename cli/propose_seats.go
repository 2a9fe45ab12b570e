package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

func (app App) proposeNewSeat() *cobra.Command {
	return app.proposal("add-seat LEDGER PUBLIC-FILE", "Add a seat for a new validator, once it has caught up",
		"add-seat cash newcomer.json --out add.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			newcomer, site, err := config.ReadPlacedValidator(args[0])
			if err != nil {
				return err
			}
			if err := now.resize(proposal, now.validators().Growth(newcomer)); err != nil {
				return err
			}
			now.addSite(proposal, newcomer.Name, site)
			return nil
		})
}

func (app App) proposeLostSeat() *cobra.Command {
	return app.proposal("remove-seat LEDGER VALIDATOR", "Remove a validator with its seat",
		"remove-seat cash inst07-cash --out remove.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			set := now.validators()
			seat := slices.IndexFunc(set.Validators, func(v *wire.Validator) bool { return v.Name == args[0] })
			if seat < 0 {
				return usageError("%.80q is not a validator of %s", args[0], now.Ledger)
			}
			return now.resize(proposal, set.Shrinkage(seat))
		})
}

func (app App) proposeSameSeats() *cobra.Command {
	return app.proposal("keep-seats LEDGER", "Call off a change of size that is waiting", "keep-seats cash --out keep.proposal", 0,
		func(proposal *wire.Proposal, _ []string, now standing) error {
			if !now.Rotation.Resizes() {
				return fmt.Errorf("no change of size is waiting, so %w", errNoChange)
			}
			proposal.Change = &wire.Proposal_Rotation{
				Rotation: &wire.Rotation{Seat: now.Rotation.Seat, Seats: uint32(now.validators().Seats())},
			}
			return nil
		})
}

func (now standing) validators() *wire.ValidatorSet {
	return now.session.Trust().Validators(now.Ledger)
}

// resize refuses at once what the ledger would refuse after all the approvals.
func (now standing) resize(proposal *wire.Proposal, rotation *wire.Rotation) error {
	var old []string
	for _, peer := range now.Peers {
		known := now.session.Trust().Validators(peer.Ledger)
		if !peer.Expelled && !rule.AnySize.In(peer.Format) && known.Seats() == limits.FixedSeats {
			old = append(old, peer.Ledger)
		}
	}
	if len(old) > 0 {
		return fmt.Errorf("%s must keep seven seats until its peers have switched: see 'propose format' for %s",
			now.Ledger, strings.Join(old, ", "))
	}
	if err := now.checkWaiting(rotation.Seat); err != nil {
		return err
	}
	proposal.Change = &wire.Proposal_Rotation{Rotation: rotation}
	return certify.CheckSet(certify.NewVerifier(), now.validators().After(rotation))
}

// checkWaiting refuses to change one seat while another is changing.
func (now standing) checkWaiting(seat uint32) error {
	switch waiting := now.Rotation; {
	case waiting == nil:
	case waiting.Seat != seat && now.Cut.GetClosed():
		return fmt.Errorf("a change of seat %d still waits, and one from before the cut does until the ledger is open: "+
			"call it off, or propose it again and let it finish", waiting.Seat)
	case waiting.Newcomer == nil && waiting.Seat != seat:
		return fmt.Errorf("seat %d still waits to be removed: bring the other validators up, or propose keep-seats", waiting.Seat)
	case waiting.Seat != seat:
		return fmt.Errorf("seat %d still waits for %s to take it: start that validator, and then propose again",
			waiting.Seat, waiting.Newcomer.GetName())
	case waiting.Newcomer == nil:
		now.note("this seat is waiting to be removed, and this proposal takes the place of that one")
	default:
		now.note("%s is waiting for this seat, and this proposal takes the place of that one", waiting.Newcomer.GetName())
	}
	return nil
}

func describeResize(t table, rotation *wire.Rotation, set *wire.ValidatorSet) {
	leaver := set.Seat(rotation.Leaver)
	switch {
	case rotation.Newcomer != nil:
		t.row("Change", fmt.Sprintf("add seat %d, for %s", rotation.Seat, rotation.Newcomer.Name))
		describeValidator(t, rotation.Newcomer)
		if len(rotation.Leaver) > 0 {
			t.row("  leaver", fmt.Sprintf("%x, for which the ledger will refuse this", rotation.Leaver))
		}
	case len(rotation.Leaver) == 0:
		t.row("Change", fmt.Sprintf("keep %d seats, and call off the change of size that is waiting", rotation.Seats))
		return
	case leaver < 0:
		t.row("Change", fmt.Sprintf("remove seat %d, with a validator that is not seated now", rotation.Seat))
	default:
		t.row("Change", fmt.Sprintf("remove %s, with seat %d", set.Validators[leaver].Name, rotation.Seat))
		if last := set.Seats() - 1; leaver != last {
			t.row("  which moves", fmt.Sprintf("%s from seat %d to seat %d", set.Validators[last].Name, last, leaver))
		}
	}
	if len(rotation.Leaver) > 0 {
		t.row("  leaver's key", fmt.Sprintf("%x", rotation.Leaver))
	}
	t.row("  from", describeSize(set))
	t.row("  to", describeSize(&wire.ValidatorSet{Validators: make([]*wire.Validator, min(rotation.Seats, limits.MostSeats+1))}))
	t.row("  older clients", olderClients)
}

const olderClients = "of releases before format 5 know only ledgers of seven, and will STOP VERIFYING this ledger's " +
	"outcomes and receipts"

func describeSize(set *wire.ValidatorSet) string {
	return fmt.Sprintf("%d seats, of which %d certify and %d may fail or lie", set.Seats(), set.Quorum(), set.Faulty())
}
